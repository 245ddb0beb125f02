package com.stagecast.relay.drill.fault;

import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.Spelling;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node says of itself to the rig that started it.
 *
 * @param counters keyed {@code ROLE.NAME}
 * @param leads the replica groups that it believes it leads
 * @param rooms how many rooms it carries
 * @param carries whether it is a broker of the room that was asked about
 * @param audioSentAgoNs how long ago it last sent audio to each other node
 */
public record Status(
        Map<String, Long> counters, Set<Role> leads, long rooms, boolean carries, Map<String, Long> audioSentAgoNs) {
    public static final Status UNKNOWN = new Status(Map.of(), Set.of(), 0, false, Map.of());

    /** Of two roles of one node. */
    public Status and(Status other) {
        Map<String, Long> sums = new TreeMap<>(counters);
        other.counters.forEach((name, value) -> sums.merge(name, value, Long::sum));
        Map<String, Long> agoNs = new TreeMap<>(audioSentAgoNs);
        other.audioSentAgoNs.forEach((peer, ns) -> agoNs.merge(peer, ns, Math::min));
        Set<Role> led = Stream.concat(leads.stream(), other.leads.stream()).collect(Collectors.toSet());
        return new Status(sums, led, rooms + other.rooms, carries || other.carries, agoNs);
    }

    public static String key(Role role, String counter) {
        return Spelling.of(role) + "." + counter;
    }
}
