package com.stagecast.relay.sim;

/** A time in which a core runs nothing. */
public record Stall(long fromNs, long toNs) {
    public Stall laterBy(long shiftNs) {
        return new Stall(fromNs + shiftNs, toNs + shiftNs);
    }
}
