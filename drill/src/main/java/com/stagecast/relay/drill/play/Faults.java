package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.TimedFault;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Fires and undoes a scenario's faults, and times how soon writes commit again. It belongs to the director. */
final class Faults {
    /** Later than this, a fault would fall outside the time that every host has set aside for it. */
    private static final long LATEST_NS = Timing.SECOND;

    final List<Incident> incidents = new ArrayList<>();
    final List<String> troubles = new ArrayList<>();

    private final Stage stage;
    private final Rooms rooms;
    private final WriteProbe probe;
    private final Scouts scouts;
    private final Consumer<String> progress;
    private final Map<Incident, Long> awaitingWriteSinceNs = new LinkedHashMap<>();

    Faults(Stage stage, Rooms rooms, WriteProbe probe, Scouts scouts, Consumer<String> progress) {
        this.stage = stage;
        this.rooms = rooms;
        this.probe = probe;
        this.scouts = scouts;
        this.progress = progress;
    }

    void start() {
        stage.scenario.thefts().stream()
                .filter(theft -> !theft.isOfListeners())
                .forEach(theft -> stage.at(theft.atNs(), () -> stage.rig.steal(theft)));
        List<TimedFault> faults = stage.scenario.faults();
        for (int i = 0; i < faults.size(); i++) {
            TimedFault timed = faults.get(i);
            String id = Incident.idOfFault(i);
            boolean afterAck = timed.justAfterAck() && stage.rig.share().directs();
            stage.at(timed.atNs(), afterAck ? () -> probe.write(() -> fire(id, timed)) : () -> fire(id, timed));
            if (timed.forcesHandoff() && timed.handoffAfterNs() < 0) {
                forceHandoff(timed, timed.atNs());
            }
        }
    }

    void finish() {
        List.copyOf(awaitingWriteSinceNs.keySet()).forEach(this::onWritten);
        int missing = stage.scenario.faults().size() - incidents.size();
        if (missing > 0) {
            troubles.add(missing + " of the faults never fired");
        }
    }

    private void fire(String id, TimedFault timed) {
        long startNs = stage.nowNs();
        Fault fault = timed.fault();
        if (startNs - timed.atNs() > LATEST_NS) {
            troubles.add("%s fired %.1f s late".formatted(timed.describe(), (startNs - timed.atNs()) / 1e9));
        }
        Injection injection =
                fault.target() == Fault.Target.SPEAKER ? hitSpeaker(timed) : stage.rig.inject(fault, rooms);
        boolean undone = fault.forNs() > 0 && fault.kind() != Fault.Kind.DESTROY;
        Incident incident = new Incident(
                id,
                timed.describe(),
                startNs,
                undone ? startNs + fault.forNs() : stage.scenario.runNs(),
                injection.victims().stream().map(Node::name).toList(),
                injection.failedCells(),
                injection.tookMajority(),
                fault.kind() == Fault.Kind.ROLLING_RESTART,
                timed.rejoinLimitNs());
        incidents.add(incident);
        progress.accept(incident.toString());
        if (!injection.tookMajority()) {
            timeControl(fault, incident, injection, startNs);
        }
        if (timed.handoffAfterNs() >= 0) {
            forceHandoff(timed, startNs);
        }
        if (undone) {
            stage.at(incident.endNs(), () -> undo(fault, incident, injection));
        }
    }

    private void forceHandoff(TimedFault timed, long startNs) {
        stage.at(
                startNs + timed.handoffAfterNs(),
                () -> rooms.chair(timed.fault().group()).ifPresent(Chair::force));
    }

    private void undo(Fault fault, Incident incident, Injection injection) {
        injection.undo().run();
        progress.accept("undone: " + incident);
        if (injection.tookMajority()) {
            timeControl(fault, incident, injection, incident.endNs());
        }
    }

    private Injection hitSpeaker(TimedFault timed) {
        Fault fault = timed.fault();
        if (Talker.FAULTS.contains(fault.kind())) {
            rooms.chair(fault.group()).ifPresent(chair -> chair.inStudio(studio -> studio.inject(fault)));
        } else {
            troubles.add(timed.describe() + " needs a server: a speaker cannot have that fault");
        }
        return new Injection(List.of(), List.of(), false, () -> {});
    }

    /** A write to the registry is a new room, and a write to a directory is a join. */
    private void timeControl(Fault fault, Incident incident, Injection injection, long fromNs) {
        if (!stage.rig.share().directs() || fault.kind() == Fault.Kind.DRAIN) {
            return;
        }
        // Of many hosts, only the leader's own knows that it was picked.
        if (fault.target() == Fault.Target.REGISTRY
                || injection.victims().stream().anyMatch(node -> node.has(Role.REGISTRY))) {
            awaitingWriteSinceNs.put(incident, fromNs);
            probe.write(() -> onWritten(incident));
        }
        injection.victims().stream()
                .filter(node ->
                        node.has(Role.DIRECTORY) && !injection.failedCells().contains(node.cell()))
                .map(Node::cell)
                .distinct()
                .forEach(cell -> scouts.untilSeated(cell, atNs -> measure("the directory of " + cell, fromNs, atNs)));
    }

    private void onWritten(Incident incident) {
        Long fromNs = awaitingWriteSinceNs.remove(incident);
        if (fromNs != null) {
            measure("the registry", fromNs, stage.nowNs());
        }
    }

    private void measure(String what, long fromNs, long atNs) {
        stage.tally.measure(Key.CONTROL_BACK_S, (atNs - fromNs) / 1e9, fromNs, what);
    }
}
