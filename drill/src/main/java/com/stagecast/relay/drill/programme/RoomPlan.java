package com.stagecast.relay.drill.programme;

import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.drill.scenario.Seeds;
import org.jspecify.annotations.Nullable;

/** One room of a drill, from its creation to its end. Safe on any thread. */
public final class RoomPlan {
    private final int number;
    private final String name;
    private final RoomGroup group;
    private final long opensNs;
    private final long closesNs;
    private final Seeds seeds;
    private volatile @Nullable Script script;

    RoomPlan(int number, String name, RoomGroup group, long opensNs, long closesNs, Seeds seeds) {
        this.number = number;
        this.name = name;
        this.group = group;
        this.opensNs = opensNs;
        this.closesNs = closesNs;
        this.seeds = seeds;
    }

    /** Its place in the programme, which is the same on every host. */
    public int number() {
        return number;
    }

    public String name() {
        return name;
    }

    public RoomGroup group() {
        return group;
    }

    public long opensNs() {
        return opensNs;
    }

    public long closesNs() {
        return closesNs;
    }

    /** Drawn at first use, since a host needs few of a large programme's scripts. Threads that race draw the same. */
    public Script script() {
        Script drawn = script;
        if (drawn == null) {
            drawn = new Script(group.talk(), opensNs, closesNs, seeds.stream("script", number));
            script = drawn;
        }
        return drawn;
    }
}
