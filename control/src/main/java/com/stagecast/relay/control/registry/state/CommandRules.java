package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies each command of the log, by handing it to the part of the state that it changes. */
final class CommandRules {
    private final RegistryState state;
    private final RegistryState.Observer observer;

    CommandRules(RegistryState state, RegistryState.Observer observer) {
        this.state = state;
        this.observer = observer;
    }

    void apply(Command command) {
        switch (command) {
            case Command.Mark(long nonce) -> observer.onMark(nonce);
            case Command.Call call -> answer(call, call);
            case Command.Refuse(Command.Call call, Problem problem, String message) ->
                observer.onResult(
                        call.nonce(), state.recentWrites.once(call, () -> new Result.Refused(problem, message)));
            case Command.Announce(Command.Call call) -> answer(call, command);
            case Command.Expel expel -> answer(expel.call(), command);
            case Command.Sealed sealed -> answer(sealed.call(), command);
            case Command.ChangeNodes nodes -> state.denials.track(nodes.call(), () -> answer(nodes.call(), command));
            case Command.Deny deny -> state.denials.publish(deny.denial());
            case Command.Forget(String server) -> state.cluster.forget(server);
            case Command.Dismiss(Command.Call call) -> answer(call, command);
            case Command.Schedule(long fence, long afterNs) -> state.rooms.schedule(fence, afterNs);
            case Command.Renew(long fence, Floor leaver, long removedAtMs) ->
                state.rooms.renew(fence, leaver, removedAtMs);
            case Command.File(Lane lane, OldBookmarks.Row bookmark) -> state.checkpoints.old.file(lane, bookmark);
            case Command.FileCheckpoint(SpeakerCheckpoint sent) -> state.checkpoints.file(sent);
            case Command.Found(long origin) -> {
                if (state.catalog.version() == 0) {

                    state.events.startAfter(state.events.lastGap() > 0 ? state.events.lastGap() : origin);
                }
            }
            case Command.Founded(String cell) -> {
                if (state.catalog.cell(cell) != null) {
                    state.foundedCells.onFounded(cell);
                }
            }
            case Command.NoteHistory(String cell, Cell.History history) -> state.cluster.noteHistory(cell, history);
            case Command.Seed(List<Entry> entries) -> {
                if (state.catalog.version() == 0) {
                    // As a whole, so that no node sees half a state.cluster.
                    state.feed.restore(
                            Math.max(FirstCatalog.VERSION, state.events.lastGap()), Records.of(entries.stream()));
                }
            }
            case Command.Attend(ConnectedSpeakers.Speaker speaker, boolean connected, long atMs) ->
                state.speakers.attend(speaker, connected, atMs);
            case Command.TakeOver(ConnectedSpeakers.Speaker speaker, long source, long atMs) ->
                state.speakers.takeOver(speaker, source, atMs);
            case Command.Pass(long version) -> pass(version);
            case Command.Depose(int slot, long epoch) -> state.slots.depose(slot, epoch);
            case Command.Fill(int slot, long epoch, String broker) -> state.slots.fill(slot, epoch, broker);
            case Command.Nominate(int slot, long epoch, String broker) -> state.slots.nominate(slot, epoch, broker);
            case Command.Revise revise -> answer(revise.call(), command);
            case Command.Staged staged -> answer(staged.call(), command);
            case Command.Place place -> answer(place.call(), command);
            case Command.Regroup regroup -> regroup(regroup);
            case Command.Move(long room, int from, int to) -> state.rooms.move(room, from, to);
            case Command.AddMainSlot(int slot, String broker) -> state.slots.addMain(slot, broker);
            case Command.RefuseMix(long room, boolean isAtLimit, long atMs) ->
                state.rooms.refuseMix(room, isAtLimit, atMs);
            case Command.Promote(long room, int most) -> state.rooms.promote(room, most);
            case Command.SetQuotas set -> state.rooms.setQuotas(set.room(), set.quotas());
            case Command.Totalled totalled -> answer(totalled.call(), command);
            case Command.EndEmpty(long id, long atMs, RoomTotals totals, long lastEvent) -> {
                Room room = state.catalog.room(id);
                if (room != null && !state.speakers.hasAnyIn(room) && !state.events.mayHaveAnyAfter(lastEvent, room)) {
                    end(new Write.EndRoom(room.name()), atMs, totals);
                }
            }
            case Command.AddRecorder(long id, String recorder) -> state.recordings.addRecorder(id, recorder);
            case Command.SaveReactions save -> state.signals.save(save);
            case Command.SaltRecordings(long salt) -> state.recordings.offerSalt(salt);
            case Command.ReopenRecording(Recording recording) -> state.recordings.reopen(recording);
            case Command.HandIn(String recorder, Recording recording) -> state.recordings.handIn(recorder, recording);
            case Command.NameAssembler(long id, long lastEdition, String recorder) ->
                state.recordings.appoint(id, lastEdition, recorder);
            case Command.FileRecording filed -> state.recordings.onAssembled(filed.made(), filed.atMs());
            case Command.RefileRecording filed -> state.recordings.onEndedBefore(filed.found(), filed.atMs());
            case Command.Enlist(String bridge) -> state.cluster.enlist(bridge);
            case Command.Appoint(String cell, Lane lane, List<String> seconds) ->
                state.cluster.appoint(cell, lane, seconds);
            case Command.Retire(Lane lane, long version) ->
                state.formerVoters.removeIf(former -> former.until() == version && former.lane() == lane);
            case Command.Reinstate(RemovedParticipant removed) -> state.rooms.reinstate(removed);
            case Command.CarryOver(String room, RemovedParticipant removed) -> state.rooms.carryOver(room, removed);
            case Command.DisableWebhook(String webhook, String url) -> state.webhooks.disable(webhook, url);
            case Command.AwaitBrokers(List<String> brokers, List<String> fenced) ->
                state.restores.awaitBrokers(brokers, fenced);
            case Command.BrokerSynced(String broker, long version) -> state.restoreBarrier.onSynced(broker, version);
            case Command.PassRestore(long version) -> {
                if (state.restoreBarrier.pass(version)) {
                    // No broker has held a slot since, so there is nothing left for any fence to shut out.
                    List.copyOf(state.fences.all()).forEach(fence -> pass(fence.version()));
                }
            }
            case Command.KeepLevel(Level level) -> state.cluster.keep(level);
            case Command.AgeKeys(long tick) -> state.spentKeys().advanceTo(tick);
            case Command.Obsolete obsolete -> obsolete.effect().accept(state);
            case Command.TurnPage(String webhook, long event, int nextEvents) ->
                state.webhooks.delivered(webhook, event, nextEvents);
        }
    }

