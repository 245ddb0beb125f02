package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.voice.Leaving;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a speaker's or a monitor's socket needs of the voice server, where it has no seat. Use it on that server's thread. */
final class SpeakerStay {
    private final Sockets sockets;
    private final long room;
    private final long cameAtMs;
    private final boolean cameInDrain;

    private LocalListeners.@Nullable Handle stageFeed;
    private Consumer<Frame> player = _ -> {};

    SpeakerStay(Sockets sockets, long room) {
        this.sockets = sockets;
        this.room = room;
        cameAtMs = sockets.env.wallMs();
        cameInDrain = sockets.voice.local().drainByMs() != 0;
        sockets.env.counters().get(Leaving.SPEAKER_SOCKETS_GAUGE).add(1);
    }

    /**
     * One that came during the drain may know no other server, and would come straight back each time. So it is asked only
     * when half of its time has gone, and not at all if it came after the deadline.
     */
    boolean mustMove() {
        long byMs = sockets.voice.local().drainByMs();
        boolean isDue = !cameInDrain || (cameAtMs < byMs && sockets.env.wallMs() > (cameAtMs + byMs) / 2);
        return byMs != 0 && isDue && !sockets.otherMachines.urls().isEmpty();
    }

    /** While this participant is on the stage, its client gets the voices as a listener would, and leaves out its own. */
    void playOthersTo(String participant, Consumer<Frame> client) {
        player = frame -> {
            Room now = sockets.voice.mesh().catalog().room(room);
            if (Track.is(frame.grant()) && now != null && now.stage().voice(participant) != null) {
                client.accept(frame);
            }
        };
    }

    /** Only the room's frames say which voices are talking, and a speaker does not otherwise bring them to this server. */
    void followStage() {
        Room now = sockets.voice.mesh().catalog().room(room);
        if (now == null || now.stage().isEmpty()) {
            dropStage();
        } else if (stageFeed == null) {
            stageFeed = sockets.voice.local().watch(room, Takes.TRACKS, frame -> player.accept(frame));
        }
    }

    void close() {
        dropStage();
        sockets.env.counters().get(Leaving.SPEAKER_SOCKETS_GAUGE).add(-1);
    }

    private void dropStage() {
        if (stageFeed != null) {
            stageFeed.close();
            stageFeed = null;
        }
    }
}
