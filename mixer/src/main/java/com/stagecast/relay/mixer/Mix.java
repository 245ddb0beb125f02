package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.Lateness;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A stage's sound, one block after another: the sum of its voices for listeners, and for each voice the sum of the others. */
public final class Mix {
    public static final long BLOCK_NS = Encoder.PACKET_US * 1000L;
    static final int BLOCK = Pcm.samplesIn(BLOCK_NS);

    /** A voice that is too late for a mix is heard all the same while none is this much quicker, for then it holds nobody up. */
    private static final long SPREAD_NS = 80 * Timing.MS;

    /** A voice talks while its level, after its gain, is over -45 dB of full scale, and through pauses of this length. */
    private static final float TALKING_LEVEL = 184;

    private static final long PAUSE_NS = 400 * Timing.MS;

    /** Who talks is said in this many frames after each change, and otherwise twice a second for those who join. */
    private static final int REPEATS = 3;

    private static final int NAMED_EVERY = 25;

    private final float[] sum = new float[BLOCK];
    private final float[] rest = new float[BLOCK];
    private Map<Long, Strip> strips = Map.of();
    private Output output = Output.forListeners();
    private List<String> talking = List.of();
    private long blocksSinceChange = REPEATS;
    private long grant;

    /** Its capture is that of its oldest voice. */
    public record Block(byte[] packet, long captureNs, Map<Long, byte[]> othersByVoice) {}

    private static final class Strip {
        final Channel channel = new Channel();
        final float[] sound = new float[BLOCK];
        Cast.Voice voice;
        float gain;
        long talksUntilNs;
        long detourNs;

        @Nullable
        Output others;

        Strip(Cast.Voice voice) {
            this.voice = voice;
            gain = wantedGain();
        }

        long oldestNs(long ofAnyVoiceNs) {
            return Math.max(
                    ofAnyVoiceNs, Math.min(Lateness.IN_TIME_FOR_MIX_NS + detourNs, Lateness.IN_TIME_NS) + BLOCK_NS);
        }

        float wantedGain() {
            return (float) Math.pow(10, voice.gainDb() / 20.0);
        }
    }

    public void setVoices(List<Cast.Voice> voices) {
        Map<Long, Strip> next = new LinkedHashMap<>();
        for (Cast.Voice voice : voices) {
            Strip strip = Objects.requireNonNullElseGet(strips.get(voice.id()), () -> new Strip(voice));
            strip.voice = voice;
            next.put(voice.id(), strip);
        }
        strips = next;
    }

    public void offer(long voice, Frame frame, long nowNs) {
        Strip strip = strips.get(voice);
        if (strip != null) {
            strip.channel.offer(frame, nowNs);
        }
    }

    /** Gives up all the sound that has come so far. */
    void skip() {
        strips.values().forEach(strip -> strip.channel.skip());
        grant = 0;
    }

    /** While another mixer is live: keeps only the frames that it may not have mixed yet. */
    void idle(long nowNs) {
        strips.values().forEach(strip -> strip.channel.idle(nowNs));
        grant = 0;
    }

    LeftOff leftOff() {
        return new LeftOff(
                grant,
                strips.values().stream()
                        .map(strip -> new LeftOff.Voice(strip.voice.id(), strip.channel.nextSequence()))
                        .toList());
    }

    /** Gives up just the sound that another mixer has mixed or passed over. */
    void skipTo(LeftOff other) {
        strips.forEach((id, strip) -> other.voices().stream()
                .filter(voice -> voice.id() == id)
                .findAny()
                .ifPresentOrElse(voice -> strip.channel.skipTo(voice.nextSequence()), strip.channel::skip));
    }

    /** A block with no sound, for listeners and for each voice that hears the others. */
    Block silence(long dueNs) {
        Map<Long, byte[]> others = new LinkedHashMap<>();
        strips.values().stream()
                .filter(strip -> strip.voice.hears())
                .forEach(strip -> others.put(strip.voice.id(), Encoder.silence()));
        return new Block(Talking.add(Encoder.silence(), List.of()), dueNs, others);
    }

