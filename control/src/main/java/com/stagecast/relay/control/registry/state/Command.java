package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.reactions.ReactionMessage;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One step of the registry's log. A command may be applied late or twice, so each names the state that it is meant
 * for, and does nothing to any other.
 *
 * <p>Members replay old entries, so a tag that a release has logged keeps its encoding and its effect for good. Tags that are no
 * longer written are read by {@link OldLog}.
 */
public sealed interface Command {
    /** The format of log entries. */
    int FORMAT = 1;

    /** A command that the member which chose its nonce is waiting to see applied. */
    sealed interface Awaited extends Command {
        long nonce();
    }

    /** Changes nothing. Whoever sees it applied has seen everything that was committed before it was proposed. */
    record Mark(long nonce) implements Awaited {}

    record Call(long nonce, UUID requestId, long atMs, Write<?> write) implements Awaited {}

    /** A call whose grant lets the holder talk on under notice. A plain one, as older logs hold, cuts them at once. */
    record Announce(Call call) implements Command {}

    /** The brokers have promised that the voice which this notice ends is silent within the given time. */
    record Schedule(long fence, long afterNs) implements Command {}

    /**
     * Gives a notice that is not scheduled again, to the holder of this floor.
     *
     * @param removedAtMs of a removal that the holder had come back from, or 0
     */
    record Renew(long fence, Floor leaver, long removedAtMs) implements Command {}

    /** Only the logs of records 2 hold it. */
    record File(Lane lane, OldBookmarks.Row bookmark) implements Command {}

    /** A broker says how far a speaker's sequences have come. */
    record FileCheckpoint(SpeakerCheckpoint sent) implements Command {}

    /** A call that was refused before the log. It is logged all the same, so that no other copy of it is applied. */
    record Refuse(Call call, Problem problem, String message) implements Awaited {
        @Override
        public long nonce() {
            return call.nonce();
        }
    }

    /** The first catalog. */
    record Seed(List<Entry> entries) implements Command {}

    /** Goes before a {@link Seed}, and starts the ids of events where no other cluster has them. */
    record Found(long origin) implements Command {
        /** A tenth of the rate at which restores leap, so they pass these ids however fast the founder's clock was. */
        private static final long IDS_PER_MS = 100;

        public static Found at(long wallMs) {
            return new Found(wallMs * IDS_PER_MS);
        }
    }

    /** This cell's directory has been seen at work. */
    record Founded(String cell) implements Command {}

    record NoteHistory(String cell, Cell.History history) implements Command {}

    /** The barrier of the fence at this version has passed. */
    record Pass(long fence) implements Command {}

    record Depose(int slot, long epoch) implements Command {}

    record Fill(int slot, long epoch, String broker) implements Command {}

    /** Names the broker that gets a slot as its barrier passes, so that speakers and bridges can connect to it beforehand. */
    record Nominate(int slot, long epoch, String broker) implements Command {}

    /** A call that creates a room, on the slots that the leader has chosen. */
    record Place(Call call, int slotA, int slotB) implements Command {}

    /** In older logs: the barriers of two slots of one lane have passed, and these rooms go from the first slot to the second. */
    record Regroup(long fromFence, long toFence, List<Long> rooms) implements Command {}

    /** Starts to move one room between two slots of a lane. */
    record Move(long room, int from, int to) implements Command {}

    /** Adds the slot with this id, for main rooms alone, and gives it to a broker. */
    record AddMainSlot(int slot, String broker) implements Command {}

    /** A room has grown large. It becomes a main room, unless there are this many already. */
    record Promote(long room, int mostMainRooms) implements Command {}

    /** Somebody in this room needs a mix, and its brokers have no place for one, or their mixers do not run. It only makes an event. */
    record RefuseMix(long room, boolean isAtLimit, long atMs) implements Command {}

    /** A call about a floor, a stage, a recording or a drain, which takes a revision. A grant is announced, and the limit is that of {@link Staged}. Older logs knew no tracks: see {@link RoomRules#setStage}. */
    record Revise(Call call, int mostStagesPerSlot, boolean hasTracks) implements Command {}

