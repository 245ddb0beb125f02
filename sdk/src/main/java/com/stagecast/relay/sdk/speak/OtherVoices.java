package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.LateRivals;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Overlap;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.function.Consumer;

/** Gives a voice the mix of the others as a listener is given frames: in rising order, once each, and none that has expired. */
final class OtherVoices implements StageEvents {
    private final Env env;
    private final SpeakerEvents events;
    private final Consumer<Writer> toBrokers;
    private final StuckMark stuck = new StuckMark();
    private final Overlap overlap = new Overlap();
    private final LateRivals lateRivals = new LateRivals();
    private Mark mark = Mark.NONE;

    OtherVoices(Env env, SpeakerEvents events, Consumer<Writer> toBrokers) {
        this.env = env;
        this.events = events;
        this.toBrokers = toBrokers;
    }

    @Override
    public void onVoice(long id, Frame frame) {
        if (lateRivals.sent(frame)) {
            return;
        }
        if (frame.isAfter(mark.grant(), mark.sequence()) && !frame.hasExpired(env.nowNs() + Timing.CLOCK_MARGIN_NS)) {
            mark = Mark.of(frame);
            if (!overlap.repeats(frame)) {
                lateRivals.onPlayed(frame);
                events.onOtherVoices(frame);
            }
        } else if (stuck.isToBeTold(mark, frame, env.nowNs())) {
            toBrokers.accept(mark.write(SpeakMessage.STUCK.start(new Writer())));
        }
    }
}
