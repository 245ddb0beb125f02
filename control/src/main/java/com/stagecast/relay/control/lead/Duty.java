package com.stagecast.relay.control.lead;

import com.stagecast.relay.protocol.wire.Role;

/**
 * Peers that a group's leader must reach in order to do one part of its job.
 *
 * @param byCell whether a cell is one peer, which any of its nodes with the role stands for
 */
public record Duty(Role role, boolean byCell) {
    public static Duty toEachNode(Role role) {
        return new Duty(role, false);
    }

    public static Duty toEachCell(Role role) {
        return new Duty(role, true);
    }

    String peer(String node, String cell) {
        return byCell ? cell : node;
    }
}
