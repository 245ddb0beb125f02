package com.stagecast.relay.clib.core;

import com.stagecast.relay.player.OwnVoice;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.SpeakerState;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** A listener's or a player's stay. Only a player takes a stage voice by voice. */
final class Listening implements Stay, ListenerEvents {
    private static final long SAVE_EVERY_NS = 60 * Timing.SECOND;

    private final Services host;
    private final Env env;
    private final SleepWatch sleep;
    private final @Nullable JitterBuffer buffer;
    private final @Nullable OwnVoice ownVoice;
    private final ListenerMachine machine;
    private final short[] block = JitterBuffer.newBlock();
    private final byte[] blockBytes = new byte[block.length * Short.BYTES];
    private List<String> talking = new ArrayList<>();
    private long saveAtNs = Long.MAX_VALUE;
    private boolean left;

    Listening(Services host, Client env, Relay relay, String token, String resumption, boolean plays) {
        this.host = host;
        this.env = env;
        sleep = new SleepWatch(env);
        buffer = plays ? new JitterBuffer(new HostOpus(host)) : null;
        ownVoice = buffer == null ? null : OwnVoice.of(token, buffer::offer);
        machine = new ListenerMachine(env, relay, token, ListenerOptions.DEFAULT.restoring(resumption), this);
        machine.setHost(env.platform, env::isTunnelled);
    }

    void read() {
        if (sleep.mayHaveSlept()) {
            if (ownVoice != null) {
                ownVoice.onSleep();
            }
            Objects.requireNonNull(buffer).clear();
        }
        Objects.requireNonNull(buffer).read(block, env.nowNs());
        if (!buffer.talking().equals(talking)) {
            talking = buffer.talking();
            onTalking(talking);
        }
        Samples.write(block, block.length, blockBytes);
        host.ask(Service.ANSWER, blockBytes);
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
        if (!left) {
            host.tell(state, cause);
        }
    }

    @Override
    public void onSeated(Seating seating) {
        saveAtNs = 0;
        host.tell(Event.SEATED, 0, seating.server());
    }

    @Override
    public void onSpeaker(SpeakerState speaker) {
        host.tell(Event.PRESENCE, speaker.ordinal(), "");
    }

    @Override
    public void onTalking(List<String> participants) {
        host.tell(Event.TALKING, 0, String.join("\n", participants));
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
        host.tell(Event.SPEAKER_NAMED, grant, participant);
    }

    @Override
    public boolean wantsVoices() {
        return buffer != null;
    }

    @Override
    public void onVoice(Voice voice, Frame frame) {
        Objects.requireNonNull(buffer).offer(voice, frame, env.nowNs());
    }
}
