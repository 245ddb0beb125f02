package com.stagecast.relay.server.warm;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Says whether a {@link Rehearsal} would be in anybody's way. */
public final class Idleness implements BooleanSupplier {
    /** Of a role's thread. A few dozen listeners or speakers stay below it. */
    private static final long MOST_OWN_PERCENT = 15;

    /** Of the machine, by other processes. So nodes that share a few cores take turns. */
    private static final double MOST_OTHER_LOAD = 0.5;

    private final OperatingSystemMXBean machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final List<Counter> loadPercents;

    private final boolean heedsOthers;

    /** Takes the counters of the node's roles, and whether to give way to other processes too. */
    public Idleness(List<Counters> roles, boolean heedsOthers) {
        this.heedsOthers = heedsOthers;
        loadPercents = roles.stream().map(role -> role.get("loop_load_percent")).toList();
    }

    @Override
    public boolean getAsBoolean() {
        return loadPercents.stream().allMatch(load -> load.value() < MOST_OWN_PERCENT)
                && (!heedsOthers || machine.getCpuLoad() - machine.getProcessCpuLoad() < MOST_OTHER_LOAD);
    }
}
