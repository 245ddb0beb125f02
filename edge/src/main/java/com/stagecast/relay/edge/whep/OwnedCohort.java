package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.delivery.Wave;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Cohort} on the server that seats its players: the one that they called, or the standby that took them over. A
 * player knows no other servers than those two, so whichever has it enlists the other again whenever that is back.
 */
final class OwnedCohort {
    /** A standby that plays has missed several reports by then. */
    private static final long STANDBY_LOST_NS = 5 * Standby.LOOK_INTERVAL_NS;

    final Cohort stream;
    final Playback.Placed placed;
    final Set<Player> players = new LinkedHashSet<>();

    /** Null too once it has taken the cohort, and left this server only the players that it could not reach. */
    @Nullable
    Node standby;

    private final Env env;
    private final VoiceServer voice;
    private final Timers timers;
    private final Marks marks;
    private final LocalListeners.Handle audio;
    private final Map<Player, BooleanSupplier> seatless = new LinkedHashMap<>(); // with whether each is removed
    private @Nullable Long takenUnder;
    private @Nullable Long claim;
    private @Nullable Link link;
    private int linkSessions;
    private int reports;
    private long reportedUs;
    private long lacksStandbySinceNs = Long.MAX_VALUE;
    private boolean standbyForgot;
    private boolean outOfShares;

    OwnedCohort(
            Env env,
            VoiceServer voice,
            Timers timers,
            LocalListeners.Handle audio,
            Marks marks,
            Playback.Placed placed,
            Cohort stream,
            @Nullable Node standby) {
        this.env = env;
        this.voice = voice;
        this.timers = timers;
        this.audio = audio;
        this.placed = placed;
        this.stream = stream;
        this.standby = standby;
        this.marks = marks;
        stream.aroundEachSend(this::endRemoved, () -> marks.moved(this));
        stream.reachOtherServerBy(this::tellStandby);
        stream.packAtLeast(1);
        stream.start(Long.MAX_VALUE);
        hasNewSession();
    }

    /** It plays on for a while, with no seat for a removal to end. */
    void onSeatless(Player player, byte[] pass) {
        seatless.put(player, voice.local().removalOf(pass));
    }

    void onSeatedAgain(Player player) {
        seatless.remove(player);
    }

    void remove(Player player) {
        players.remove(player);
        seatless.remove(player);
        if (placed.standby() != null) {
            placed.standby().release();
        }
        if (players.stream().noneMatch(Player::hasSharedKeys)) {
            stream.numbering.endSharing();
        }
    }

    /** Whether it has a player that hears from its standby too, but can go to no third server. */
    boolean hasStockPlayer(Resources resources) {
        return players.stream()
                .anyMatch(player ->
                        player.hasSharedKeys() && !seatless.containsKey(player) && !resources.isFollowed(player));
    }

    boolean hasLiveStandby() {
        return standby != null && !outOfShares && voice.peers().isLive(standby.name());
    }

    /** Whether its players would get a better standby by connecting again, and have waited in vain for their own. */
    boolean hasWaitedForStandby() {
        weighStandby();
        return env.nowNs() - Standby.LONGEST_STALL_NS >= lacksStandbySinceNs;
    }

    private void weighStandby() {
        boolean lacks = hasLostStandby() || voice.standbys().hasBetterThan(placed.standby());
        lacksStandbySinceNs = lacks ? Math.min(lacksStandbySinceNs, env.nowNs()) : Long.MAX_VALUE;
    }

    /** Not while its standby lacks only a feed, as all the others do: joining again would change nothing. */
    boolean hasLostStandby() {
        boolean isAsGoodAsAny = placed.standby() != null && placed.standby().isPreferred() && !outOfShares;
        return standby != null && !hasLiveStandby() && !isAsGoodAsAny;
    }

    /** A newcomer is better off in a cohort that has all of its shares left. */
    boolean hasPlace() {
        return players.size() < Wave.CAPACITY && (placed.standby() == null || (hasLiveStandby() && !standbyForgot));
    }

    long ageNs() {
        return stream.ageNs();
    }

