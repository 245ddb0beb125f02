package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;

/**
 * Keeps the last cell that takes listeners from being drained by mistake. This is checked before the log, since a drain
 * that is in the log must apply alike on every build.
 */
final class CellDrains {
    private CellDrains() {}

    static boolean needsCheck(Write.Drain drain) {
        return drain.target() == Write.Target.CELL && !drain.force();
    }

    /** Throws {@link RefusedException}. The drains among the writes that are on their way count as made. */
    static void check(Catalog catalog, String name, List<Write<?>> onTheirWay) {
        Cell cell = catalog.cell(name);
        if (cell == null || cell.drainByMs() != 0) {
            return;
        }
        boolean anotherRemains = catalog.cells().stream()
                .filter(other -> !other.name().equals(name) && takesListeners(catalog, other))
                .anyMatch(other -> onTheirWay.stream().noneMatch(write -> drains(write, other)));
        if (!anotherRemains) {
            throw new RefusedException(
                    Problem.CONFLICT,
                    "no cell but \"" + name + "\" takes listeners, so draining it would cut them all off."
                            + " Undrain or add another cell first, or force it (--force, or \"force\": true)");
        }
    }

    private static boolean takesListeners(Catalog catalog, Cell cell) {
        return cell.drainByMs() == 0
                && catalog.nodes(Role.VOICE, cell.name()).stream().anyMatch(server -> server.drainByMs() == 0);
    }

    private static boolean drains(Write<?> write, Cell cell) {
        return write instanceof Write.Drain drain
                && drain.target() == Write.Target.CELL
                && drain.name().equals(cell.name());
    }
}
