package com.stagecast.relay.sdk;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.SoundFigures;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a client and its application, so that an exception in a callback costs that one event: a packet that
 * a decoder rejects must not end the show.
 */
abstract class Callbacks {
    private long thrown;

    final void call(String name, Runnable callback) {
        try {
            callback.run();
        } catch (Exception e) { // Kotlin throws checked ones too
            log(name, e);
        }
    }

    /** Logs the 1st, 2nd, 4th, 8th and so on, since a callback that always throws does so 50 times a second. */
    final void log(String name, Exception e) {
        if (Long.bitCount(++thrown) == 1) {
            Logger.getLogger(Callbacks.class.getName())
                    .log(Level.SEVERE, "The application's " + name + " threw (" + thrown + " so far)", e);
        }
    }

    static final class OfListener extends Callbacks implements ListenerEvents {
        private final ListenerEvents application;
        private final boolean wantsSpeakerNames;
        private final boolean wantsVoices;
        private final boolean wantsMessages;
        private final boolean wantsListenerCount;
        private final boolean wantsReactions;

        /** Make it on the application's thread, since a machine is built under its client's lock. */
        OfListener(ListenerEvents application) {
            wantsSpeakerNames = application.wantsSpeakerNames();
            wantsVoices = application.wantsVoices();
            wantsMessages = application.wantsMessages();
            wantsListenerCount = application.wantsListenerCount();
            wantsReactions = application.wantsReactions();
            this.application = application;
        }

        @Override
        public void onFrame(Frame frame) {
            try { // with no lambda: linking or allocating one can take longer than the frame has left
                application.onFrame(frame);
            } catch (Exception e) {
                log("onFrame", e);
            }
        }

        @Override
        public boolean wantsVoices() {
            return wantsVoices;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            try {
                application.onVoice(voice, frame);
            } catch (Exception e) {
                log("onVoice", e);
            }
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            call("onState", () -> application.onState(state, cause));
        }

        @Override
        public void onSeated(Seating seating) {
            call("onSeated", () -> application.onSeated(seating));
        }

        @Override
        public void onSpeaker(SpeakerState speaker) {
            call("onSpeaker", () -> application.onSpeaker(speaker));
        }

        @Override
        public void onTalking(List<String> participants) {
            call("onTalking", () -> application.onTalking(participants));
        }

        @Override
        public boolean wantsMessages() {
            return wantsMessages;
        }

        @Override
        public void onMessage(RoomMessage message) {
            try { // as in onFrame, since a speaker's message expires
                application.onMessage(message);
            } catch (Exception e) {
                log("onMessage", e);
            }
        }

        @Override
        public void onMessagesMissed(MessageSender sender, long count) {
            call("onMessagesMissed", () -> application.onMessagesMissed(sender, count));
        }

        @Override
        public void onVouched(MessageSender sender, long untilNs) {
            call("onVouched", () -> application.onVouched(sender, untilNs));
        }

        @Override
        public boolean wantsListenerCount() {
            return wantsListenerCount;
        }

        @Override
        public void onListenerCount(int listeners) {
            call("onListenerCount", () -> application.onListenerCount(listeners));
        }

        @Override
        public @Nullable SoundFigures sound() {
            try {
                return application.sound();
            } catch (Exception e) {
                log("sound", e);
                return null;
            }
        }

        @Override
        public FrameUse frameUse() {
            try {
                return application.frameUse();
            } catch (Exception e) {
                log("frameUse", e);
                return FrameUse.KEPT;
            }
        }

        @Override
        public boolean wantsSpeakerNames() {
            return wantsSpeakerNames;
        }

        @Override
        public void onSpeakerNamed(long grant, String participant) {
            call("onSpeakerNamed", () -> application.onSpeakerNamed(grant, participant));
        }

        @Override
        public boolean wantsReactions() {
            return wantsReactions;
        }

        @Override
        public void onReactions(Map<String, Long> totals) {
            call("onReactions", () -> application.onReactions(totals));
        }

        @Override
        public void onHandLowered() {
            call("onHandLowered", application::onHandLowered);
        }
    }

    static final class OfSpeaker extends Callbacks implements SpeakerEvents {
        private final SpeakerEvents application;
        private boolean ended;

        OfSpeaker(SpeakerEvents application) {
            this.application = application;
        }

        @Override
        public void onCue(Cue cue, long atNs) {
            call("onCue", () -> application.onCue(cue, atNs));
        }

        @Override
        public void onFloor(long grant) {
            call("onFloor", () -> application.onFloor(grant));
        }

        @Override
        public boolean wantsOtherVoices() {
            return application.wantsOtherVoices();
        }

        @Override
        public void onOtherVoices(Frame frame) {
            try {
                application.onOtherVoices(frame);
            } catch (Exception e) {
                log("onOtherVoices", e);
            }
        }

        @Override
        public void onLanes(int connected) {
            call("onLanes", () -> application.onLanes(connected));
        }

        @Override
        public void onEnded(Reason reason) {
            if (!ended) {
                ended = !SpeakerMachine.isRenewable(reason);
                call("onEnded", () -> application.onEnded(reason));
            }
        }
    }
}
