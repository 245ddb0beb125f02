package com.stagecast.relay.drill.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.server.config.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A {@code stolen_time} table: from a time on, the voice servers' or the listeners' machines replay {@link StolenTime}. Unlike a fault it excuses
 * nothing, and faults still pick its victims.
 *
 * @param hosts the trace's hosts, which are dealt round the machines in their order. 0 spares a machine
 * @param listenerCostNs 0 for the voice servers. Else the listeners are dealt round one machine for each host, where a datagram takes this long
 */
public record Theft(long atNs, long forNs, List<Integer> hosts, int firstSecond, long seed, long listenerCostNs) {
    private static final int MOST_COST_US = 10_000;

    private enum Victims {
        VOICE,
        LISTENERS
    }

    public boolean isOfListeners() {
        return listenerCostNs > 0;
    }

    /** For the machine with this number, from 0. */
    public StolenTime ofMachine(int machine) {
        int host = hosts.get(machine % hosts.size());
        return new StolenTime(Math.max(1, host), firstSecond, Seeds.mix(seed + machine), host == 0 ? 0 : forNs);
    }

    static Theft read(Table in, long runNs, RandomGenerator random) {
        long atNs = in.secondsAsNs("at_s");
        if (atNs >= runNs) {
            throw in.bad("at_s", "is after the end of the run");
        }
        List<Integer> hosts = new ArrayList<>();
        for (JsonNode host : in.list("hosts")) {
            if (!host.isInt() || host.intValue() < 0 || host.intValue() > StolenTime.HOSTS) {
                throw in.bad(
                        "hosts", "must list hosts of the trace, from 1 to " + StolenTime.HOSTS + ", or 0 for none");
            }
            hosts.add(host.intValue());
        }
        if (hosts.isEmpty()) {
            IntStream.rangeClosed(1, StolenTime.HOSTS).forEach(hosts::add);
            Collections.shuffle(hosts, random);
        }
        long listenerCostNs = 0;
        if (in.choice("of", Victims.VOICE) == Victims.LISTENERS) {
            in.require("datagram_cost_us");
            listenerCostNs = in.whole("datagram_cost_us", 1, 1, MOST_COST_US) * 1000L;
        }
        return new Theft(
                atNs,
                in.has("for_s") ? in.secondsAsNs("for_s") : runNs - atNs,
                List.copyOf(hosts),
                random.nextInt(StolenTime.SECONDS),
                random.nextLong(),
                listenerCostNs);
    }
}
