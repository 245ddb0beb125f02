package com.stagecast.relay.drill.rig;

/** A stretch of time. */
public record Span(long fromNs, long toNs) {}