    /** In older logs, a call that sets a stage. A new one is refused if a slot of its room has this many already. */
    record Staged(Call call, int mostPerSlot) implements Command {}
    /** A call that ends a room, with the totals that the leader has for the room of this id. */
    record Totalled(Call call, long room, RoomTotals totals) implements Command {}

    /** Ends a room that has been empty for too long, unless a speaker has come, or it has had an event after the last that the leader saw. */
    record EndEmpty(long room, long atMs, RoomTotals totals, long lastEvent) implements Command {}

    /** The first of these gives later recordings their {@link Recording#salt()}. */
    record SaltRecordings(long salt) implements Command {}

    /** Puts a finished recording back in the catalog, so that what was said in it between two restores gets a file. */
    record ReopenRecording(Recording recording) implements Command {}

    /** Has one more recorder take a recording. */
    record AddRecorder(long recording, String recorder) implements Command {}

    /** A recorder's whole copy is in the store. */
    record HandIn(String recorder, Recording recording) implements Command {}

    /** Has a recorder make the file that follows this edition. */
    record NameAssembler(long recording, long lastEdition, String recorder) implements Command {}

    record FileRecording(RecorderMessage.Assembled made, long atMs) implements Command {}

    record RefileRecording(RecorderMessage.EndedBefore found, long atMs) implements Command {}

    /** Makes a bridge its cell's voter in its lane. */
    record Enlist(String bridge) implements Command {}

    /** Names the voice servers that vote beside a cell's bridge. */
    record Appoint(String cell, Lane lane, List<String> seconds) implements Command {}

    /** No broker can get a lease any more from the voters that were replaced at this version. */
    record Retire(Lane lane, long version) implements Command {}

    /** A webhook's receiver has taken the events up to this one, and its next post holds so many. */
    record TurnPage(String webhook, long event, int nextEvents) implements Command {}

    /** The receiver at this URL has answered that it is gone. */
    record DisableWebhook(String webhook, String url) implements Command {}

    /** A speaker has connected, or is lost. */
    record Attend(ConnectedSpeakers.Speaker speaker, boolean connected, long atMs) implements Command {}

    /** This source of a speaker has taken over from one that failed. With 0, no backup is on air any more. */
    record TakeOver(ConnectedSpeakers.Speaker speaker, long source, long atMs) implements Command {}

    /** What the leader proposes for a caller's command. */
    static Command forLog(Command command) {
        return command instanceof Call call && call.write() instanceof Write.GrantFloor ? new Announce(call) : command;
    }

    /** A running node still knew this removal, which a restore or a recovery had lost. */
    record Reinstate(RemovedParticipant removed) implements Command {}

    /** The records that a restore replaced had this removal, in the room of this name. */
    record CarryOver(String room, RemovedParticipant removed) implements Command {}

    /** Raises the {@link RestoreBarrier}, for these brokers and those of the catalog, less the fenced ones. */
    record AwaitBrokers(List<String> brokers, List<String> fenced) implements Command {}

    /** A broker has this version of the restored catalog on its disk. */
    record BrokerSynced(String broker, long version) implements Command {}

    /** Nothing from before the restore at this version can be played any more. */
    record PassRestore(long version) implements Command {}

    /** A level that the records which a restore replaced had, or the lowest of the build that restores. */
    record KeepLevel(Level level) implements Command {}

    /** Another {@link SpentKeys#TICK_NS} has passed. */
    record AgeKeys(long tick) implements Command {}

    /** A command that only an earlier release wrote, as {@link OldLog} reads it. */
    record Obsolete(Consumer<RegistryState> effect) implements Command {}

    /** A call that removes a participant, with {@link RemovedParticipant#seal()}. Members' keys may differ, so the leader makes it. Older logs took a cued voice off the stage with no event. */
    record Expel(Call call, long seal, boolean announcesStage, boolean hasTracks) implements Command {}

    /** The same in older logs, where it took no heed of a hand-off that was under way. */
    record Sealed(Call call, long seal) implements Command {}

    /** In older logs, a call that removes a node which the registry's own group no longer lists, however few members that leaves. */
    record Dismiss(Call call) implements Command {}

    /** A call that adds or removes nodes, and keeps the deny-list in step. Older logs hold plain ones. */
    record ChangeNodes(Call call, boolean outOfGroup) implements Command {}

