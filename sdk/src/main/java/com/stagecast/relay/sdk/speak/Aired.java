package com.stagecast.relay.sdk.speak;

/**
 * The newest frame that a broker has admitted from a source, or from a twin of it.
 *
 * @param stillNs for how long the brokers have gone on naming this one
 */
public record Aired(long count, long mediaUs, long stillNs) {}
