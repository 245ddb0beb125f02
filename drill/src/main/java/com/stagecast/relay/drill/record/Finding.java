package com.stagecast.relay.drill.record;

/**
 * A measured value or a violation, with what somebody needs in order to look into it.
 *
 * @param atNs when, in the scenario's time
 * @param what who saw it and where, or empty for a value of the whole run
 */
public record Finding(double value, long atNs, String what) {
    public static Finding of(double value) {
        return new Finding(value, 0, "");
    }
}
