package com.stagecast.relay.clib.core;

import com.stagecast.relay.player.OwnVoice;
import com.stagecast.relay.player.sound.Delivery;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** A listener's or a player's stay. Only a player takes a stage voice by voice. */
final class Listening implements Stay, ListenerEvents {
    private static final long SAVE_EVERY_NS = 60 * Timing.SECOND;

    private final Services host;
    private final Env env;
    private final SleepWatch sleep;
    private final String token;
    private final int interests;
    private final @Nullable RoomPlayback buffer;
    private final @Nullable OwnVoice ownVoice;
    private final ListenerMachine machine;
    private final short[] block = JitterBuffer.newBlock();
    private final byte[] blockBytes = new byte[block.length * Short.BYTES];
    private List<String> talking = new ArrayList<>();
    private long saveAtNs = Long.MAX_VALUE;
    private boolean left;
    private boolean roomHasEnded;

    Listening(
            Services host,
            Client env,
            Relay relay,
            String token,
            String resumption,
            int interests,
            @Nullable RoomPlayback buffer) {
        this.host = host;
        this.env = env;
        sleep = new SleepWatch(env);
        this.token = token;
        this.interests = interests;
        this.buffer = buffer;
        ownVoice = buffer == null ? null : OwnVoice.of(token, buffer::offer);
        machine = new ListenerMachine(env, relay, token, ListenerOptions.DEFAULT.restoring(resumption), this);
        machine.setHost(env.platform, env::isTunnelled);
    }

    void read() {
        long sleptNs = sleep.sleptNs();
        if (sleptNs > 0) {
            if (ownVoice != null) {
                ownVoice.onSleep();
            }
            Objects.requireNonNull(buffer).onSleep(sleptNs);
        }
        Objects.requireNonNull(buffer).read(block, env.nowNs());
        if (!buffer.talking().equals(talking)) {
            talking = buffer.talking();
            tellTalking(talking);
        }
        handOverMessages();
        Samples.write(block, block.length, blockBytes);
        host.ask(Service.ANSWER, blockBytes);
    }

    /** What waits out the delay, if a stay under this token would be in the same seat and should play it. */
    @Nullable
    RoomPlayback playbackFor(String newToken) {
        return !roomHasEnded && TokenRoom.nameTheSame(token, newToken) ? buffer : null;
    }

    void setTiming(long delayNs, long outputLatencyNs) {
        if (buffer != null) {
            buffer.setDelay(delayNs);
            buffer.setOutputLatency(outputLatencyNs);
        }
    }

    void react(String name, int count) {
        machine.react(name, count);
    }

    void setHand(boolean isUp) {
        if (isUp) {
            machine.raiseHand();
        } else {
            machine.lowerHand();
        }
    }

    void answerStats() {
        SoundStats sound = Objects.requireNonNull(buffer).stats();
        long[] fields = {sound.playedNs(), sound.recoveredNs(), sound.concealedNs(), sound.delayNs()};
        host.ask(Service.ANSWER, Pack.longToLittleEndian(fields));
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        machine.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long dueNs = machine.onTick();
        if (env.nowNs() >= saveAtNs) {
            saveAtNs = env.nowNs() + SAVE_EVERY_NS;
            String resumption = machine.resumption();
            if (!resumption.isEmpty()) {
                host.tell(Event.RESUMPTION, 0, resumption);
            }
        }
        return Math.min(dueNs, saveAtNs);
    }

    @Override
    public void networkChanged() {
        machine.networkChanged();
    }

    @Override
    public String leave() {
        left = true;
        machine.leave();
        return machine.resumption();
    }

    @Override
    public void onFrame(Frame frame) {
        host.tell(frame);
        if (ownVoice != null) {
            ownVoice.onFrame(frame, env.nowNs());
        } else if (buffer != null) {
            buffer.offer(frame, env.nowNs());
        }
    }

