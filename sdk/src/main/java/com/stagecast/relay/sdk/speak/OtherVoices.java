package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;

/** Gives a voice the mix of the others as a listener is given frames: in rising order, once each, and none that has expired. */
final class OtherVoices implements StageEvents {
    private final Env env;
    private final SpeakerEvents events;
    private long grant;
    private long sequence;

    OtherVoices(Env env, SpeakerEvents events) {
        this.env = env;
        this.events = events;
    }

    @Override
    public void onVoice(long id, Frame frame) {
        if (frame.isAfter(grant, sequence) && !frame.hasExpired(env.nowNs() + Timing.CLOCK_MARGIN_NS)) {
            grant = frame.grant();
            sequence = frame.sequence();
            events.onOtherVoices(frame);
        }
    }
}
