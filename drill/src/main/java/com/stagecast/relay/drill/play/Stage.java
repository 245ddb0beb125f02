package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What all parts of one host's play share. Every time that it takes or gives is on the scenario's clock. */
final class Stage {
    final Rig rig;
    final Scenario scenario;
    final Programme programme;
    final Census census = new Census();

    /** The names of the cells, new ones last. Any thread. */
    final List<String> cells;

    /** The director's. */
    final Tally tally = new Tally();

    private final long leadNs;

    Stage(Scenario scenario, Rig rig) {
        this.rig = rig;
        this.scenario = scenario;
        programme = new Programme(scenario);
        leadNs = Player.leadNs(scenario);
        cells = new CopyOnWriteArrayList<>(rig.nodes().stream()
                .map(Node::cell)
                .filter(cell -> !cell.isEmpty())
                .distinct()
                .toList());
    }

    long nowNs() {
        return fromRig(rig.nowNs());
    }

    long fromRig(long rigNs) {
        return rigNs - leadNs;
    }

    long toRig(long timeNs) {
        return timeNs + leadNs;
    }

    boolean isOver() {
        return nowNs() >= scenario.runNs();
    }

    /** Has the director run a task. Any thread. */
    void at(long timeNs, Runnable task) {
        rig.at(toRig(timeNs), task);
    }

    void soon(Runnable task) {
        at(nowNs(), task);
    }
}
