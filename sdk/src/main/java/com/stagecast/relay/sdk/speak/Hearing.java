package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;

/** Dates the audio that a source gets from its two brokers. */
final class Hearing {
    private final StageEvents events;
    private final PeerClock[] clocks = {new PeerClock(), new PeerClock()};

    Hearing(StageEvents events) {
        this.events = events;
    }

    /** The lane has another session, or this device may have slept. */
    void forgetClock(int lane, long nowNs) {
        clocks[lane].forget(nowNs - nowNs % 1000);
    }

    void onMessage(int lane, SpeakMessage type, Reader in, long nowNs) {
        if (type == SpeakMessage.CAST) {
            Cast cast = Cast.read(in);
            clocks[lane].onAnswer(cast.askedUs() * 1000, cast.brokerUs(), nowNs);
            events.onCast(lane, cast);
        } else if (type == SpeakMessage.LEFT_OFF) {
            events.onLeftOff(LeftOff.read(in));
        } else {
            long id = in.varint();
            Frame frame = Frame.read(in, clocks[lane], nowNs);
            if (!frame.isTooOld(nowNs)) {
                events.onVoice(id, frame);
            }
        }
    }
}
