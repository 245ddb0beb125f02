package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a listener's application is told besides frames: its state and the cause, its seat, and how the speaker is. */
final class Status {
    /** Within this, a failover is not worth telling the application about. */
    private static final long RECONNECTING_AFTER_NS = 400 * Timing.MS;

    private final ListenerEvents events;
    private final Consumer<Runnable> aside;
    private final Gaps gaps;
    private ListenerState state = ListenerState.JOINING;
    private Cause cause = Cause.NONE;
    private @Nullable Seating seating;
    private SpeakerState speakerTold = SpeakerState.UNKNOWN;
    private List<String> talking = Collections.emptyList();
    private long talkingGrant;
    private int switches;

    Status(ListenerEvents events, Consumer<Runnable> aside, Gaps gaps) {
        this.events = events;
        this.aside = aside;
        this.gaps = gaps;
    }

    ListenerState state() {
        return state;
    }

    boolean hasEnded() {
        return state == ListenerState.ENDED;
    }

    Cause cause() {
        return cause;
    }

    @Nullable
    Seating seating() {
        return seating;
    }

    /** How often the listener has changed server. */
    int switches() {
        return switches;
    }

    void onSeated(Seating taken) {
        switches += seating == null ? 0 : 1;
        seating = taken;
        aside.accept(() -> events.onSeated(taken));
    }

    void onHearing() {
        show(ListenerState.LISTENING, Cause.NONE);
    }

    void onTooLate() {
        if (state == ListenerState.LISTENING) {
            show(ListenerState.RECONNECTING, Cause.TOO_LATE);
        } else if (cause != Cause.TOO_LATE) {
            onSetback(Cause.TOO_LATE);
        }
    }

    /** Neither the server nor the standby has been heard for this long. */
    void onSilence(@Nullable Line server, long silentNs, long nowNs) {
        boolean heardSince = server != null && server.heardNs() >= nowNs - silentNs;
        if (state == ListenerState.LISTENING && silentNs >= RECONNECTING_AFTER_NS) {
            // Until one of these holds, the ping that will tell is still to go or under way.
            if (server == null || !server.answers(nowNs)) {
                show(ListenerState.RECONNECTING, Cause.SERVER_LOST);
            } else if (heardSince) {
                show(ListenerState.RECONNECTING, whyUnheard(server, nowNs));
            }
        } else if (seating != null && isLost(server, nowNs) && silentNs >= RECONNECTING_AFTER_NS) {
            show(ListenerState.RECONNECTING, Cause.SERVER_LOST); // before its first audio
        } else if (server != null && server.isMeasured() && silentNs >= RECONNECTING_AFTER_NS + 2 * server.rttNs()) {
            Cause why = whyUnheard(server, nowNs);
            boolean isBack = cause == Cause.SERVER_LOST && heardSince && server.answers(nowNs);
            if (why != cause && (cause == Cause.NONE || why == Cause.TOO_LATE || isBack)) {
                onSetback(why); // it has a seat, so no search may be under way that would say so
            }
        }
        if (state == ListenerState.RECONNECTING) {
            gaps.onCutOff();
            tellOfSpeaker();
        }
    }

    /** A listener that hears is not told of what goes wrong meanwhile. */
    void onSetback(Cause why) {
        if (state == ListenerState.JOINING || state == ListenerState.RECONNECTING) {
            tell(state, why);
        }
    }

    void onEnded(Cause why) {
        show(ListenerState.ENDED, why);
    }

    void onSpeakerNamed(long grant, String participant) {
        aside.accept(() -> events.onSpeakerNamed(grant, participant));
    }

    /** Null stands for a frame of one voice, which names its own speaker. */
    void onFrame(@Nullable Frame frame) {
        List<String> named = frame == null ? null : Talking.read(frame.payload());
        long grant = frame == null ? 0 : frame.grant();
        if (named != null || grant != talkingGrant) {
            talkingGrant = grant;
            tellOfTalking(named != null ? named : Collections.emptyList());
        }
    }

    private void tellOfTalking(List<String> now) {
        if (!now.equals(talking) && state != ListenerState.ENDED) {
            talking = now;
            aside.accept(() -> events.onTalking(now));
        }
    }

    void tellOfSpeaker() {
        if (speakerTold != gaps.speaker() && state != ListenerState.ENDED) {
            speakerTold = gaps.speaker();
            aside.accept(() -> events.onSpeaker(speakerTold));
            if (speakerTold != SpeakerState.CONNECTED) {
                tellOfTalking(Collections.emptyList());
            }
        }
    }

    /** For a server that answers. */
    private static Cause whyUnheard(@Nullable Line server, long nowNs) {
        boolean sendsLate =
                server != null && server.heard.isPlaying(nowNs) && server.heard.audioNs() > server.heard.promisedByNs();
        return sendsLate ? Cause.TOO_LATE : Cause.NO_FEED;
    }

    /** One whose audio is blocked on the way is silent between pings too, so it takes a ping with no answer. */
    private static boolean isLost(@Nullable Line line, long nowNs) {
        return line == null || (!line.answers(nowNs) && line.unansweredNs(nowNs) >= RECONNECTING_AFTER_NS);
    }

    private void show(ListenerState newState, Cause why) {
        if (state != newState && state != ListenerState.ENDED) {
            tell(newState, why);
        }
    }

    private void tell(ListenerState newState, Cause why) {
        state = newState;
        cause = why;
        aside.accept(() -> events.onState(newState, why));
    }
}
