package com.stagecast.relay.protocol.speak;

/**
 * What a source says of its audio, whether or not it is on air. A broker works out from it how old that audio is when it arrives.
 *
 * @param captureUs when a frame that left with this ping would have been captured, on the source's monotonic clock. Without sound, when the ping left
 * @param voices how many are in its sound just now: 0 or 1, or for a mixer more
 */
public record Offer(long captureUs, int voices) {}
