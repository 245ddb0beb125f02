package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.registry.load.Intake;
import com.stagecast.relay.control.registry.recording.Recorders;
import com.stagecast.relay.control.registry.state.BackendMessages;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.Webhooks;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.registry.watch.ReadBudget;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.message.BackendMessage;
import com.stagecast.relay.core.message.Payload;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Answers a read from a state that has caught up with the log. */
public final class Reads {
    /** A read is promised in 3 s. That leaves time for a diagnosis's last look, and for the answer to be written. */
    private static final long CELLS_ANSWER_WITHIN_NS = 2800 * Timing.MS;

    private final Env env;
    private final RegistryState state;
    private final CellSurvey survey;
    private final ReadBudget budget = new ReadBudget();
    private final Diagnoses diagnoses;
    private final QualityReads quality = new QualityReads();
    private final ClusterView cluster;
    private final Overviews overviews;
    private final Recorders recorders;
    private final Keyring keys;
    private final LookUps lookUps;
    private final Intake turns;

    public Reads(
            Env env,
            RegistryState state,
            CellSurvey survey,
            Diagnoses diagnoses,
            ClusterView cluster,
            Rolls rolls,
            Recorders recorders,
            Keyring keys) {
        this.recorders = recorders;
        this.overviews = new Overviews(env, state, rolls);
        this.diagnoses = diagnoses;
        this.state = state;
        this.survey = survey;
        this.cluster = cluster;
        this.keys = keys;
        this.env = env;
        turns = new Intake(env, survey::isKeptUpWith);
        lookUps = new LookUps(env);
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        return Math.min(turns.onTick(nowNs), lookUps.onTick(nowNs));
    }

    /** Calls one of the two back, now or when the cells have replied. */
    public void answer(
            Read<?> read, long takenNs, String leader, Consumer<Object> done, Consumer<RefusedException> refuse) {
        Runnable begin = () -> {
            try {
                begin(read, takenNs, leader, done, refuse);
            } catch (RefusedException e) {
                refuse.accept(e);
            }
        };
        switch (read) {
            case Read.ListListeners r -> awaitTurn(r.room(), begin, refuse);
            case Read.ListPresence r -> awaitTurn(r.room(), begin, refuse);
            case Read.GetAssignment r -> awaitTurn(r.room(), begin, refuse);
            case Read.ListHands r -> awaitTurn(r.room(), begin, refuse);
            case Read.ListHandEvents r -> awaitTurn(r.room(), begin, refuse);
            case Read.GetCounts r -> awaitTurn(r.room(), begin, refuse);
            default -> begin.run();
        }
    }

    /** These are the reads that a backend can send by the thousand, and joins and hand-offs need the cells' directories too. */
    private void awaitTurn(String room, Runnable begin, Consumer<RefusedException> refuse) {
        String why =
                "the cells are asked more about listeners than they can answer; repeat the call, with fewer readers at once";
        Runnable overloaded = () -> refuse.accept(new RefusedException(Problem.OVERLOADED, why));
        turns.add(env.random().nextLong(), room, begin, () -> {
            if (survey.leaveLoneLaggardBehind()) {
                // A whole backlog may be overdue at once, so each read still waits for room in the other cells.
                turns.add(env.random().nextLong(), room, begin, overloaded);
            } else {
                overloaded.run();
            }
        });
    }

    private void begin(
            Read<?> read, long takenNs, String leader, Consumer<Object> done, Consumer<RefusedException> refuse) {
        long latestNs = takenNs + CELLS_ANSWER_WITHIN_NS;
        Cells cells = survey.until(latestNs);
        ReadBudget.Share share = budget.open(refuse);

        Consumer<Object> doneAndPaid = page -> {
            share.close();
            done.accept(page);
        };
        switch (read) {
            case Read.GetRoom r -> done.accept(state.infoOf(room(r.room())));
            case Read.ListRooms r -> done.accept(rooms(r.after(), r.limit()));
            case Read.GetOverview r -> overviews.overview(r, cells, done::accept);
            case Read.ListSpeakers r -> done.accept(overviews.speakers(room(r.room()), r.after(), r.limit()));
            case Read.ListEvents r -> done.accept(events(r));
            case Read.ListRecordings r -> done.accept(recorders.list(r));
            case Read.ListRetained r -> done.accept(retained(r.room()));
            case Read.ListWebhooks _ -> done.accept(webhooks());
            case Read.GetCounts r ->
                new ListenerReads(survey.until(latestNs, share)).counts(room(r.room()), doneAndPaid::accept);
            case Read.GetQuality r -> quality.ofRoom(room(r.room()), cells, env.nowNs(), done::accept);
            case Read.GetAssignment r -> {
                Room room = room(r.room());
                lookUps.start(
                        room,
                        r.participant(),
                        survey.until(latestNs, share, cell -> mayHaveSeats(room, cell)),
                        latestNs,
                        doneAndPaid::accept);
            }
            case Read.Diagnose r ->
                diagnoses.start(
                        room(r.room()),
                        r.participant(),
                        cells,
                        servers -> cluster.describe(leader, servers, Map.of()).cells(),
                        done::accept);
            case Read.ListListeners r ->
                new ListenerReads(survey.until(latestNs, share))
                        .listeners(room(r.room()), r.after(), r.limit(), doneAndPaid::accept);
            case Read.ListPresence r ->
                new PresenceRead(
                                survey.until(latestNs, share),
                                room(r.room()).id(),
                                state.events().lastGap(),
                                r.cursor(),
                                doneAndPaid::accept)
                        .start();
            case Read.GetReactions r -> {
                state.messages().requireLevel();
                done.accept(state.signals().reactionsOf(room(r.room())));
            }
            case Read.ListHands r ->
                hands(r.room(), survey.until(latestNs, share)).list(r.after(), r.limit(), doneAndPaid::accept);
            case Read.ListHandEvents r ->
                hands(r.room(), survey.until(latestNs, share))
                        .events(state.events().lastGap(), r.cursor(), doneAndPaid::accept);
            case Read.GetCluster _ -> describeCluster(cells, leader, done);
        }
    }

