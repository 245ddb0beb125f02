package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.history.Call;
import com.stagecast.relay.drill.history.Call.Kind;
import com.stagecast.relay.drill.history.RoomHistory;
import com.stagecast.relay.drill.rig.Admin;
import com.stagecast.relay.drill.rig.Admin.Answer;
import com.stagecast.relay.drill.rig.RoomSettings;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The application's backend: it calls the control API, retries each call until it has an answer, and keeps the history
 * of each room. It belongs to the director.
 */
final class ControlClient {
    /** Calls that come in bulk wait their turn, as they would in a backend with a pool of connections. */
    private static final int LEAST_POOL = 128;

    /** A larger show has a larger backend, or its rooms could not open in time through a far registry. */
    private static final int ROOMS_A_CONNECTION = 30;

    static final long RETRY_NS = 50 * Timing.MS;

    private final Stage stage;
    private final Map<String, RoomHistory> histories = new LinkedHashMap<>();
    private final Queue<Runnable> waiting = new ArrayDeque<>(); // at most a few calls for each room
    private int inFlight;
    private long requests;

    /** Told the room as the answer has it, or null if there is none or the call was refused. */
    interface Done {
        void onAnswer(@Nullable Room room);
    }

    private interface Attempt {
        void send(Admin admin, String requestId, Consumer<Answer<Room>> done);
    }

    ControlClient(Stage stage) {
        this.stage = stage;
    }

    void create(String room, RoomSettings settings, Done done) {
        call(room, Kind.CREATE, "", List.of(), (admin, id, then) -> admin.createRoom(id, room, settings, then), done);
    }

    void assign(String room, List<String> cells, Done done) {
        call(room, Kind.ASSIGN, "", cells, (admin, id, then) -> admin.assignCells(id, room, cells, then), done);
    }

    void grant(String room, String speaker, Done done) {
        call(room, Kind.GRANT, speaker, List.of(), (admin, id, then) -> admin.grant(id, room, speaker, then), done);
    }

    void setStage(String room, List<String> voices, Done done) {
        call(
                room,
                Kind.GRANT,
                Names.STAGE,
                List.of(),
                (admin, id, then) -> admin.setStage(id, room, voices, then),
                done);
    }

    void read(String room, Done done) {
        call(room, Kind.READ, "", List.of(), (admin, _, then) -> admin.readRoom(room, then), done);
    }

    /** Reads the room, ends it, sees that it is gone, and checks its history, which need not be kept any longer. */
    void end(String room) {
        Attempt ending = (admin, id, then) -> admin.endRoom(id, room, then);
        read(room, _ -> call(room, Kind.END, "", List.of(), ending, _ -> read(room, _ -> retire(room))));
    }

    void onHolder(String room, long grant, String speaker) {
        RoomHistory history = histories.get(room);
        if (history != null) {
            history.onHolder(grant, speaker, stage.nowNs());
        }
    }

    /** Runs a task that makes a call, once few enough are in flight. */
    void inTurn(Runnable task) {
        waiting.add(task);
        drain();
    }

    /** Reads every room once more, so that a lost write shows even if nothing has touched its room since. */
    void readAll() {
        List.copyOf(histories.keySet())
                .forEach(room -> inTurn(() -> {
                    if (histories.containsKey(room)) {
                        read(room, _ -> {});
                    }
                }));
    }

    boolean isSettled() {
        return inFlight == 0 && waiting.isEmpty();
    }

    void finish() {
        List.copyOf(histories.keySet()).forEach(this::retire);
    }

    private void retire(String room) {
        RoomHistory history = histories.remove(room);
        if (history != null) {
            history.check();
        }
    }

    private void drain() {
        int most = Math.max(LEAST_POOL, stage.scenario.scale().rooms() / ROOMS_A_CONNECTION);
        while (inFlight < most && !waiting.isEmpty()) {
            waiting.remove().run();
        }
    }

    private void call(String room, Kind kind, String speaker, List<String> cells, Attempt attempt, Done done) {
        RoomHistory history = histories.computeIfAbsent(room, _ -> new RoomHistory(room, stage.tally));
        Call call = Call.begun(kind, speaker, cells, stage.nowNs());
        int number = history.add(call);
        inFlight++;
        // Only one host calls on any room, so its name makes the id unique among hosts.
        String requestId = "drill-%08x-%d".formatted(room.hashCode(), ++requests);
        retry(attempt, requestId, answer -> {
            long nowNs = stage.nowNs();
            inFlight--;
            history.replace(number, call.ended(nowNs, answer));
            boolean calm =
                    call.startNs() >= 0 && !stage.isOver() && stage.programme.faultyNs(call.startNs(), nowNs) == 0;
            if (calm && kind != Kind.GRANT) { // a grant waits out the barrier, and is timed as a hand-off
                stage.tally.controlCalls.recordValue(nowNs - call.startNs());
            }
            done.onAnswer(answer instanceof Answer.Done<Room> acknowledged ? acknowledged.value() : null);
            drain();
        });
    }

    private void retry(Attempt attempt, String requestId, Consumer<Answer<Room>> done) {
        attempt.send(stage.rig.admin(), requestId, answer -> {
            if (answer instanceof Answer.Unknown) {
                stage.at(stage.nowNs() + RETRY_NS, () -> retry(attempt, requestId, done));
            } else {
                done.accept(answer);
            }
        });
    }
}
