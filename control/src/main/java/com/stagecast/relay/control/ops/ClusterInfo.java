package com.stagecast.relay.control.ops;

import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;

/**
 * The cluster's records, with how each part is doing as one member of the registry sees it.
 *
 * @param barriers how many fences have yet to pass
 * @param drainRevision changes with every drain and undrain
 */
public record ClusterInfo(
        long version,
        String leader,
        int rooms,
        int barriers,
        long drainRevision,
        Upgrade upgrade,
        List<CellInfo> cells,
        List<SlotInfo> slots,
        List<NodeInfo> nodes) {

    /**
     * Whether a node was heard from lately. It is unknown for one in a cell whose directory and bridges are all silent, and
     * for a voice server that runs out of its directory's reach, as it then is for that cell.
     */
    public enum Health {
        UP,
        DOWN,
        UNKNOWN
    }

    /**
     * {@code drainByMs} is a Unix time, or 0. A drain is done when {@code listeners} is 0 and the cell is up.
     * {@code seats} leaves out servers that are drained or down.
     */
    public record CellInfo(
            String name,
            Health health,
            CanaryState canary,
            int level,
            int weight,
            long drainByMs,
            long listeners,
            long seats,
            List<String> voters) {}

    /** {@code broker} is empty while the slot is vacant, and {@code deposed} unless its last holder may be heard. */
    public record SlotInfo(int id, Lane lane, String broker, long epoch, String deposed, int rooms, Tier tier) {}

    /**
     * {@code listeners} and {@code vitals} are current only for a voice server that is up in a cell that is not down, and otherwise old or zero. {@code build} is empty, and its levels are 0, unless it is heard.
     * {@code unprotectedSpeakers} are on air through it, and have no source on another machine.
     * {@code trouble} says why one more restart would cost audio at a bridge, a voice server or a recorder, or is empty.
     */
    public record NodeInfo(
            String name,
            Health health,
            String build,
            int lowestLevel,
            int highestLevel,
            Fit fit,
            List<Role> roles,
            String cell,
            Lane lane,
            boolean spare,
            String region,
            String machine,
            String address,
            int seats,
            long listeners,
            Vitals vitals,
            long drainByMs,
            int unprotectedSpeakers,
            boolean outOfGroup,
            String trouble) {}
}
