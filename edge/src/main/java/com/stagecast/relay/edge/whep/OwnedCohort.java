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
    final Playback.Placed placed;
    final @Nullable Node standby;
    final Set<Player> players = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;
    private final Heartbeat heartbeat;
    private final LocalListeners.Handle watch;
    private @Nullable Long claim;
    private boolean standbyForgot;
    private long ageNs;

    OwnedCohort(Env env, VoiceServer voice, SendQueue queue, Heartbeat heartbeat, Playback.Placed placed) {
        this.env = env;
        this.voice = voice;
        this.heartbeat = heartbeat;
        this.placed = placed;
        long room = placed.room();
        standby = placed.standby() == null ? null : placed.standby().server();
        Numbering numbering = standby == null ? Numbering.unshared() : Numbering.ofOwner();
        stream = new Cohort(env, queue, env.random().nextLong(), room, numbering, () -> heartbeat.moved(this));
        watch = voice.local().watch(room, this::onFrame);
        heartbeat.add(this);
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

    boolean hasFeed() {
        return voice.local().isFeedAlive(stream.room);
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

    void onReport(Reader in) {
        onClaim(in.u64());
        long lent = in.varint();
        boolean takenForGood = in.bool();
        Cohort.Mark mark = Cohort.Mark.read(in, env.nowNs());
        if (takenForGood) {
            List.copyOf(players).forEach(Player::onLost);
        } else if (!heartbeat.isHandingOver()) {
            stream.numbering.onReport(mark.index(), standbyForgot ? 0 : lent);
            stream.follow(mark.timeline());
            heartbeat.moved(this);
        }
    }

    Writer writeMark(Writer out) {
        return stream.writeMark(out, stream.numbering.passed());
    }

    void close() {
        watch.close();
        heartbeat.remove(this);
    }

    private void onFrame(Frame frame) {
        ageNs = env.nowNs() - frame.captureNs();
        stream.offer(frame);
    }
}
