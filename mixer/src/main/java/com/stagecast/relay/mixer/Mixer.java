package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sdk.speak.StageEvents;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One of a stage's two mixers. To the brokers it is a yielding source of the speaker {@link Names#STAGE}, so they choose
 * between the two, number them and fence them as they do any encoder and its backup. The one that waits decodes nothing.
 */
public final class Mixer implements Machine, SpeakerEvents, StageEvents {
    /** A thread that has stood still for longer leaves that sound out, and does not send it late. */
    private static final long LONGEST_CATCH_UP_NS = 200 * Timing.MS;

    /**
     * A mixer that is only cut off from the other broker is still heard, until its successor's first frame arrives. So the
     * successor begins with silence, and then with sound that has come since. Under each new grant either may come first.
     */
    private static final int LEAD_IN_BLOCKS = 2;

    /** A waiting mixer claims a voice only after this long. One that begins beside it has yet to reach a live mixer that is far away. */
    private static final long HEAD_START_NS = 150 * Timing.MS;

    private final Env env;
    private final Job job;
    private final Relay relay;
    private final Supplier<String> tokens;
    private final Mix mix = new Mix();
    private final Casts casts = new Casts();
    private final Counter mixed;
    private final long startedNs;
    private @Nullable SpeakerMachine speaker;
    private long dueNs;
    private long count;
    private long lastGrant;
    private long lastBase;
    private int leadInLeft;
    private long handedGrant;
    private long handedUntilNs;
    private boolean isDeposed;

    public Mixer(Env env, Job job, Trust trust, Supplier<String> tokens) {
        this.env = env;
        this.job = job;
        relay = new Relay(job.doors(), trust);
        this.tokens = tokens;
        mixed = env.counters().get("frames_mixed_total");
        startedNs = env.nowNs();
        dueNs = startedNs;
    }

    /** Says goodbye to the brokers, so that the other mixer goes on at once from where this one has left off. */
    public void close() {
        if (speaker().grant() != 0) {
            speaker().handOver(mix.leftOff());
        }
        speaker().close();
    }

    /** Once its broker is deposed, a live mixer hands over while it still can, and connects again as the one that waits. */
    public void setDeposed(boolean deposed) {
        if (deposed && !isDeposed && speaker().grant() != 0) {
            close();
            speaker = null;
        }
        isDeposed = deposed;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        speaker().onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs - dueNs > LONGEST_CATCH_UP_NS) {
            env.counters().dropped("mixer_behind").add((nowNs - dueNs) / Mix.BLOCK_NS);
            mix.skip();
            dueNs = nowNs;
        }
        if (dueNs <= nowNs) { // one block in a turn, so that a mixer which is behind reads its socket in between
            mixBlock();
            dueNs += Mix.BLOCK_NS;
        }
        return Math.min(dueNs, speaker().onTick());
    }

    @Override
    public void onCast(int lane, Cast cast) {
        casts.add(lane, cast, env.nowNs());
        mix.setVoices(casts.voices());
        mix.setDetours(voice -> casts.detourNs(job.lane().ordinal(), voice));
        speaker().giveWay(casts.isFarther(job.lane().ordinal()));
    }

    @Override
    public void onVoice(long id, Frame frame) {
        mix.offer(id, frame, env.nowNs());
    }

    @Override
    public void onLeftOff(LeftOff leftOff) {
        if (lastGrant == 0) {
            mix.skipTo(leftOff);
            handedGrant = leftOff.grant();
            handedUntilNs = env.nowNs() + LONGEST_CATCH_UP_NS;
        }
    }

    /** Only {@link Mixers} ends a mixer. It connects again, with a token under the key that is in use by then. */
    @Override
    public void onEnded(Reason reason) {
        speaker = null;
    }

    private void mixBlock() {
        LongSummaryStatistics agesNs = mix.agesNs(speaker().grant() == 0 ? HEAD_START_NS : 0, env.nowNs());
        speaker().describeMix((int) agesNs.getCount(), agesNs.getMax());
        long grant = speaker().grant();
        if (grant != lastGrant || (speaker().base() != lastBase && leadInLeft == 0)) {
            leadInLeft = grant == handedGrant && dueNs < handedUntilNs ? 0 : LEAD_IN_BLOCKS;
        }
        lastGrant = grant;
        lastBase = speaker().base();
        if (grant == 0) {
            mix.idle(dueNs);
        } else if (leadInLeft > 0) {
            mix.skip(); // the other mixer may have played it
        }
        Mix.Block block = grant == 0 ? null : leadInLeft > 0 ? mix.silence(dueNs) : mix.next(grant, dueNs);
        if (block == null) {
            speaker().skipSilence();
            return;
        }
        // Listeners take a source that goes on with the same timeline for the same source, so the lanes' timelines
        // never meet.
        long mediaUs = (dueNs - startedNs) / 1000 + job.lane().ordinal();
        Frame sent = speaker().send(++count, mediaUs, block.packet(), Encoder.PACKET_US, block.captureNs());
        if (sent != null) {
            mixed.increment();
            leadInLeft = Math.max(0, leadInLeft - 1);
            block.othersByVoice().forEach((voice, packet) -> speaker().sendTo(voice, sent.withPayload(packet)));
        }
    }

    private SpeakerMachine speaker() {
        if (speaker == null) {
            SpeakerOptions options =
                    new SpeakerOptions(0, true, 0, new Origin(job.node(), 0, false), SpeakerOptions.ANY_GRANT);
            speaker = new SpeakerMachine(env, relay, tokens.get(), options, this);
            speaker.mixBeside(job.lane(), job.broker(), this);
        }
        return speaker;
    }
}