    /** Takes a joined server that has gone out of the catalog. That ends its identity, so it needs no denial. */
    record Forget(String server) implements Command {}

    /** Replaces a capped room's quotas, if they still have the version that these state. */
    record SetQuotas(String room, Quotas quotas) implements Command {}

    /** Raises what voice servers have counted of one room's reactions. */
    record SaveReactions(long atMs, List<ReactionMessage.Row> rows) implements Command {}

    /** Puts a record on the deny-list, unless it has a later one. */
    record Deny(Denial denial) implements Command {}

    static byte[] toLogEntry(List<Command> commands) {
        return new Writer().u8(FORMAT).list(commands, Command::write).toBytes();
    }

    static List<Command> fromLogEntry(byte[] entry) {
        Reader in = new Reader(entry);
        int format = in.u8();
        if (format != FORMAT) {
            throw new MalformedException("the registry's data has format " + format + "; this build reads " + FORMAT);
        }
        return in.list(Command::read);
    }

    static void write(Writer out, Command command) {
        switch (command) {
            case Mark(long nonce) -> out.u8(1).u64(nonce);
            case Call(long nonce, UUID id, long atMs, Write<?> write) -> {
                out.u8(2).u64(nonce).u64(id.getMostSignificantBits()).u64(id.getLeastSignificantBits());
                WriteFormat.write(out.varint(atMs), write);
            }
            case Refuse(Call call, Problem problem, String message) -> {
                write(problem == Problem.LIMIT_REACHED ? out.u8(30) : out.u8(31).choice(problem), call);
                out.text(message);
            }
            case Announce(Call call) -> write(out.u8(20), call);
            case Schedule(long fence, long afterNs) -> out.u8(21).varint(fence).varint(afterNs);
            case Renew(long fence, Floor leaver, long removedAtMs) ->
                out.u8(72)
                        .varint(fence)
                        .varint(leaver.grant())
                        .text(leaver.speaker())
                        .varint(removedAtMs);
            case FileCheckpoint(SpeakerCheckpoint sent) -> SpeakerCheckpoint.write(out.u8(110), sent);
            case File(Lane lane, OldBookmarks.Row bookmark) ->
                OldBookmarks.Row.write(out.u8(73).choice(lane), bookmark);
            case Found(long origin) -> out.u8(83).varint(origin);
            case Founded(String cell) -> out.u8(81).text(cell);
            case NoteHistory(String cell, Cell.History history) ->
                out.u8(82).text(cell).varint(history.start()).text(history.member());
            case Seed(List<Entry> entries) -> out.u8(3).list(entries, Entry::write);
            case Attend(ConnectedSpeakers.Speaker speaker, boolean connected, long atMs) ->
                speaker.write(out.u8(50)).bool(connected).varint(atMs);
            case TakeOver(ConnectedSpeakers.Speaker speaker, long source, long atMs) ->
                speaker.write(out.u8(161)).u64(source).varint(atMs);
            case Pass(long fence) -> out.u8(4).varint(fence);
            case Depose(int slot, long epoch) -> out.u8(5).varint(slot).varint(epoch);
            case Fill(int slot, long epoch, String broker) ->
                out.u8(6).varint(slot).varint(epoch).text(broker);
            case Nominate(int slot, long epoch, String broker) ->
                out.u8(120).varint(slot).varint(epoch).text(broker);
            case Place(Call call, int slotA, int slotB) -> {
                write(out.u8(121), call);
                out.varint(slotA).varint(slotB);
            }
            case Regroup(long fromFence, long toFence, List<Long> rooms) ->
                out.u8(122).varint(fromFence).varint(toFence).list(rooms, Writer::varint);
            case Move(long room, int from, int to) ->
                out.u8(125).varint(room).varint(from).varint(to);
            case AddMainSlot(int slot, String broker) ->
                out.u8(123).varint(slot).text(broker);
            case RefuseMix(long room, boolean isAtLimit, long atMs) ->
                out.u8(166).varint(room).bool(isAtLimit).varint(atMs);
            case Promote(long room, int most) -> out.u8(124).varint(room).varint(most);
            case Revise(Call call, int most, boolean hasTracks) -> {
                write(out.u8(hasTracks ? 164 : 180), call);
                out.varint(most);
            }
            case Staged(Call call, int most) -> {
                write(out.u8(160), call);
                out.varint(most);
            }
            case Totalled(Call call, long room, RoomTotals totals) -> {
                write(out.u8(154), call);
                totals.write(out.varint(room));
            }
            case EndEmpty(long room, long atMs, RoomTotals totals, long lastEvent) -> {
                totals.write(out.u8(182).varint(room).varint(atMs));
                out.varint(lastEvent);
            }
            case SaveReactions(long atMs, List<ReactionMessage.Row> rows) ->
                out.u8(63).varint(atMs).list(rows, (to, row) -> row.writeFields(to));
            case SaltRecordings(long salt) -> out.u8(200).varint(salt);
            case ReopenRecording(Recording recording) -> recording.write(out.u8(201));
            case AddRecorder(long recording, String recorder) ->
                out.u8(150).varint(recording).text(recorder);
            case HandIn(String recorder, Recording recording) ->
                recording.write(out.u8(151).text(recorder));
            case NameAssembler(long recording, long lastEdition, String recorder) ->
                out.u8(152).varint(recording).varint(lastEdition).text(recorder);
            case FileRecording(RecorderMessage.Assembled made, long atMs) ->
                made.writeFields(out.u8(153)).varint(atMs);
            case RefileRecording(RecorderMessage.EndedBefore found, long atMs) ->
                found.writeFields(out.u8(156)).varint(atMs);
            case Enlist(String bridge) -> out.u8(7).text(bridge);
            case Appoint(String cell, Lane lane, List<String> seconds) ->
                out.u8(70).text(cell).choice(lane).list(seconds, Writer::text);
            case Retire(Lane lane, long version) -> out.u8(8).choice(lane).varint(version);
            case Reinstate(RemovedParticipant removed) -> Entry.write(out.u8(40), removed);
            case CarryOver(String room, RemovedParticipant removed) ->
                Entry.write(out.u8(41).text(room), removed);
            case DisableWebhook(String webhook, String url) ->
                out.u8(61).text(webhook).text(url);
            case TurnPage(String webhook, long event, int nextEvents) ->
                out.u8(60).text(webhook).varint(event).varint(nextEvents);
            case AwaitBrokers(List<String> brokers, List<String> fenced) ->
                out.u8(90).list(brokers, Writer::text).list(fenced, Writer::text);
            case BrokerSynced(String broker, long version) ->
                out.u8(91).text(broker).varint(version);
            case PassRestore(long version) -> out.u8(92).varint(version);
            case KeepLevel(Level level) -> Entry.write(out.u8(94), level);
            case AgeKeys(long tick) -> out.u8(93).varint(tick);
            case Obsolete _ -> throw new IllegalArgumentException("an obsolete command is only read");
            case Expel(Call call, long seal, boolean announcesStage, boolean hasTracks) -> {
                write(out.u8(hasTracks ? 165 : announcesStage ? 183 : 181), call);
                out.u64(seal);
            }
            case Sealed(Call call, long seal) -> {
                write(out.u8(44), call);
                out.u64(seal);
            }
            case ChangeNodes(Call call, boolean outOfGroup) -> {
                write(out.u8(100), call);
                out.bool(outOfGroup);
            }
            case SetQuotas(String room, Quotas quotas) ->
                quotas.write(out.u8(240).text(room));
            case Forget(String server) -> out.u8(170).text(server);
            case Deny(Denial denial) -> Denial.write(out.u8(101), denial);
            case Dismiss(Call call) -> write(out.u8(42), call);
        }
    }

