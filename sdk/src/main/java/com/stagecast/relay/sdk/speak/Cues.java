package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Timing;

/** Tells the application of each cue once, by whichever broker knows more. */
final class Cues {
    private final SpeakerEvents events;
    private long version;
    private Cue told = Cue.NONE;

    Cues(SpeakerEvents events) {
        this.events = events;
    }

    void onStatus(SpeakMessage.Status status, long nowNs) {
        SpeakMessage.Forecast news = status.forecast() == null
                ? new SpeakMessage.Forecast(status.version(), Cue.NONE, 0)
                : status.forecast();
        if (news.version() >= version) {
            version = news.version();
            if (news.cue() != told) {
                told = news.cue();
                events.onCue(told, nowNs + news.inMs() * Timing.MS);
            }
        }
    }
}
