package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Read.Finding;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.drain.DrainRules;
import com.stagecast.relay.control.registry.state.Fences;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.RestoreBarrier;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.uplink.CellRecords.Server;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers "why can't this listener hear?" by following a frame's path: floor, brokers, seat, voice server and the listener's own link. */
public final class Diagnoses {
    public static final int MAX_OPEN = 64;
    private static final long WAIT_FOR_BROKERS_NS = 400 * Timing.MS;

    /** Longer than the gap between the frames of a muted Opus encoder, and within what a broker remembers. */
    private static final long SPEAKING_WITHIN_NS = 700 * Timing.MS;

    private static final int OVERLOADED_PERCENT = 95;

    private final Env env;
    private final Mesh mesh;
    private final Catalog catalog;
    private final RestoreBarrier restoreBarrier;
    private final Fences fences;
    private final Function<Room, Optional<String>> whyNoMix;
    private final List<Case> open = new ArrayList<>();

    /** The cells as the console shows them, given what they say of their servers. */
    interface CellView {
        List<ClusterInfo.CellInfo> of(CellSurvey.Replies<List<Server>> servers);
    }

    private static final class Case {
        final Room room;
        final long startedNs;
        final CellView view;
        final Consumer<Read.Diagnosis> done;
        final Map<String, Long> quietNsByBroker = new HashMap<>();
        Read.@Nullable Assignment assignment;

        @Nullable
        List<Finding> link;

        CellSurvey.@Nullable Replies<List<Server>> servers;

        Case(Room room, long startedNs, CellView view, Consumer<Read.Diagnosis> done) {
            this.room = room;
            this.startedNs = startedNs;
            this.view = view;
            this.done = done;
        }
    }

    public Diagnoses(Env env, Mesh mesh, RegistryState state, Function<Room, Optional<String>> whyNoMix) {
        this.whyNoMix = whyNoMix;
        this.restoreBarrier = state.restoreBarrier();
        this.fences = state.fences();
        this.env = env;
        this.mesh = mesh;
        this.catalog = mesh.catalog();
    }

    void start(Room room, String participant, Cells cells, CellView view, Consumer<Read.Diagnosis> done) {
        if (open.size() >= MAX_OPEN) {
            throw new RefusedException(Problem.OVERLOADED, "this member has " + MAX_OPEN + " diagnoses open");
        }
        Case opened = new Case(room, env.nowNs(), view, done);
        new ListenerReads(cells).assignment(room, participant, found -> {
            opened.assignment = whereItHears(found);
            if (opened.assignment.server().isEmpty()) {
                opened.link = List.of();
            } else {
                QualityReads.ofLink(room, opened.assignment, cells, link -> opened.link = link);
            }
        });
        cells.<List<Server>>ask(_ -> new Question.Servers(), replies -> opened.servers = replies);
        open.add(opened);
        for (Lane lane : Lane.values()) {
            Node broker = catalog.broker(room, lane);
            Link link = broker == null ? null : mesh.link(broker.name(), Role.BROKER);
            if (link != null) {
                link.send(new FenceMessage.Query(room.id(), 0).write(new Writer()));
            }
        }
    }

    public void onAck(Link broker, FenceMessage.Ack ack) {
        for (Case each : open) {
            if (each.room.id() == ack.room()) {
                each.quietNsByBroker.put(broker.node(), ack.quietNs());
            }
        }
    }

    public long onTick(long now) {
        if (open.isEmpty()) {
            return Long.MAX_VALUE;
        }
        open.removeIf(each -> finish(each, now));
        return now + WAIT_FOR_BROKERS_NS / 4;
    }

    private boolean finish(Case each, long now) {
        boolean brokersDone =
                each.quietNsByBroker.size() == Lane.values().length || now - each.startedNs > WAIT_FOR_BROKERS_NS;
        if (each.assignment == null || each.servers == null || each.link == null || !brokersDone) {
            return false;
        }
        List<Finding> findings = new ArrayList<>(List.of(floor(each.room)));
        if (findings.getFirst().ok()) {
            findings.add(lane(each, Lane.A));
            findings.add(lane(each, Lane.B));
        }
        whyNoMix.apply(each.room)
                .ifPresent(why -> findings.add(
                        new Finding("mix", false, "Apps that take no tracks hear nothing, because " + why + ".")));
        findings.add(seat(each.room, each.assignment, each.view.of(each.servers)));
        if (!each.assignment.server().isEmpty()) {
            findings.add(server(each.assignment, each.servers));
            findings.addAll(each.link);
        }
        each.done.accept(new Read.Diagnosis(findings));
        return true;
    }

    private Finding floor(Room room) {
        Floor floor = room.floor();
        if (restoreBarrier.isUp()) {
            return new Finding("floor", false, "The registry " + restoreBarrier.trouble() + ".");
        }
        if (floor.speaker().isEmpty()) {
            return new Finding("floor", false, "Nobody has the floor.");
        }
        Stage stage = fences.asHeard(room).stageWithFloor();
        if (!stage.isEmpty() && stage.voices().stream().allMatch(Stage.Voice::muted)) {
            return new Finding("floor", false, "A stage has the floor, and all its voices are muted.");
        }
        Floor holder = fences.holderUnderCue(room);
        if (holder != null) {
            boolean isHeld = !holder.speaker().isEmpty();
            return new Finding(
                    "floor",
                    isHeld,
                    (isHeld ? holder.speaker() : "Nobody") + " has the floor, and " + floor.speaker()
                            + " is cued to take it.");
        }
        return floor.pending()
                ? new Finding(
                        "floor",
                        false,
                        "The hand-off to " + floor.speaker()
                                + " is waiting at the barrier. If it stays there, too few cells are reachable.")
                : new Finding("floor", true, floor.speaker() + " has the floor.");
    }

