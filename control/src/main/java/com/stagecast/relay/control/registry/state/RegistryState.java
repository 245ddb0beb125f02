package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What every member of the registry holds alike: the catalog, and the records that only the registry needs. */
public final class RegistryState implements ReplicatedState {
    private static final byte[] NO_RESULT = {};

    private final NodeContext context;
    private final Mesh mesh;
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Observer observer;
    private final Fences fences = new Fences();
    private final List<FormerVoters> formerVoters = new ArrayList<>();
    private final RecentWrites recentWrites = new RecentWrites();
    private final EventLog events = new EventLog();
    private final Webhooks webhooks = new Webhooks();
    private final FoundedCells foundedCells = new FoundedCells();
    private final Placement placement;
    private final ConnectedSpeakers speakers;
    private final FiledBookmarks bookmarks;
    private final RoomRules rooms;
    private final SlotRules slots;
    private final ClusterRules cluster;
    private long lastWithdrawal;

    /** Hears of commands as this member applies them, whoever proposed them. */
    public interface Observer {
        Observer NONE = new Observer() {
            @Override
            public void onMark(long nonce) {}

            @Override
            public void onResult(long nonce, Result result) {}

            @Override
            public void onApplied() {}
        };

        void onMark(long nonce);

        void onResult(long nonce, Result result);

        /** Acknowledged commands may have been lost. */
        default void onRecovered() {}

        /** Anything may have changed. */
        void onApplied();
    }

    public RegistryState(NodeContext context, Mesh mesh, Observer observer) {
        this.context = context;
        this.mesh = mesh;
        this.catalog = mesh.catalog();
        this.feed = mesh.feed();
        this.observer = observer;
        placement = new Placement(catalog);
        speakers = new ConnectedSpeakers(catalog, events);
        bookmarks = new FiledBookmarks(catalog);
        rooms = new RoomRules(catalog, feed, fences, placement, events);
        slots = new SlotRules(catalog, feed, fences);
        cluster = new ClusterRules(catalog, feed, slots, rooms, formerVoters);
    }

    public Catalog catalog() {
        return catalog;
    }

    public Fences fences() {
        return fences;
    }

    public List<FormerVoters> formerVoters() {
        return Collections.unmodifiableList(formerVoters);
    }

    public Placement placement() {
        return placement;
    }

    public EventLog events() {
        return events;
    }

    public ConnectedSpeakers speakers() {
        return speakers;
    }

    public FiledBookmarks bookmarks() {
        return bookmarks;
    }

    public FoundedCells foundedCells() {
        return foundedCells;
    }

    public Webhooks webhooks() {
        return webhooks;
    }

    /** Whether a write under this request id would only get an earlier answer again. */
    public boolean hasAnswered(UUID requestId) {
        return recentWrites.has(requestId);
    }

    /** Whether a write under this request id has been answered, even if that answer is no longer kept. */
    public boolean wasUsed(UUID requestId) {
        return hasAnswered(requestId) || recentWrites.spent.has(requestId);
    }

    /** A request id that was first used after this time is known. */
    public long forgetsUpToMs() {
        return recentWrites.spent.forgetsUpToMs();
    }

    /** A catalog version that has every write so far that {@linkplain Write#withdraws withdraws} nodes. */
    public long lastWithdrawal() {
        return lastWithdrawal;
    }

    /** The command that gives a notice again, or null while that would be unsafe. */
    public Command.@Nullable Renew renewalOf(Fence notice) {
        Floor leaver = fences.leaverOf(notice);
        return leaver == null
                ? null
                : new Command.Renew(notice.version(), leaver, rooms.removedAtMs(notice.roomId(), leaver.speaker()));
    }

    /** Whether the room may have been given other cells after this version. */
    public boolean isAssignedSince(Room room, long version) {
        return rooms.isAssignedSince(room, version);
    }

    @Override
    public byte[] apply(byte[] logEntry) {
        Command.fromLogEntry(logEntry).forEach(this::apply);
        observer.onApplied();
        return NO_RESULT;
    }