    static Command read(Reader in) {
        int tag = in.u8();
        return switch (tag) {
            case 1 -> new Mark(in.u64());
            case 2 -> readCall(in);
            case 3 -> new Seed(in.list(Entry::read));
            case 83 -> new Found(in.varint());
            case 81 -> new Founded(in.text());
            case 82 -> new NoteHistory(in.text(), new Cell.History(in.varint(), in.text()));
            case 4 -> new Pass(in.varint());
            case 5 -> new Depose(in.count(), in.varint());
            case 6 -> new Fill(in.count(), in.varint(), in.text());
            case 7 -> new Enlist(in.text());
            case 8 -> new Retire(in.choice(Lane.values()), in.varint());
            case 20 -> new Announce(readInnerCall(in));
            case 21 -> new Schedule(in.varint(), in.varint());
            case 30 -> new Refuse(readInnerCall(in), Problem.LIMIT_REACHED, in.text());
            case 31 -> {
                Problem problem = in.choice(Problem.values());
                yield new Refuse(readInnerCall(in), problem, in.text());
            }
            case 40 -> new Reinstate(WriteFormat.entry(in, RemovedParticipant.class));
            case 41 -> new CarryOver(in.text(), WriteFormat.entry(in, RemovedParticipant.class));
            case 42 -> new Dismiss(readInnerCall(in));
            case 165, 181, 183 -> new Expel(readInnerCall(in), in.u64(), tag != 181, tag == 165);
            case 44 -> new Sealed(readInnerCall(in), in.u64());
            case 50 -> new Attend(ConnectedSpeakers.Speaker.read(in), in.bool(), in.varint());
            case 161 -> new TakeOver(ConnectedSpeakers.Speaker.read(in), in.u64(), in.varint());
            case 60 -> new TurnPage(in.text(), in.varint(), in.count());
            case 61 -> new DisableWebhook(in.text(), in.text());
            case 70 -> new Appoint(in.text(), in.choice(Lane.values()), in.list(Reader::text));
            case 72 -> new Renew(in.varint(), new Floor(in.varint(), in.text(), false), in.varint());
            case 110 -> new FileCheckpoint(SpeakerCheckpoint.read(in));
            case 73 -> new File(in.choice(Lane.values()), OldBookmarks.Row.read(in));
            case 90 -> new AwaitBrokers(in.list(Reader::text), in.list(Reader::text));
            case 91 -> new BrokerSynced(in.text(), in.varint());
            case 93 -> new AgeKeys(in.varint());
            case 94 -> new KeepLevel(WriteFormat.entry(in, Level.class));
            case 92 -> new PassRestore(in.varint());
            case 120 -> new Nominate(in.count(), in.varint(), in.text());
            case 154 -> new Totalled(readInnerCall(in), in.varint(), RoomTotals.read(in));
            case 155, 182 ->
                new EndEmpty(in.varint(), in.varint(), RoomTotals.read(in), tag == 182 ? in.varint() : Long.MAX_VALUE);
            case 150 -> new AddRecorder(in.varint(), in.text());
            case 63 -> new SaveReactions(in.varint(), in.list(ReactionMessage.Row::readFields));
            case 201 -> new ReopenRecording(Recording.read(in));
            case 200 -> new SaltRecordings(in.varint());
            case 151 -> new HandIn(in.text(), Recording.read(in));
            case 152 -> new NameAssembler(in.varint(), in.varint(), in.text());
            case 153 -> new FileRecording(RecorderMessage.Assembled.readFields(in), in.varint());
            case 156 -> new RefileRecording(RecorderMessage.EndedBefore.readFields(in), in.varint());
            case 121 -> new Place(readInnerCall(in), in.count(), in.count());
            case 122 -> new Regroup(in.varint(), in.varint(), in.list(Reader::varint));
            case 125 -> new Move(in.varint(), in.count(), in.count());
            case 123 -> new AddMainSlot(in.count(), in.text());
            case 164, 180 -> new Revise(readInnerCall(in), in.count(), tag == 164);
            case 160 -> new Staged(readInnerCall(in), in.count());
            case 166 -> new RefuseMix(in.varint(), in.bool(), in.varint());
            case 124 -> new Promote(in.varint(), in.count());
            case 100 -> new ChangeNodes(readInnerCall(in), in.bool());
            case 240 -> new SetQuotas(in.text(), Quotas.read(in));
            case 170 -> new Forget(in.text());
            case 101 -> new Deny(Denial.read(in));
            default -> OldLog.read(tag, in);
        };
    }

    private static Call readInnerCall(Reader in) {
        if (in.u8() != 2) {
            throw new MalformedException("only a call can be inside a command");
        }
        return readCall(in);
    }

    private static Call readCall(Reader in) {
        return new Call(in.u64(), new UUID(in.u64(), in.u64()), in.varint(), WriteFormat.read(in));
    }
}
