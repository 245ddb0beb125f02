package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;

/** Who talks to whom. A cell's only ways out are its bridges, to brokers, and its room server and recorders, to the registry. */
final class Topology {
    private Topology() {}

    /** Whether a role keeps a link open to a role of another node. */
    static boolean dials(Node self, Role role, Node other, Role otherRole) {
        return other.has(otherRole)
                && mayDial(role, self.cell(), otherRole, other.cell())
                && switch (otherRole) {
                    case BROKER -> (role == Role.BRIDGE) == (self.lane() == other.lane());
                    case VOICE, REGISTRY -> role != otherRole || !self.name().equals(other.name());
                    default -> true;
                };
    }

    static boolean mayDial(Role from, String fromCell, Role to, String toCell) {
        boolean sameCell = fromCell.equals(toCell);
        return switch (to) {
            case VOICE -> from == Role.VOICE && sameCell;
            case BRIDGE -> isFedByBridges(from) && sameCell;
            case DIRECTORY -> (from == Role.VOICE || from == Role.BRIDGE) && sameCell;
            case BROKER -> from == Role.BRIDGE || from == Role.BROKER;
            case REGISTRY -> from == Role.DIRECTORY || from == Role.RECORDER || !isInCell(from);
            case RECORDER -> false;
        };
    }

    /** Whether a role takes the catalog on trust from another. Brokers of the two lanes stand in for the registry. */
    static boolean follows(Role follower, Role source) {
        return switch (follower) {
            case VOICE, RECORDER -> source == Role.BRIDGE;
            case BRIDGE -> source == Role.BROKER || source == Role.DIRECTORY;
            case BROKER -> source == Role.REGISTRY || source == Role.BROKER;
            case DIRECTORY -> source == Role.REGISTRY;
            case REGISTRY -> false;
        };
    }

    /** Whether a role takes from another the entries that have a genuine {@link Seals seal}. */
    static boolean takesSealed(Role follower, Role source) {
        return follower == Role.BROKER && source == Role.BRIDGE;
    }

    /** Such a role is sent only the floors that it {@linkplain FollowedFloors follows}. */
    static boolean isFedByBridges(Role role) {
        return follows(role, Role.BRIDGE);
    }

    /** Whether a role tells another, which hears of the catalog from bridges alone, that a removed bridge is back. */
    static boolean vouchesForBridges(Role from, Role to) {
        return isFedByBridges(to) && (from == Role.DIRECTORY || from == Role.REGISTRY);
    }

    static boolean isInCell(Role role) {
        return role != Role.BROKER && role != Role.REGISTRY;
    }
}
