package com.stagecast.relay.drill.rig;

import java.util.Map;

/**
 * What one node has done.
 *
 * @param counters keyed {@code ROLE.NAME}, as in {@code voice.dropped_total:too_old}
 * @param cpuNs user plus system time; 0 in the simulation
 */
public record Usage(Map<String, Long> counters, long cpuNs) {}
