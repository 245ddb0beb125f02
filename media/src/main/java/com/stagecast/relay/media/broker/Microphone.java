package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * One participant's voice in one room, across restarts of their application. One source is live at a time, and each
 * new one numbers its frames from a base above everything before it, so a listener's mark never has to go back.
 */
final class Microphone {
    /** A source that has sent nothing for this long, not even a ping, no longer keeps another out. */
    private static final long DEAD_AFTER_NS = 300 * Timing.MS;

    /** Clears whatever the last source sent that only the other broker saw. */
    private static final long BASE_STEP = 1 << 20;

    /**
     * A broker that has just started knows no earlier base, so bases also follow the wall clock, which outruns any
     * speaker. A wrong clock can only make this broker's base too low, and then the other broker's is taken.
     */
    private static final long BASE_PER_MS = 1024;

    final long room;
    final String speaker;
    final List<Connection> connections = new ArrayList<>();

    // The CensusTaker's notes.
    long highestAtRoll;
    int silentRolls;
    int rollsToWait;

    private final ReplayWindow admitted = new ReplayWindow();
    private long source;
    private long base;
    private long bytesSinceRoll;
    private double kbitPerS;

    Microphone(long room, String speaker) {
        this.room = room;
        this.speaker = speaker;
    }

    /** Makes the connection's source the live one if it may be, and says whether it is. */
    boolean claim(Connection connection, long itsBase, long nowNs, long wallMs) {
        if (!isLive(connection)) {
            boolean isNewer = itsBase > base || (itsBase == 0 && !connection.hello.yields());
            if (!isNewer && connections.stream().anyMatch(other -> keepsOut(other, connection, nowNs))) {
                return false;
            }
            source = connection.hello.source();
            long used = Math.max(base, highest());
            base = itsBase > used ? itsBase : Math.max(used + BASE_STEP, wallMs * BASE_PER_MS);
        }
        base = Math.max(base, itsBase);
        return true;
    }

    /** An idle source gives way to one that has audio. Two idle ones leave things as they are. */
    private boolean keepsOut(Connection holder, Connection claimant, long nowNs) {
        return isLiveAndHeard(holder, nowNs) && (claimant.idle || !holder.idle);
    }

    /** An idle source is an edge whose encoder sends nothing, which is no sign of the speaker. */
    boolean isAttended(long nowNs) {
        return connections.stream().anyMatch(each -> isLiveAndHeard(each, nowNs) && !each.idle);
    }

    private boolean isLiveAndHeard(Connection connection, long nowNs) {
        long deadAfterNs = DEAD_AFTER_NS + (connection.rests ? SpeakMessage.Ping.REST_NS : 0);
        return isLive(connection) && nowNs - connection.heardNs < deadAfterNs;
    }

    boolean isLive(Connection connection) {
        return base != 0 && connection.hello.source() == source;
    }

    long base() {
        return base;
    }

    long highest() {
        return admitted.highest();
    }

    /** Speakers repeat frames. Late ones that are new still pass, since the voice servers wait for them. */
    boolean isNew(FrameBuffer frame) {
        return admitted.isNew(frame.sequence());
    }

    void onAdmitted(FrameBuffer frame) {
        admitted.add(frame.sequence());
        bytesSinceRoll += frame.payloadBytes();
    }

    /** Call it at each roll. Returns the bitrate, smoothed over a few of them. */
    int weigh() {
        kbitPerS += (8.0 * bytesSinceRoll * Timing.MS / SpeakerState.ROLL_CALL_NS - kbitPerS) / 4;
        bytesSinceRoll = 0;
        return (int) Math.round(kbitPerS);
    }
}