    @Override
    public void onRecovered(long wallMs) {
        if (isBlank()) {
            events.markGap(wallMs * 1000); // where the first catalog is to begin
        }
        leap(wallMs, events::markGap, room -> rooms.freeAfterLoss(room, wallMs));
        observer.onRecovered();
    }

    @Override
    public boolean isBlank() {
        return catalog.version() == 0;
    }

    @Override
    public BooleanSupplier testForLoss() {
        long elsewhere = Math.max(mesh.highestVersion(Role.BROKER), mesh.highestVersion(Role.REGISTRY));
        return () -> catalog.version() < elsewhere;
    }

    /** A restore lets nobody back in, and gives no vote back to a bridge that has gone. Its barriers wait for voters that have come. */
    @Override
    public List<byte[]> salvage(Consumer<ReplicatedState> replaced) {
        Mesh apart = new Mesh(context, Role.REGISTRY); // never run, so nobody hears of its catalog
        Catalog former = apart.catalog();
        RegistryState before = new RegistryState(context, apart, Observer.NONE);
        replaced.accept(before);
        List<Command> commands = new ArrayList<>();
        before.rooms.strays.takeAll((room, removed) -> commands.add(new Command.CarryOver(room, removed)));
        for (RemovedParticipant removed : former.removedParticipants()) {
            Room room = former.room(removed.room());
            if (room != null) {
                commands.add(new Command.CarryOver(room.name(), removed));
            }
        }
        List<Node> bridges =
                context.seeds().stream().filter(node -> node.has(Role.BRIDGE)).toList();
        List<String> names = bridges.stream().map(Node::name).toList();
        commands.add(new Command.KeepVoters(names));
        for (Lane lane : Lane.values()) {
            before.cluster
                    .electoratesAmong(lane, names)
                    .forEach(voters -> commands.add(new Command.AwaitVoters(lane, voters)));
        }
        commands.add(new Command.NoteRemoved(before.cluster.removedCells()));
        commands.add(new Command.AwaitBridges(bridges));
        former.slots().stream()
                .filter(slot -> !slot.lastHolder().isEmpty())
                .forEach(slot -> commands.add(new Command.CompareHolder(slot.id(), slot.lastHolder())));
        for (Room room : former.rooms().values()) {
            if (!room.floor().speaker().isEmpty() || room.floor().pending()) {
                commands.add(new Command.FenceIfLost(room.id(), room.name(), List.of(room.slotA(), room.slotB())));
            }
        }
        before.fences.all().stream()
                .filter(fence -> fence.isOfRoom() && former.room(fence.roomId()) == null)
                .forEach(fence -> commands.add(new Command.FenceIfLost(fence.roomId(), fence.room(), fence.slots())));
        return List.of(Command.toLogEntry(commands));
    }

    @Override
    public void onRecoveredBySecondRelease(long wallMs) {
        leap(wallMs, events::forgetUpTo, room -> rooms.freeAfterLoss(room, wallMs));
    }

    @Override
    public void onRecoveredByFirstRelease(long wallMs) {
        leap(wallMs, events::forgetUpTo, room -> rooms.regrant(room, wallMs));
    }

    /** Moves past every version, grant and epoch that the lost part of the log can have handed out. */
    private void leap(long wallMs, LongConsumer tellReaders, Consumer<Room> newGrant) {
        if (catalog.version() == 0) {
            return;
        }
        foundedCells.forget();
        long version = Math.max(catalog.version() + (1 << 20), wallMs * 1000);
        feed.restore(version, catalog.entries());
        tellReaders.accept(version);
        for (Slot slot : List.copyOf(catalog.slots())) {
            slots.depose(slot.id(), slot.epoch());
        }
        List.copyOf(catalog.rooms().values()).forEach(newGrant);
        observer.onApplied();
    }