    /** The next block, of the voices that were admitted under this grant. Null if there is nothing to send. */
    public @Nullable Block next(long underGrant, long dueNs) {
        if (underGrant != grant) {
            begin(underGrant);
        }
        long oldestNs = oldestMixedNs(dueNs);
        long captureNs = Long.MAX_VALUE;
        Arrays.fill(sum, 0);
        for (Strip strip : strips.values()) {
            if (strip.channel.read(strip.sound, dueNs, dueNs - strip.oldestNs(oldestNs))
                    && strip.channel.grant() == grant) {
                captureNs = Math.min(captureNs, strip.channel.captureNs());
                add(strip, dueNs);
            } else {
                Arrays.fill(strip.sound, 0);
            }
        }
        List<String> before = talking;
        talking = strips.values().stream()
                .filter(strip -> dueNs < strip.talksUntilNs)
                .map(strip -> strip.voice.participant())
                .toList();
        blocksSinceChange = talking.equals(before) ? blocksSinceChange + 1 : 0;
        boolean isNews = blocksSinceChange < REPEATS;
        if (captureNs == Long.MAX_VALUE && talking.isEmpty() && !isNews) {
            return null;
        }
        byte[] packet = output.encode(sum);
        return new Block(
                isNews || blocksSinceChange % NAMED_EVERY == 0 ? Talking.add(packet, talking) : packet,
                Math.min(captureNs, dueNs),
                others());
    }

    /** About how old each voice that has sounded for this long would be in a block now, without making one. */
    LongSummaryStatistics agesNs(long soundedNs, long nowNs) {
        long oldestNs = oldestMixedNs(nowNs);
        return strips.values().stream()
                .filter(strip -> strip.channel.hasSounded(soundedNs, nowNs)
                        && strip.channel.ageOnArrivalNs(nowNs) <= strip.oldestNs(oldestNs))
                .mapToLong(strip -> strip.channel.ageOnArrivalNs(nowNs) + BLOCK_NS)
                .summaryStatistics();
    }

    /** Takes how much older each voice is here than at its nearer broker. That is no fault of the voice's. */
    void setDetours(ToLongFunction<Cast.Voice> detourNs) {
        strips.values().forEach(strip -> strip.detourNs = detourNs.applyAsLong(strip.voice));
    }

    private long oldestMixedNs(long nowNs) {
        long quickestNs = Timing.MAX_AGE_NS - SPREAD_NS;
        for (Strip strip : strips.values()) {
            quickestNs = Math.min(quickestNs, strip.channel.ageOnArrivalNs(nowNs));
        }
        return Math.max(Lateness.IN_TIME_FOR_MIX_NS + BLOCK_NS, quickestNs + SPREAD_NS);
    }

    /** An encoder carries a little of each block into the next, so none outlives its grant. */
    private void begin(long newGrant) {
        grant = newGrant;
        output = Output.forListeners();
        talking = List.of();
        for (Strip strip : strips.values()) {
            strip.others = null;
            strip.talksUntilNs = 0;
        }
    }

    /** A new gain is reached within the block, and not at once, which would click. */
    private void add(Strip strip, long dueNs) {
        float wanted = strip.wantedGain();
        float step = (wanted - strip.gain) / BLOCK;
        float energy = 0;
        for (int i = 0; i < BLOCK; i++) {
            strip.sound[i] *= strip.gain + step * i;
            sum[i] += strip.sound[i];
            energy += strip.sound[i] * strip.sound[i];
        }
        strip.gain = wanted;
        if (energy > BLOCK * TALKING_LEVEL * TALKING_LEVEL) {
            strip.talksUntilNs = dueNs + PAUSE_NS;
        }
    }

    private Map<Long, byte[]> others() {
        Map<Long, byte[]> packets = new LinkedHashMap<>();
        for (Strip strip : strips.values()) {
            strip.others = strip.voice.hears() ? Objects.requireNonNullElseGet(strip.others, Output::forVoice) : null;
            if (strip.others != null) {
                for (int i = 0; i < BLOCK; i++) {
                    rest[i] = sum[i] - strip.sound[i];
                }
                packets.put(strip.voice.id(), strip.others.encode(rest));
            }
        }
        return packets;
    }
}