    private void answer(Command.Call call, Command form) {
        observer.onResult(call.nonce(), state.recentWrites.once(call, () -> resultOf(call, form)));
        if (call.write().withdraws()) {
            state.lastWithdrawal = state.catalog.version();
        }
    }

    private void pass(long version) {
        Fence fence = state.fences.at(version);
        if (fence == null) {
            return;
        }
        state.fences.pass(fence);
        if (fence.isOfMove()) {
            state.rooms.passStep(fence);
        } else if (fence.isOfRoom()) {
            state.rooms.pass(fence);
        } else {
            state.slots.pass(fence);
        }
    }

    /** Nothing of either slot's broker can be played any more, and both slots get higher epochs, so the rooms need no fence of their own. */
    private void regroup(Command.Regroup command) {
        Fence from = state.fences.at(command.fromFence());
        Fence to = state.fences.at(command.toFence());
        if (from != null && to != null) {
            command.rooms()
                    .forEach(room -> state.rooms.changeSlot(
                            room, from.slots().getFirst(), to.slots().getFirst()));
            pass(from.version());
            pass(to.version());
        }
    }

    private Result resultOf(Command.Call call, Command form) {
        long atMs = call.atMs();
        try {
            return switch (call.write()) {
                case Write.CreateRoom w ->
                    roomIs(state.rooms.create(w, form instanceof Command.Place place ? place : null, atMs));
                case Write.EndRoom w -> roomIs(end(w, atMs, totalsFor(w, form)));
                case Write.StartRecording w -> roomIs(setRecording(w.room(), true, w.expectedRevision(), form, atMs));
                case Write.StopRecording w -> roomIs(setRecording(w.room(), false, w.expectedRevision(), form, atMs));
                case Write.AssignCells w -> roomIs(state.rooms.assign(w.room(), w.cells(), atMs));
                case Write.GrantFloor w ->
                    roomIs(revise(
                            state.revisions.stage, w.room(), w.expectedRevision(), form, () -> grant(w, form, atMs)));
                case Write.SetStage w -> roomIs(setStage(w, form, atMs));
                case Write.RevokeFloor w ->
                    roomIs(revise(
                            state.revisions.stage,
                            w.room(),
                            w.expectedRevision(),
                            form,
                            () -> state.rooms.setFloor(w.room(), "", w.expectedGrant(), false, atMs)));
                case Write.RemoveParticipant w
                when form instanceof Command.Expel expel ->
                    roomIs(state.rooms.expel(w.room(), w.participant(), atMs, expel));
                case Write.RemoveParticipant w ->
                    roomIs(state.rooms.removeParticipant(
                            w.room(),
                            w.participant(),
                            atMs,
                            form instanceof Command.Sealed sealed ? sealed.seal() : 0));
                case Write.SendMessage w -> state.messages.send(w, atMs);
                case Write.LowerHands w -> roomIs(state.signals.lower(w, atMs));
                case Write.PutNode w -> change(() -> state.cluster.putNode(w.node()));
                case Write.RemoveNode w ->
                    change(() -> state.cluster.removeNode(
                            w.name(),
                            form instanceof Command.Dismiss
                                    || (form instanceof Command.ChangeNodes nodes && nodes.outOfGroup())));
                case Write.PutCell w -> change(() -> state.cluster.putCell(w.name(), w.weight()));
                case Write.RemoveCell w ->
                    change(() -> {
                        state.cluster.removeCell(w.name(), atMs);
                        state.foundedCells.onRemoved(w.name());
                    });
                case Write.Drain w -> drain(w.target(), w.name(), atMs + w.withinMs(), w.expectedRevision(), form);
                case Write.CancelDrain w -> drain(w.target(), w.name(), 0, w.expectedRevision(), form);
                case Write.PutWebhook w ->
                    change(() -> state.webhooks.put(
                            w.name(), w.url(), call.nonce(), state.events.lastId(state.catalog.version())));
                case Write.FoundCluster _ -> new Result.Changed(state.catalog.version());
                case Write.RaiseLevel w -> change(() -> state.cluster.raise(new Level(w.cell(), w.level())));
                case Write.FenceBroker w -> change(() -> state.restoreBarrier.fence(w.name()));
                case Write.RetireTokenKey w -> change(() -> state.denials.retireTokenKey(w.thumbprint(), atMs));
                case Write.RemoveWebhook w -> change(() -> state.webhooks.remove(w.name()));
            };
        } catch (RefusedException e) {
            Answer.Failed<?> failed = e.toAnswer();
            return new Result.Refused(failed.problem(), failed.message());
        }
    }