    @Override
    public Snapshot snapshot() {
        long version = catalog.version();
        List<Entry> entries = catalog.entries();
        List<FormerVoters> former = List.copyOf(formerVoters);
        return Snapshot.inTurn(List.of(
                Snapshot.of(out -> out.u8(Command.FORMAT).varint(version)),
                Snapshot.ofList(entries, Entry::write),
                Snapshot.ofList(former, FormerVoters::write),
                Snapshot.of(fences.snapshot()),
                recentWrites.snapshot(),
                events.snapshot(),
                Snapshot.of(webhooks.snapshot()),
                speakers.snapshot(),
                events.snapshotOfGaps(),
                Snapshot.of(webhooks.snapshotOfPages()),
                events.snapshotOfOrigin(),
                recentWrites.spent.snapshot(),
                bookmarks.snapshot(),
                fences.snapshotOfNotices(),
                Snapshot.ofList(rooms.strays.written(), Writer::bytes),
                foundedCells.snapshot(),
                Snapshot.ofList(cluster.removedCells(), Writer::text)));
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        Reader in = new Reader(stream.readAllBytes());
        try {
            Command.checkFormat(in);
            feed.restore(in.varint(), in.list(Entry::read));
            formerVoters.clear();
            formerVoters.addAll(in.list(FormerVoters::read));
            fences.restore(in);
            recentWrites.restore(in);
            events.restore(in);
            webhooks.restore(in);
            speakers.restore(in);
            events.restoreGaps(in);
            webhooks.restorePages(in);
            events.restoreOrigin(in);
            recentWrites.spent.restore(in);
            bookmarks.restore(in);
            fences.restoreNotices(in);
            rooms.strays.restore(in.remaining() > 0 ? in.list(Reader::bytes) : List.of());
            foundedCells.restore(in);
            cluster.restoreRemoved(in.remaining() > 0 ? in.list(Reader::text) : List.of());
        } catch (MalformedException e) {
            throw new IOException("cannot read the registry's snapshot: " + e.getMessage(), e);
        }
        placement.recount();
        rooms.onRestored();
        lastWithdrawal = catalog.version();
        observer.onApplied();
    }

    private void apply(Command command) {
        switch (command) {
            case Command.Mark(long nonce) -> observer.onMark(nonce);
            case Command.Call call -> answer(call, call);
            case Command.Refuse(Command.Call call, Problem problem, String message) ->
                observer.onResult(call.nonce(), recentWrites.once(call, () -> new Result.Refused(problem, message)));
            case Command.Announce(Command.Call call) -> answer(call, command);
            case Command.Sealed sealed -> answer(sealed.call(), command);
            case Command.Dismiss(Command.Call call) -> answer(call, command);
            case Command.Schedule(long fence, long afterNs) -> rooms.schedule(fence, afterNs);
            case Command.Renew(long fence, Floor leaver, long removedAtMs) -> rooms.renew(fence, leaver, removedAtMs);
            case Command.File(Lane lane, FiledBookmark bookmark) -> bookmarks.file(lane, bookmark);
            case Command.Found(long origin) -> {
                if (catalog.version() == 0) {
                    if (events.lastGap() == 0) {
                        foundedCells.onNewCluster();
                    }
                    events.startAfter(events.lastGap() > 0 ? events.lastGap() : origin);
                }
            }
            case Command.Founded(String cell) -> {
                if (catalog.cell(cell) != null) {
                    foundedCells.onFounded(cell);
                }
            }
            case Command.NoteHistory(String cell, Cell.History history) -> cluster.noteHistory(cell, history);
            case Command.Seed(List<Entry> entries) -> {
                if (catalog.version() == 0) {
                    // As a whole, so that no node sees half a cluster.
                    feed.restore(Math.max(FirstCatalog.VERSION, events.lastGap()), entries);
                }
            }
            case Command.Attend(ConnectedSpeakers.Speaker speaker, boolean connected, long atMs) ->
                speakers.attend(speaker, connected, atMs);
            case Command.Pass(long version) -> pass(version);
            case Command.Depose(int slot, long epoch) -> slots.depose(slot, epoch);
            case Command.Fill(int slot, long epoch, String broker) -> slots.fill(slot, epoch, broker);
            case Command.Enlist(String bridge) -> cluster.enlist(bridge);
            case Command.Appoint(String cell, Lane lane, List<String> seconds) -> cluster.appoint(cell, lane, seconds);
            case Command.Retire(Lane lane, long version) ->
                formerVoters.removeIf(former -> former.until() == version && former.lane() == lane);
            case Command.Reinstate(RemovedParticipant removed) -> rooms.reinstate(removed);
            case Command.CarryOver(String room, RemovedParticipant removed) -> rooms.carryOver(room, removed);
            case Command.KeepVoters(List<String> bridges) -> cluster.keepVoters(Set.copyOf(bridges));
            case Command.AwaitVoters(Lane lane, List<String> voters) -> cluster.awaitVoters(lane, voters);
            case Command.AwaitBridges(List<Node> bridges) -> cluster.awaitBridges(bridges);
            case Command.NoteRemoved(List<String> cells) -> cluster.noteRemoved(cells);
            case Command.CompareHolder(int slot, String broker) -> slots.compareHolder(slot, broker);
            case Command.FenceIfLost(long id, String room, List<Integer> on) -> rooms.fenceIfLost(id, room, on);
            case Command.Delivered(String webhook, long event) -> webhooks.delivered(webhook, event, 1);
            case Command.TurnPage(String webhook, long event, int nextEvents) ->
                webhooks.delivered(webhook, event, nextEvents);
        }
    }

