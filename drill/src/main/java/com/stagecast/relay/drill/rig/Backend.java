package com.stagecast.relay.drill.rig;

import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plays an application's backend: it calls the registry, and retries under the same id while the outcome is open. */
public final class Backend implements Admin {
    private static final long RETRY_FOR_NS = 4 * Timing.SECOND;
    private static final long RETRY_AFTER_NS = 50 * Timing.MS;

    private static final int HANDS_A_PAGE = 100;

    private final Operations operations;
    private final Timer timer;

    /** The operations may call back on any thread. */
    public Backend(Operations operations, Timer timer) {
        this.operations = operations;
        this.timer = timer;
    }

    @Override
    public void createRoom(String requestId, String room, RoomSettings settings, Consumer<Answer<Room>> done) {
        RoomInfo.Handoff handoff = settings.fastHandoff() ? RoomInfo.Handoff.FAST : RoomInfo.Handoff.BARRIER;
        call(
                requestId,
                new Write.CreateRoom(room, List.of(), handoff, settings.region(), settings.tier()),
                Backend::room,
                done);
    }

    @Override
    public void endRoom(String requestId, String room, Consumer<Answer<Room>> done) {
        call(requestId, new Write.EndRoom(room), Backend::room, done);
    }

    @Override
    public void assignCells(String requestId, String room, List<String> cells, Consumer<Answer<Room>> done) {
        call(requestId, new Write.AssignCells(room, cells), Backend::room, done);
    }

    @Override
    public void grant(String requestId, String room, String speaker, Consumer<Answer<Room>> done) {
        Write<RoomInfo> write = speaker.isEmpty() ? new Write.RevokeFloor(room) : new Write.GrantFloor(room, speaker);
        call(requestId, write, Backend::room, done);
    }

    @Override
    public void setStage(String requestId, String room, List<String> voices, Consumer<Answer<Room>> done) {
        call(
                requestId,
                new Write.SetStage(room, voices.stream().map(StageVoice::new).toList()),
                Backend::room,
                done);
    }

    @Override
    public void sendMessage(
            String requestId, String room, String topic, byte[] data, boolean retain, Consumer<Answer<Long>> done) {
        attempt(
                requestId,
                new Write.SendMessage(room, topic, "", data, 0, retain),
                Write.Sent::number,
                done,
                timer.nowNs());
    }

    @Override
    public void listHands(String room, Consumer<Answer<List<String>>> done) {
        listHands(room, "", new ArrayList<>(), done);
    }

    private void listHands(String room, String after, List<String> listed, Consumer<Answer<List<String>>> done) {
        call("", new Read.ListHands(room, after, HANDS_A_PAGE), page -> page, (Answer<Read.HandPage> answer) -> {
            Read.HandPage page = answer instanceof Answer.Done<Read.HandPage> ok ? ok.value() : null;
            if (page == null || !page.silentCells().isEmpty()) {
                done.accept(new Answer.Unknown<>());
                return;
            }
            page.hands().forEach(hand -> listed.add(hand.participant()));
            if (page.next().isEmpty()) {
                done.accept(new Answer.Done<>(listed));
            } else {
                listHands(room, page.next(), listed, done);
            }
        });
    }

    @Override
    public void lowerHand(String requestId, String room, String participant, Consumer<Answer<Boolean>> done) {
        call(requestId, new Write.LowerHands(room, participant), _ -> true, done);
    }

    @Override
    public void readRoom(String room, Consumer<Answer<Room>> done) {
        call("", new Read.GetRoom(room), Backend::room, done);
    }

    @Override
    public void readAssignment(String room, String participant, Consumer<Answer<Assignment>> done) {
        call("", new Read.GetAssignment(room, participant), found -> found, (Answer<Read.Assignment> answer) -> {
            Read.Assignment found = answer instanceof Answer.Done<Read.Assignment> ok ? ok.value() : null;
            // A cell that did not answer may hold a newer assignment.
            if (!(answer instanceof Answer.Done)
                    || (found != null
                            && found.server().isEmpty()
                            && !found.silentCells().isEmpty())) {
                done.accept(new Answer.Unknown<>());
            } else {
                done.accept(new Answer.Done<>(
                        found == null || found.cell().isEmpty()
                                ? null
                                : new Assignment(
                                        found.cell(), found.generation(), found.server(), found.silentCells())));
            }
        });
    }

    /** Makes a change to the cluster, however long that takes, and says so if it is refused. */
    public void insist(String requestId, Write<?> write, Consumer<String> refused) {
        call(requestId, write, value -> value, (Answer<Object> answer) -> {
            if (answer instanceof Answer.Unknown) {
                insist(requestId, write, refused);
            } else if (answer instanceof Answer.Rejected<Object> rejected) {
                refused.accept(write + " was refused: " + rejected.cause());
            }
        });
    }

    public <A, T> void call(
            String requestId, Request<A> request, Function<A, @Nullable T> convert, Consumer<Answer<T>> done) {
        attempt(requestId, request, convert, done, timer.nowNs() + RETRY_FOR_NS);
    }

    private <A, T> void attempt(
            String requestId,
            Request<A> request,
            Function<A, @Nullable T> convert,
            Consumer<Answer<T>> done,
            long untilNs) {
        operations.call(
                requestId,
                request,
                answer -> timer.at(timer.nowNs(), () -> {
                    switch (answer) {
                        case com.stagecast.relay.control.ops.Answer.Ok<A> ok ->
                            done.accept(new Answer.Done<>(convert.apply(ok.value())));
                        case com.stagecast.relay.control.ops.Answer.Failed<A> failed -> {
                            if (failed.problem() == Problem.NOT_FOUND && request instanceof Read) {
                                done.accept(new Answer.Done<>(null));
                            } else if (!failed.problem().isRetryable() || failed.problem() == Problem.RATE_LIMITED) {
                                done.accept(new Answer.Rejected<>(failed.problem() + ": " + failed.message()));
                            } else if (timer.nowNs() >= untilNs) {
                                done.accept(new Answer.Unknown<>());
                            } else {
                                timer.at(
                                        timer.nowNs() + RETRY_AFTER_NS,
                                        () -> attempt(requestId, request, convert, done, untilNs));
                            }
                        }
                    }
                }));
    }

    private static Room room(RoomInfo info) {
        return new Room(
                info.id(),
                info.name(),
                info.cells(),
                info.slots().getFirst(),
                info.slots().getLast(),
                info.handoff() == RoomInfo.Handoff.FAST,
                info.floor());
    }
}