    private Finding lane(Case each, Lane lane) {
        String step = "lane " + lane;
        Node broker = catalog.broker(each.room, lane);
        if (broker == null) {
            return new Finding(step, false, "No broker holds slot " + each.room.slot(lane) + ". One lane is enough.");
        }
        Long quietNs = each.quietNsByBroker.get(broker.name());
        if (quietNs == null) {
            return new Finding(step, false, "Broker " + broker.name() + " does not answer. One lane is enough.");
        }
        return quietNs < SPEAKING_WITHIN_NS
                ? new Finding(step, true, "Broker " + broker.name() + " is forwarding the speaker.")
                : new Finding(
                        step,
                        false,
                        "Broker " + broker.name()
                                + " has no audio: the speaker is silent, not connected, or too far behind.");
    }

    /** The newest assignment may be that of a join which was abandoned. */
    private static Read.Assignment whereItHears(Read.Assignment found) {
        if (found.seats().isEmpty()) {
            return found;
        }
        Read.Listener seat = found.seats().getLast();
        return new Read.Assignment(
                seat.participant(), seat.cell(), seat.generation(), seat.server(), found.seats(), found.silentCells());
    }

    private Finding seat(Room room, Read.Assignment found, List<ClusterInfo.CellInfo> cells) {
        if (!found.server().isEmpty()) {
            return new Finding("seat", true, "Seated on " + found.server() + " in " + found.cell() + ".");
        }
        if (fences.asHeard(room).stageWithFloor().voice(found.participant()) != null) {
            return new Finding(
                    "seat",
                    true,
                    "On the stage. A voice needs no seat to talk, nor to hear the others through a monitor.");
        }
        var removed = catalog.removedParticipant(room.id(), found.participant());
        String detail;
        // The cell forgets an assignment a minute after its listener has gone.
        if (removed != null && Generations.firstJoinedMs(found.generation()) <= removed.atMs()) {
            detail = "Removed at " + Instant.ofEpochMilli(removed.atMs())
                    + ". Only a token dated over a minute later admits them."
                    + (found.cell().isEmpty() ? " With one, they may have come and gone since." : "");
        } else if (!found.cell().isEmpty()) {
            detail = "Was seated in " + found.cell()
                    + (found.silentCells().isEmpty()
                            ? ", and has left or lost the connection."
                            : ", and is not there now.")
                    + (removed == null
                            ? ""
                            : " Their tokens from before " + Instant.ofEpochMilli(removed.atMs()) + " are void.");
        } else if (!found.silentCells().isEmpty()) {
            detail = "Not in any cell that answers.";
        } else {
            detail =
                    "Not in the room in the last minute: they never joined, or left before that, or are being refused.";
        }
        if (!found.silentCells().isEmpty()) {
            detail += " They may be in a cell that does not answer: " + String.join(", ", found.silentCells()) + ".";
        }
        String obstacle = whyNobodyCanJoin(room, cells);
        if (obstacle != null) {
            detail += " Nobody can join, since " + obstacle + ".";
        } else if (removed == null && found.cell().isEmpty()) {
            detail += " If they are trying, the client's state says why it is refused.";
        }
        return new Finding("seat", false, detail);
    }

    private @Nullable String whyNobodyCanJoin(Room room, List<ClusterInfo.CellInfo> cells) {
        List<ClusterInfo.CellInfo> own =
                cells.stream().filter(cell -> room.seatsIn(cell.name())).toList();
        long seats = own.stream().mapToLong(ClusterInfo.CellInfo::seats).sum();
        if (own.stream().anyMatch(cell -> cell.listeners() < cell.seats())) {
            return null;
        } else if (seats > 0) {
            return "all " + seats + " seats in the room's cells are taken";
        }
        return DrainRules.hasOpenServer(catalog, room)
                ? "every voice server of the room that is not drained is down"
                : "the room has no voice server that is not drained";
    }

    private static Finding server(Read.Assignment found, CellSurvey.Replies<List<Server>> replies) {
        Optional<Server> report = replies.byCell().getOrDefault(found.cell(), List.of()).stream()
                .filter(server -> server.name().equals(found.server()))
                .findFirst();
        if (!replies.byCell().containsKey(found.cell()) || report.stream().anyMatch(server -> !server.isHeard())) {
            return new Finding("server", false, found.cell() + " does not say how " + found.server() + " is doing.");
        }
        Vitals vitals = report.map(Server::vitals).orElse(Vitals.UNKNOWN);
        if (!vitals.fed()) {
            return new Finding("server", false, found.server() + " gets nothing from its cell's bridges.");
        }
        return new Finding(
                "server",
                vitals.loadPercent() < OVERLOADED_PERCENT,
                found.server() + " is " + vitals.loadPercent() + "% busy, and its last frame arrived "
                        + vitals.frameAgeMs() + " ms after capture.");
    }
}
