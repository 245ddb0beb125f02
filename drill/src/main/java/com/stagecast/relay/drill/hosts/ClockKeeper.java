package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.hosts.HostClock.Reading;
import com.stagecast.relay.drill.rig.real.Director;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps this host's drill clock on the reference's, from which it drifts, and knows the most that it can have been off. */
final class ClockKeeper {
    static final long INTERVAL_NS = 2 * Director.SLEW_NS;

    /** A reading is worth taking if it is no worse than the last one has become, at a drift of 100 ppm. */
    private static final long DRIFT_DIVISOR = 10_000;

    private final Director director;
    private final ToLongFunction<Reading> errorOf;
    private long readingErrorNs;
    private long errorNs;

    /** Sets the clock by the first reading. */
    ClockKeeper(Director director, Reading first, ToLongFunction<Reading> errorOf) {
        this.director = director;
        this.errorOf = errorOf;
        director.setZero(first.zeroNs());
        readingErrorNs = errorOf.applyAsLong(first);
        errorNs = readingErrorNs;
    }

    /** Call it every {@link #INTERVAL_NS}, with the best reading since it last said that it took one. */
    boolean offer(@Nullable Reading reading) {
        readingErrorNs += INTERVAL_NS / DRIFT_DIVISOR;
        if (reading == null || errorOf.applyAsLong(reading) > readingErrorNs) {
            return false;
        }
        errorNs = errorNs(reading);
        readingErrorNs = errorOf.applyAsLong(reading);
        director.slewTo(reading.zeroNs());
        return true;
    }

    /** The most that the clock can have been off, up to this reading. Drift is steady, so that was at one of the readings. */
    long errorNs(@Nullable Reading last) {
        return last == null
                ? errorNs
                : Math.max(errorNs, Math.abs(last.zeroNs() - director.zeroNs()) + errorOf.applyAsLong(last));
    }
}
