package com.stagecast.relay.drill.rig;

import java.util.List;

/**
 * Where and how the voice servers of each cell run.
 *
 * @param perMachine how many share each of the cell's first machines. Every further server has one to itself
 * @param framesPerDatagram or 0 to bundle by load
 * @param datagramCostNs in the simulation, the time that a server takes to send or receive a datagram
 * @param shards how many threads of a server serve its listeners, and in the simulation how many of a broker read its speakers
 */
public record Servers(List<Integer> perMachine, int framesPerDatagram, long datagramCostNs, int shards) {
    public static final Servers DEFAULT = new Servers(List.of(), 0, 0);

    public Servers(List<Integer> perMachine, int framesPerDatagram, long datagramCostNs) {
        this(perMachine, framesPerDatagram, datagramCostNs, 1);
    }

    int machineOf(int rank) {
        int left = rank;
        for (int machine = 0; machine < perMachine.size(); machine++) {
            left -= perMachine.get(machine);
            if (left < 0) {
                return machine;
            }
        }
        return perMachine.size() + left;
    }
}
