package com.stagecast.relay.mixer;

import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.stream.Stream;

/** What a mixer's two brokers last said of the stage. */
final class Casts {
    private static final Cast NONE = new Cast(0, 0, 0, List.of());
    private static final long BELIEVED_FOR_NS = Timing.SECOND;

    /** A change of mixer costs a short gap, so a smaller gain is not worth one. */
    private static final int NEARER_BY_MS = 10;

    private final Cast[] byLane = {NONE, NONE};
    private final long[] toldNs = new long[2];

    void add(int lane, Cast cast, long nowNs) {
        byLane[lane] = cast;
        toldNs[lane] = nowNs;
        if (nowNs - toldNs[1 - lane] > BELIEVED_FOR_NS) {
            byLane[1 - lane] = NONE;
        }
    }

    /** The newer catalog has the voices, and either broker may be the only one that a voice asks for the others. */
    List<Cast.Voice> voices() {
        int newer = byLane[1].version() > byLane[0].version() ? 1 : 0;
        return byLane[newer].voices().stream()
                .map(voice -> new Cast.Voice(
                        voice.id(),
                        voice.participant(),
                        voice.gainDb(),
                        voice.hears() || at(1 - newer, voice).anyMatch(Cast.Voice::hears),
                        voice.ageMs()))
                .toList();
    }

    /** Whether a mix that is made beside this lane's broker is older than the other's would be, as in a far region. */
    boolean isFarther(int lane) {
        return oldestMs(lane) > oldestMs(1 - lane) + NEARER_BY_MS;
    }

    /** How much older a voice usually is at this lane's broker than at the other, if both get it. */
    long detourNs(int lane, Cast.Voice voice) {
        int hereMs = at(lane, voice).mapToInt(Cast.Voice::ageMs).sum();
        int thereMs = at(1 - lane, voice).mapToInt(Cast.Voice::ageMs).sum();
        return thereMs == 0 ? 0 : Math.max(0, hereMs - thereMs) * Timing.MS;
    }

    /** Of the voices that both brokers get. */
    private int oldestMs(int lane) {
        return byLane[lane].voices().stream()
                .filter(voice -> at(1 - lane, voice).anyMatch(there -> there.ageMs() > 0))
                .mapToInt(Cast.Voice::ageMs)
                .max()
                .orElse(0);
    }

    private Stream<Cast.Voice> at(int lane, Cast.Voice voice) {
        return byLane[lane].voices().stream().filter(each -> each.id() == voice.id());
    }
}