    @Override
    public void onState(ListenerState state, Cause cause) {
        if (state == ListenerState.ENDED) {
            saveAtNs = Long.MAX_VALUE;
        }
        if (left) {
            return;
        }
        roomHasEnded = state == ListenerState.ENDED && cause == Cause.ROOM_ENDED;
        if (buffer != null && roomHasEnded) {
            buffer.atEnd(
                    () -> {
                        handOverMessages();
                        host.tell(state, cause);
                    },
                    env.nowNs());
            return;
        }
        if (buffer != null
                && state == ListenerState.ENDED
                && cause != Cause.TOKEN_EXPIRED
                && cause != Cause.BAD_TOKEN) {
            buffer.clear();
        }
        host.tell(state, cause);
    }

    @Override
    public void onSeated(Seating seating) {
        saveAtNs = 0;
        host.tell(Event.SEATED, 0, seating.server());
    }

    @Override
    public void onSpeaker(SpeakerState speaker) {
        inStep(() -> host.tell(Event.PRESENCE, speaker.ordinal(), ""));
    }

    @Override
    public void onTalking(List<String> participants) {
        inStep(() -> tellTalking(participants));
    }

    @Override
    public boolean wantsMessages() {
        return (interests & Interests.MESSAGES) != 0;
    }

    @Override
    public void onMessage(RoomMessage message) {
        if (buffer == null) {
            host.tell(message);
        } else {
            buffer.offer(message, env.nowNs());
        }
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        if (buffer == null) {
            host.tellMissed(sender, count);
        } else {
            buffer.onMissed(sender, count, env.nowNs());
        }
    }

    @Override
    public void onVouched(MessageSender sender, long untilNs) {
        if (buffer != null) {
            buffer.onVouched(sender, untilNs);
        }
    }

    @Override
    public boolean wantsListenerCount() {
        return (interests & Interests.LISTENER_COUNT) != 0;
    }

    @Override
    public void onListenerCount(int listeners) {
        host.ask(Service.TELL, Event.LISTENER_COUNT.ordinal(), listeners);
    }

    @Override
    public boolean wantsReactions() {
        return (interests & Interests.REACTIONS) != 0;
    }

    @Override
    public void onReactions(Map<String, Long> totals) {
        inStep(() -> totals.forEach((name, total) -> host.tell(Event.REACTION, total, name)));
    }

    @Override
    public void onHandLowered() {
        host.tell(Event.HAND_LOWERED, 0, "");
    }

    @Override
    public @Nullable SoundStats sound() {
        return buffer == null ? null : buffer.stats();
    }

    @Override
    public FrameUse frameUse() {
        return buffer == null ? ListenerEvents.super.frameUse() : buffer.frameUse();
    }

    @Override
    public boolean wantsSpeakerNames() {
        return true;
    }

    @Override
    public void onSpeakerNamed(long grant, String participant) {
        if (ownVoice != null) {
            ownVoice.onNamed(grant, participant);
        }
        inStep(() -> host.tell(Event.SPEAKER_NAMED, grant, participant));
    }

    @Override
    public boolean wantsVoices() {
        return buffer != null;
    }

    @Override
    public void onVoice(Voice voice, Frame frame) {
        Objects.requireNonNull(buffer).offer(voice, frame, env.nowNs());
    }

    private void tellTalking(List<String> participants) {
        host.tell(Event.TALKING, 0, String.join("\n", participants));
    }

    private void inStep(Runnable event) {
        if (buffer == null) {
            event.run();
        } else {
            buffer.inStep(event, env.nowNs());
        }
    }

    private void handOverMessages() {
        long nowNs = env.nowNs();
        for (Delivery next; (next = Objects.requireNonNull(buffer).pollDelivery(nowNs)) != null; ) {
            RoomMessage message = next.message();
            if (message != null) {
                host.tell(message);
            } else {
                host.tellMissed(next.sender(), next.missed());
            }
        }
    }
}