    private Result roomIs(Room room) {
        return new Result.RoomIs(room, state.revisions.of(room));
    }

    private Room setRecording(String room, boolean records, long expectedRevision, Command form, long atMs) {
        int mostMixes =
                form instanceof Command.Revise call && call.hasTracks() ? call.mostStagesPerSlot() : Integer.MAX_VALUE;
        return revise(
                state.revisions.recording,
                room,
                expectedRevision,
                form,
                () -> state.rooms.setRecording(room, records, mostMixes, atMs));
    }

    /** Older logs hold calls that were not counted. */
    private static Room revise(
            RoomRevisions.Part part, String room, long expected, Command form, Supplier<Room> change) {
        return form instanceof Command.Revise ? part.revise(room, expected, change) : change.get();
    }

    private Result drain(Write.Target target, String name, long byMs, long expectedRevision, Command form) {
        Runnable drain = () -> state.cluster.drain(target, name, byMs);
        return change(
                form instanceof Command.Revise ? () -> state.cluster.reviseDrains(expectedRevision, drain) : drain);
    }

    private Room grant(Write.GrantFloor write, Command form, long atMs) {
        boolean announced = form instanceof Command.Announce || form instanceof Command.Revise;
        return write.cueMs() > 0
                ? state.rooms.cueFloor(write, atMs)
                : state.rooms.setFloor(write.room(), write.speaker(), write.expectedGrant(), announced, atMs);
    }

    private Room setStage(Write.SetStage write, Command form, long atMs) {
        return switch (form) {
            case Command.Revise revise ->
                state.revisions.stage.revise(
                        write.room(),
                        write.expectedRevision(),
                        () -> state.rooms.setStage(write, revise.mostStagesPerSlot(), true, revise.hasTracks(), atMs));
            case Command.Staged staged -> state.rooms.setStage(write, staged.mostPerSlot(), false, false, atMs);
            default -> state.rooms.setStage(write, Integer.MAX_VALUE, false, false, atMs);
        };
    }

    private Room end(Write.EndRoom write, long atMs, @Nullable RoomTotals totals) {
        return state.messages.onEnded(state.checkpoints.onEnded(state.speakers.onEnded(
                state.revisions.onEnded(state.signals.onEnded(state.rooms.end(write, atMs, totals))))));
    }

    /** Older logs have none. A room that was made after the leader looked has not been seen. */
    private @Nullable RoomTotals totalsFor(Write.EndRoom write, Command form) {
        if (!(form instanceof Command.Totalled totalled)) {
            return null;
        }
        Room room = state.catalog.room(write.room());
        return room != null && room.id() == totalled.room() ? totalled.totals() : RoomTotals.UNSEEN;
    }

    private Result change(Runnable rule) {
        rule.run();
        return new Result.Changed(state.catalog.version());
    }
}