    private HandReads hands(String room, Cells cells) {
        state.messages().requireLevel();
        return new HandReads(cells, state.catalog().signals(), room(room).id());
    }

    /** A cell that a room has been taken from may still have its listeners, and a restore may have lost word of that. */
    private boolean mayHaveSeats(Room room, String cell) {
        return room.allows(cell)
                || state.isAssignedSince(room, room.id())
                || room.id() <= state.events().lastGap();
    }

    /** Asks both questions at once, so that a silent cell is waited for only once. */
    private void describeCluster(Cells cells, String leader, Consumer<Object> done) {
        List<CellSurvey.Replies<List<CellRecords.Server>>> servers = new ArrayList<>();
        List<CellSurvey.Replies<Map<String, NodeBuild>>> builds = new ArrayList<>();
        Runnable finish = () -> {
            if (!servers.isEmpty() && !builds.isEmpty()) {
                done.accept(cluster.describe(
                        leader, servers.getFirst(), builds.getFirst().byCell()));
            }
        };
        cells.<List<CellRecords.Server>>ask(_ -> new Question.Servers(), replies -> {
            servers.add(replies);
            finish.run();
        });
        cells.<Map<String, NodeBuild>>ask(_ -> new Question.Builds(), replies -> {
            builds.add(replies);
            finish.run();
        });
    }

    private Read.Retained retained(String room) {
        state.messages().requireLevel();
        BackendMessages.Series series = state.messages().of(room(room).id());
        List<Read.RetainedMessage> messages = new ArrayList<>();
        for (BackendMessage each : series == null ? List.<BackendMessage>of() : series.retained()) {
            Payload data = Payload.of(each.data());
            messages.add(new Read.RetainedMessage(
                    each.topic(), data.text(), data.binary(), each.number(), each.sentAtMs(), each.captureAtMs()));
        }
        return new Read.Retained(messages);
    }

    Read.Webhooks webhooks() {
        return new Read.Webhooks(state.webhooks().all().stream()
                .map(hook -> new Read.Webhook(
                        hook.name(), hook.url(), secrets(hook).getFirst(), hook.delivered(), hook.disabled()))
                .toList());
    }

    /** The secret in use, and then the one under the other cluster key while there are two. */
    List<String> secrets(Webhooks.Hook hook) {
        return keys.coreKeys().stream().map(key -> secret(key, hook)).toList();
    }

    private static String secret(byte[] coreKey, Webhooks.Hook hook) {
        byte[] key = Keys.derive(
                coreKey,
                "webhook secret",
                new Writer().text(hook.name()).u64(hook.salt()).toBytes());
        return Read.Webhook.SECRET_PREFIX + Base64.getEncoder().encodeToString(key);
    }

    private Read.RoomPage rooms(String after, int limit) {
        Iterator<Room> rest = state.catalog().rooms().after(after);
        List<RoomInfo> page = new ArrayList<>();
        while (page.size() < limit && rest.hasNext()) {
            page.add(state.infoOf(rest.next()));
        }
        return new Read.RoomPage(page, rest.hasNext() ? page.getLast().name() : "");
    }

    /** An id that this registry never gave out would otherwise hide every event until the ids had caught up with it. */
    private Read.EventPage events(Read.ListEvents asked) {
        long version = state.catalog().version();
        return state.events().isForeign(asked.after(), version)
                ? new Read.EventPage(List.of(), state.events().lastId(version), true)
                : state.events().find(asked);
    }

    private Room room(String name) {
        Room room = state.catalog().room(name);
        if (room == null) {
            throw RefusedException.notFound("room", name);
        }
        return room;
    }
}
