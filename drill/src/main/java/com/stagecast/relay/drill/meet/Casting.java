package com.stagecast.relay.drill.meet;

import com.stagecast.relay.drill.hosts.HostList.Duty;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.hosts.Plan;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides which machine plays which host of a plan. */
final class Casting {
    /** Who needs a steady machine most: those on whom all depend, then the listeners, whose stalls can void a run. */
    private static final List<Duty> BY_NEED =
            List.of(Duty.SPEAKERS, Duty.REGISTRY, Duty.CORE, Duty.CONTROL, Duty.LISTENERS, Duty.VOICE);

    private Casting() {}

    /**
     * Returns a machine's address for each host's name. A host for which no machine is left is missing. One with an
     * address of its own in the host list gets that machine or none.
     */
    static Map<String, String> of(Plan plan, Map<String, Speed> speedsByAddress) {
        List<String> left = speedsByAddress.entrySet().stream()
                .sorted(Comparator.comparingDouble(
                        machine -> -machine.getValue().score()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(ArrayList::new));
        List<Host> hosts = new ArrayList<>(plan.hosts().hosts());
        // Or the last cell would get all of the slowest machines.
        Collections.shuffle(hosts, plan.scenario().seeds().stream("casting", 0));
        hosts.sort(Comparator.comparing((Host host) -> !isFixed(host))
                .thenComparingInt(host -> -host.cores())
                .thenComparingInt(host -> host.equals(plan.director()) ? -1 : need(host)));
        Map<String, String> cast = new TreeMap<>();
        for (Host host : hosts) {
            Predicate<String> fits = isFixed(host)
                    ? addressOf(host)::equals
                    : address ->
                            Objects.requireNonNull(speedsByAddress.get(address)).cores() >= host.cores();
            left.stream().filter(fits).findFirst().ifPresent(address -> cast.put(host.name(), address));
            left.remove(cast.get(host.name()));
        }
        return cast;
    }

    private static boolean isFixed(Host host) {
        return !host.address().equals(host.name());
    }

    private static int need(Host host) {
        return host.takes().stream().mapToInt(BY_NEED::indexOf).min().orElse(BY_NEED.size());
    }

    private static String addressOf(Host host) {
        try {
            return InetAddress.getByName(host.address()).getHostAddress();
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("cannot resolve " + host.address(), e);
        }
    }
}