    private void answer(Command.Call call, Command form) {
        observer.onResult(call.nonce(), recentWrites.once(call, () -> resultOf(call, form)));
        if (call.write().withdraws()) {
            lastWithdrawal = catalog.version();
        }
    }

    private void pass(long version) {
        Fence fence = fences.at(version);
        if (fence == null) {
            return;
        }
        fences.pass(fence);
        if (fence.isOfRoom()) {
            rooms.pass(fence);
        } else {
            slots.pass(fence);
        }
    }

    private Result resultOf(Command.Call call, Command form) {
        long atMs = call.atMs();
        try {
            return switch (call.write()) {
                case Write.CreateRoom w -> new Result.RoomIs(rooms.create(w, atMs));
                case Write.EndRoom w -> new Result.RoomIs(bookmarks.onEnded(speakers.onEnded(rooms.end(w, atMs))));
                case Write.AssignCells w -> new Result.RoomIs(rooms.assign(w.room(), w.cells(), atMs));
                case Write.GrantFloor w ->
                    new Result.RoomIs(rooms.setFloor(
                            w.room(), w.speaker(), w.expectedGrant(), form instanceof Command.Announce, atMs));
                case Write.RevokeFloor w ->
                    new Result.RoomIs(rooms.setFloor(w.room(), "", w.expectedGrant(), false, atMs));
                case Write.RemoveParticipant w ->
                    new Result.RoomIs(rooms.removeParticipant(
                            w.room(),
                            w.participant(),
                            atMs,
                            form instanceof Command.Sealed sealed ? sealed.seal() : 0));
                case Write.PutNode w -> change(() -> cluster.putNode(w.node()));
                case Write.RemoveNode w -> change(() -> cluster.removeNode(w.name(), form instanceof Command.Dismiss));
                case Write.PutCell w -> change(() -> cluster.putCell(w.name(), w.weight()));
                case Write.RemoveCell w ->
                    change(() -> {
                        cluster.removeCell(w.name(), atMs);
                        foundedCells.onRemoved(w.name());
                    });
                case Write.Drain w -> change(() -> cluster.drain(w.target(), w.name(), atMs + w.withinMs()));
                case Write.CancelDrain w -> change(() -> cluster.drain(w.target(), w.name(), 0));
                case Write.PutWebhook w ->
                    change(() -> webhooks.put(w.name(), w.url(), call.nonce(), events.lastId(catalog.version())));
                case Write.RemoveWebhook w -> change(() -> webhooks.remove(w.name()));
            };
        } catch (RefusedException e) {
            Answer.Failed<?> failed = e.toAnswer();
            return new Result.Refused(failed.problem(), failed.message());
        }
    }

    private Result change(Runnable rule) {
        rule.run();
        return new Result.Changed(catalog.version());
    }
}
