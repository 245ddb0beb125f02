package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Plays one host's share of a scenario on a rig, in whatever time the rig keeps, and records what the clients saw. */
public final class Player {
    /** How long before its listeners come a room is created. */
    static final long ROOM_LEAD_NS = 3 * Timing.SECOND;

    /** How long after the run the last reads may take, when the control plane is slow to answer or a listing is late. */
    private static final long MOST_SETTLING_NS = 15 * Timing.SECOND;

    private static final long LEAD_NS_PER_ROOM = Timing.MS;

    /** Opening a room takes two writes and two handshakes for each speaker, and the real nodes have only just started. */
    private static final long REAL_LEAD_NS_PER_ROOM = 3 * Timing.MS;

    private static final long PROGRESS_EVERY_NS = 5 * Timing.SECOND;
    private static final long STEP_NS = 50 * Timing.MS;

    private final Stage stage;
    private final Consumer<String> progress;
    private final List<Crew> crews;
    private final ControlClient control;
    private final Audit audit;
    private final Scouts scouts;
    private final WriteProbe probe;
    private final Rooms rooms;
    private final Crowd crowd;
    private final Faults faults;
    private Finding lag = Finding.of(0);
    private int crewsDone;

    private Player(Scenario scenario, Rig rig, Consumer<String> lines) {
        long leadNs = rig.isRealTime() ? leadNs(scenario) : openingNs(scenario, false);
        Stage shared = new Stage(scenario, rig, leadNs, rig.share(), false);
        stage = shared;
        progress = line -> lines.accept("%6.1f s  %s".formatted(shared.nowNs() / 1e9, line));
        crews = rig.shards().stream().map(shard -> new Crew(shared, shard)).toList();
        control = new ControlClient(stage);
        audit = new Audit(stage);
        scouts = new Scouts(stage, crews.getLast());
        probe = new WriteProbe(stage, control);
        rooms = new Rooms(stage, control, crews, progress);
        crowd = new Crowd(stage, crews, audit, scouts);
        faults = new Faults(stage, rooms, probe, scouts, progress);
    }

    public static HostRecord play(Scenario scenario, Rig rig) {
        return play(scenario, rig, _ -> {});
    }

    /** Returns when the run is over. {@code progress} is told, on this thread, of faults and of the audience's size. */
    public static HostRecord play(Scenario scenario, Rig rig, Consumer<String> progress) {
        if (scenario.habits().clients().hasBrowsers()) {
            if (!rig.isRealTime() && scenario.habits().clients().has(Client.WHEP)) {
                throw new IllegalArgumentException("listener_clients names whep, which only a real drill can play");
            }
            rig.web(); // now, before anything is timed
        }
        return new Player(scenario, rig, progress).run();
    }

    /** The time on a real rig's clock at which the scenario's own starts: after the sound check and the opening. */
    public static long leadNs(Scenario scenario) {
        return SoundCheck.lengthNs(scenario) + openingNs(scenario, true);
    }

    /** How long the first rooms are given to open. */
    static long openingNs(Scenario scenario, boolean realTime) {
        return ROOM_LEAD_NS
                + (realTime ? REAL_LEAD_NS_PER_ROOM : LEAD_NS_PER_ROOM)
                        * scenario.rooms().stream().mapToLong(RoomGroup::count).sum();
    }

    private HostRecord run() {
        if (stage.rig.isRealTime() && SoundCheck.lengthNs(stage.scenario) > 0) {
            progress.accept("sound check, which is not timed");
            SoundCheck.start(stage);
        }
        rooms.start();
        crowd.start();
        faults.start();
        crews.forEach(crew -> crew.start((tally, crewLag) -> {
            stage.tally.add(tally);
            lag = crewLag.value() > lag.value() ? crewLag : lag;
            crewsDone++;
        }));
        if (stage.rig.share().directs()) {
            probe.start();
        }
        runUntil(0);
        Map<String, Usage> before = stage.rig.usage();
        long runNs = stage.scenario.runNs();
        for (long timeNs = PROGRESS_EVERY_NS; timeNs < runNs; timeNs += PROGRESS_EVERY_NS) {
            stage.at(timeNs, () -> progress.accept(stage.census.seated() + " listeners seated"));
        }
        runUntil(runNs);
        Map<String, Usage> after = stage.rig.usage();
        stage.tally.measure(Key.STALE_SEND_S, stage.rig.staleSendNs() / 1e9, 0, "");
        scouts.finish();
        faults.finish();
        settle();
        return record(before, after);
    }

    private void settle() {
        control.readAll();
        audit.readAll();
        long endNs = stage.nowNs() + MOST_SETTLING_NS;
        do {
            runUntil(stage.nowNs() + STEP_NS);
        } while (stage.nowNs() < endNs && !(crewsDone == crews.size() && control.isSettled() && audit.isSettled()));
        control.finish();
    }

    private void runUntil(long timeNs) {
        stage.rig.runUntil(stage.toRig(timeNs));
    }

    private HostRecord record(Map<String, Usage> before, Map<String, Usage> after) {
        Map<String, Long> cpuNs = new TreeMap<>();
        Map<String, Long> counters = new TreeMap<>();
        after.forEach((node, usage) -> {
            Usage earlier = before.getOrDefault(node, new Usage(Map.of(), 0));
            cpuNs.put(node, usage.cpuNs() - earlier.cpuNs());
            usage.counters().forEach((name, value) -> {
                long rise = value - earlier.counters().getOrDefault(name, 0L);
                if (name.contains("_total") && rise != 0) {
                    counters.merge(name, rise, Long::sum);
                }
            });
        });
        List<String> troubles = new ArrayList<>(stage.rig.troubles());
        troubles.addAll(faults.troubles);
        if (crewsDone < crews.size()) {
            troubles.add((crews.size() - crewsDone) + " threads of simulated clients never finished");
        }
        return new HostRecord(
                HostRecord.playOf(stage.scenario),
                stage.tally,
                Stream.concat(faults.incidents.stream(), crowd.incidents.stream())
                        .toList(),
                cpuNs,
                counters,
                lag,
                troubles,
                stage.rig.crashes());
    }
}
