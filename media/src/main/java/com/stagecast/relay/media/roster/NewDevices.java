package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.directory.Generations;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives new devices their first {@link Generations}. The cells take turns at the devices' numbers, so that two devices which join
 * different cells at the same instant are never taken for one.
 */
final class NewDevices {
    private final RandomGenerator random;
    private final Catalog catalog;
    private final String cell;
    private long catalogVersion = -1;
    private int turn;
    private int turns;

    NewDevices(RandomGenerator random, Catalog catalog, String cell) {
        this.random = random;
        this.catalog = catalog;
        this.cell = cell;
    }

    /** It is never later than the join, and earlier by a tenth of a millisecond for each cell at most. */
    long joinedAt(long ms) {
        countTurns();
        long device = (ms * 1000 + random.nextInt(1000)) / Generations.PER_DEVICE;
        return firstOf(Math.max(1, device - Math.floorMod(device - turn, turns)));
    }

    /** For a device that is to rank just above another. */
    long after(long generation) {
        countTurns();
        long device = generation / Generations.PER_DEVICE + 1;
        return firstOf(device + Math.floorMod(turn - device, turns));
    }

    /** Clients scatter their timers by a generation's last three digits, so a device starts anywhere in the first half of its own. */
    private long firstOf(long device) {
        return device * Generations.PER_DEVICE + random.nextInt(Generations.PER_DEVICE / 2);
    }

    private void countTurns() {
        if (catalogVersion != catalog.version()) {
            catalogVersion = catalog.version();
            List<String> cells =
                    catalog.cells().stream().map(Cell::name).sorted().toList();
            turn = Math.max(0, cells.indexOf(cell));
            turns = Math.max(1, cells.size());
            while (turns % 2 == 0 || turns % 5 == 0) {
                turns++; // Or a cell's devices would share the third of those digits.
            }
        }
    }
}
