package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.wire.Timing;

/** How one source's audio reaches this broker, or would if the source were on air. */
final class Arrival {
    /** A change of source costs a short gap, so a smaller gain is not worth one. */
    private static final long QUICKER_BY_NS = 20 * Timing.MS;

    private boolean isKnown;
    private int voices;
    private long ageNs;

    void set(int itsVoices, long age) {
        isKnown = true;
        voices = itsVoices;
        ageNs = age;
    }

    /** It is then neither better nor worse than any other. */
    void forget() {
        isKnown = false;
    }

    boolean isLate(long limitNs) {
        return isKnown && ageNs > limitNs;
    }

    /** Whether the other is late, and this one brings as much and brings it sooner. Any sound beats more that has expired. */
    boolean overtakes(Arrival other, long limitNs) {
        return isKnown
                && other.isLate(limitNs)
                && ageNs + QUICKER_BY_NS < other.ageNs
                && ageNs < Timing.MAX_AGE_NS
                && voices >= (other.isLate(Timing.MAX_AGE_NS) ? Math.min(1, other.voices) : other.voices);
    }

    boolean hasFewerVoicesThan(Arrival other) {
        return voices < other.voices;
    }

    boolean isBetterThan(Arrival other, long limitNs) {
        return overtakes(other, limitNs)
                || (isKnown && other.isKnown && voices > other.voices && ageNs < Timing.MAX_AGE_NS);
    }
}
