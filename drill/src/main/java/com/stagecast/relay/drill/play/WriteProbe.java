package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.rig.RoomSettings;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Keeps writing to the registry, so that every fault meets writes in flight and has fresh ones to lose. Each write goes
 * to a small room of its own, where no later write can hide its loss. It belongs to the director.
 */
final class WriteProbe {
    private static final long PAUSE_NS = 200 * Timing.MS;
    private static final int ROOMS_KEPT = 30;

    private final Stage stage;
    private final ControlClient control;
    private final Queue<String> kept = new ArrayDeque<>();
    private int made;

    WriteProbe(Stage stage, ControlClient control) {
        this.stage = stage;
        this.control = control;
    }

    void start() {
        stage.at(0, this::round);
    }

    /** Makes one write now, and runs a task as it is acknowledged. */
    void write(Runnable acknowledged) {
        control.create(nextName(), RoomSettings.DEFAULT, _ -> acknowledged.run());
    }

    private void round() {
        if (stage.isOver()) {
            return;
        }
        String room = nextName();
        List<String> cells =
                List.of(stage.cells.get(made % stage.scenario.scale().cells()));
        Runnable grant = () -> control.grant(room, "prober", _ -> keep(room));
        Runnable assign = () -> control.assign(room, cells, _ -> later(grant));
        control.create(room, RoomSettings.DEFAULT, _ -> later(assign));
    }

    private void keep(String room) {
        kept.add(room);
        if (kept.size() > ROOMS_KEPT) {
            control.end(kept.remove());
        }
        control.read(room, _ -> later(this::round));
    }

    private void later(Runnable task) {
        stage.at(stage.nowNs() + PAUSE_NS, task);
    }

    private String nextName() {
        return "probe~~" + ++made;
    }
}
