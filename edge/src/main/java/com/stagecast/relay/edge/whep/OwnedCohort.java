package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link Cohort} on the server that its players called. */
final class OwnedCohort {
    final Cohort stream;
    final Cohort.Terms terms;
    final Playback.Placed placed;
    final @Nullable Node standby;
    final Set<Player> players = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;
    private final SendQueue queue;
    private final Marks marks;
    private final LocalListeners.Handle watch;
    private @Nullable Long claim;
    private boolean standbyForgot;
    private long ageNs;

    OwnedCohort(Env env, VoiceServer voice, SendQueue queue, Marks marks, Playback.Placed placed, long id) {
        this.env = env;
        this.voice = voice;
        this.queue = queue;
        this.marks = marks;
        this.placed = placed;
        long room = placed.room();
        standby = placed.standby() == null ? null : placed.standby().server();
        Numbering numbering = standby == null ? Numbering.unshared() : Numbering.ofOwner();
        terms = new Cohort.Terms(id, room, placed.longestUs());
        stream = new Cohort(env, queue, terms, numbering, () -> marks.moved(this));
        watch = voice.local().watch(room, this::onFrame);
    }

    void remove(Player player) {
        players.remove(player);
        if (placed.standby() != null) {
            placed.standby().release();
        }
    }

    boolean hasLiveStandby() {
        return standby != null && !standbyForgot && voice.peers().isLive(standby.name());
    }

    boolean couldHaveBetterStandby() {
        return voice.standbys().hasBetterThan(placed.standby());
    }

    boolean hasPlace() {
        return players.size() < Cohort.MOST_PLAYERS && (standby == null || hasLiveStandby());
    }

    long ageNs() {
        return ageNs;
    }

    /**
     * A standby makes a new claim when it has forgotten the cohort, and with it the indexes that it used. It may then
     * lend nothing more.
     */
    void onClaim(long newClaim) {
        claim = claim == null ? newClaim : claim;
        standbyForgot |= claim != newClaim;
    }

    /** An owner that can serve takes its players back from a standby that has started, by overtaking it. */
    void onReport(Reader in, boolean isDraining) {
        onClaim(in.u64());
        long lent = in.varint();
        boolean takenForGood = in.bool();
        Cohort.Mark mark = Cohort.Mark.read(in, env.nowNs());
        if (takenForGood) {
            List.copyOf(players).forEach(Player::onLost);
        } else if (!isDraining && voice.local().isFeedAlive(stream.room)) {
            stream.numbering.onReport(mark.index(), standbyForgot ? 0 : lent);
            stream.follow(mark.timeline());
            marks.moved(this);
        }
    }

    Writer writeMark(Writer out) {
        return stream.writeMark(out, stream.numbering.passed());
    }

    void close() {
        watch.close();
    }

    private void onFrame(Frame frame) {
        ageNs = env.nowNs() - frame.captureNs();
        stream.offer(frame, queue.framesPerPacket());
    }
}
