package com.stagecast.relay.player;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps a lone speaker's own voice from their player. A new grant's frames wait for its holder's name, which takes a round trip. */
public final class OwnVoice {
    private final String participant;
    private final ObjLongConsumer<Frame> others;
    private final Deque<Arrival> unnamed = new ArrayDeque<>();
    private long namedGrant;
    private boolean mayBeOwn;

    private record Arrival(Frame frame, long atNs) {}

    OwnVoice(String participant, ObjLongConsumer<Frame> others) {
        this.participant = participant;
        this.others = others;
    }

    /** Null if the token's holder cannot speak. */
    public static @Nullable OwnVoice of(String token, ObjLongConsumer<Frame> others) {
        return TokenRoom.maySpeak(token)
                ? new OwnVoice(Names.participant(TokenRoom.participantOf(token)), others)
                : null;
    }

    /** Throws what {@link #of} would throw for this token. */
    public static void checkToken(String token) {
        of(token, (frame, atNs) -> {});
    }

    public synchronized void onFrame(Frame frame, long nowNs) {
        if (frame.grant() != namedGrant) {
            unnamed.removeIf(each -> each.frame.hasExpired(nowNs));
            unnamed.add(new Arrival(frame, nowNs));
        } else if (!mayBeOwn) {
            others.accept(frame, nowNs);
        }
    }

    /** A speaker's player gets a stage voice by voice. A mix, were one to come, might have its own. */
    public synchronized void onNamed(long grant, String speaker) {
        namedGrant = grant;
        mayBeOwn = speaker.isEmpty() || speaker.equals(participant) || speaker.equals(Names.STAGE);
        for (Arrival each : unnamed) {
            if (each.frame.grant() == grant) {
                onFrame(each.frame, each.atNs);
            }
        }
        unnamed.clear();
    }

    /** The device has slept, so the frames that wait are of any age. */
    public synchronized void onSleep() {
        unnamed.clear();
    }
}