    /** Has the standby find the players whose keys it lacks. */
    void tend() {
        weighStandby();
        if (!hasLiveStandby()) {
            return;
        }
        if (hasNewSession()) {
            players.forEach(Player::doubtStandby);
        }
        List<Player> exposed = players.stream().filter(Player::isDueToEnlist).toList();
        if (link != null && !exposed.isEmpty()) {
            tellFormerOwner(link);
            exposed.forEach(Player::enlist);
        }
    }

    /**
     * A standby makes a new claim when it has forgotten the cohort, and with it the indexes that it used. Returns whether
     * this claim has a share.
     */
    boolean onClaim(long newClaim) {
        if (!isClaim(newClaim)) {
            takenUnder = null; // the former owner has let go, so its next marks are those of a successor
            standbyForgot = claim != null;
            players.forEach(Player::doubtStandby);
            outOfShares = !stream.numbering.grant();
            claim = outOfShares ? claim : Long.valueOf(newClaim);
        }
        return isClaim(newClaim);
    }

    boolean isClaim(long shown) {
        return claim != null && claim == shown;
    }

    /**
     * The players come back to this server once the standby has stopped and said where, or has fallen silent. Overtaking one
     * that still plays would give them its latest frames again.
     */
    void onReport(Reader in) {
        if (!isClaim(in.u64())) {
            return;
        }
        long sentUs = in.varint();
        reportedUs = voice.absences().canPlay() ? sentUs : reportedUs;
        long lent = in.varint();
        boolean standbyPlays = in.bool();
        Cohort.Mark mark = Cohort.Mark.read(in, env.nowNs());
        int report = ++reports;
        if (!standbyPlays) {
            overtake(mark, lent);
        } else if (mark.index() > 0) {
            timers.after(STANDBY_LOST_NS, () -> {
                if (report == reports && standby != null && !players.isEmpty()) {
                    overtake(mark, lent);
                    stream.showLeap(() -> marks.moved(this));
                }
            });
        }
        if (voice.local().isFeedAlive(stream.room)) {
            marks.moved(this);
        }
    }

    private void overtake(Cohort.Mark standbys, long lent) {
        stream.numbering.onReport(standbys.index(), lent);
        stream.follow(standbys.timeline());
    }

    /** If both have placed a take, the standby's clock holds, since its indexes shut this server out of the players. */
    void onStandbysStart(Timeline start) {
        if (takenUnder == null) { // or it comes from the former owner, whom they no longer hear
            stream.onStart(start);
            stream.keepTo(start);
        }
    }

    private void tellStandby(Writer message) {
        Link to = standby == null ? null : voice.mesh().link(standby.name(), Role.VOICE);
        if (to != null) {
            to.send(message);
        }
    }

    void onTaken(long itsClaim) {
        standby = null;
        List.copyOf(players).forEach(player -> player.onTaken(itsClaim));
    }

    /** This server has taken the cohort over, as the standby that had this claim. */
    void takenUnder(long ownClaim, Link formerOwner) {
        takenUnder = ownClaim;
        tellFormerOwner(formerOwner);
    }

    /** The former owner may have overtaken this server as it took the cohort, and so have shut it out of the players. */
    void onStaleMark(Link former, Cohort.Mark mark) {
        if (takenUnder != null && mark.index() > stream.numbering.used()) {
            stream.numbering.overtake(mark.index());
        }
        tellFormerOwner(former);
    }

    private void tellFormerOwner(Link former) {
        if (takenUnder != null) {
            former.send(Message.TAKEN.about(stream.id).u64(takenUnder));
        }
    }

    /** The standby's clock in the last report that came while this server could play, or 0. */
    long reportedUs() {
        return reportedUs;
    }

    Writer writeMark(Writer out) {
        return stream.writeMark(out, stream.numbering.passed());
    }

    void close() {
        stream.stop();
        audio.close();
    }

    /** A server that has restarted shows it by that. */
    private boolean hasNewSession() {
        Link before = link;
        int sessionsBefore = linkSessions;
        link = standby == null ? null : voice.mesh().link(standby.name(), Role.VOICE);
        linkSessions = link == null ? 0 : link.sessions();
        return !Objects.equals(link, before) || linkSessions != sessionsBefore;
    }

    private void endRemoved() {
        if (seatless.isEmpty()) {
            return;
        }
        seatless.entrySet().stream()
                .filter(each -> each.getValue().getAsBoolean())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(player -> player.end(Reason.REMOVED, true));
    }
}
