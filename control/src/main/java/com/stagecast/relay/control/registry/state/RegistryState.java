package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every member of the registry holds alike: the catalog, and the records that only the registry needs. {@link CommandRules}
 * changes it, {@link SnapshotFormat} stores it, and {@link RestoreRules} takes it through a restore.
 */
public final class RegistryState implements ReplicatedState {
    private static final byte[] NO_RESULT = {};

    private final NodeContext context;
    private final Mesh mesh;
    final Catalog catalog;
    final CatalogFeed feed;
    private final Observer observer;
    final Fences fences = new Fences();
    final List<FormerVoters> formerVoters = new ArrayList<>();
    final RecentWrites recentWrites = new RecentWrites();
    final EventLog events = new EventLog();
    final RestoreBarrier restoreBarrier = new RestoreBarrier();
    final Webhooks webhooks = new Webhooks();
    final FoundedCells foundedCells = new FoundedCells();
    private final Placement placement;
    final ConnectedSpeakers speakers;
    final Checkpoints checkpoints;
    final BackendMessages messages;
    final DenialRules denials;
    final RecordingRules recordings;
    final RoomRules rooms;
    final RoomRevisions revisions;
    final SignalRules signals;
    final SlotRules slots;
    final ClusterRules cluster;
    final RestoreRules restores;
    private final CommandRules commands;
    long lastWithdrawal;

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
        checkpoints = new Checkpoints(catalog);
        messages = new BackendMessages(catalog);
        recordings = new RecordingRules(catalog, feed, events);
        rooms = new RoomRules(catalog, feed, fences, placement, events, restoreBarrier, recordings);
        revisions = new RoomRevisions(catalog, feed);
        signals = new SignalRules(catalog, feed, events);
        slots = new SlotRules(catalog, feed, fences);
        cluster = new ClusterRules(catalog, feed, slots, rooms, formerVoters);
        restores = new RestoreRules(this);
        denials = new DenialRules(catalog, feed);
        commands = new CommandRules(this, observer);
    }

    public Catalog catalog() {
        return catalog;
    }

    public boolean mayMove(Room room) {
        return rooms.mayMove(room);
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

    public Checkpoints checkpoints() {
        return checkpoints;
    }

    public BackendMessages messages() {
        return messages;
    }

    public FoundedCells foundedCells() {
        return foundedCells;
    }

    public RestoreBarrier restoreBarrier() {
        return restoreBarrier;
    }

    public DenialRules denials() {
        return denials;
    }

    public RecordingRules recordings() {
        return recordings;
    }

    public SignalRules signals() {
        return signals;
    }

    public Webhooks webhooks() {
        return webhooks;
    }

    public RoomInfo infoOf(Room room) {
        return RoomInfo.of(room, revisions.of(room));
    }

    /** Whether a write under this request id would only get an earlier answer again. */
    public boolean hasAnswered(UUID requestId) {
        return recentWrites.has(requestId);
    }

    /** Whether a write under this request id has been answered, even if that answer is no longer kept. */
    public boolean wasUsed(UUID requestId) {
        return hasAnswered(requestId) || recentWrites.spent.has(requestId);
    }

    public SpentKeys spentKeys() {
        return recentWrites.spent;
    }

    public long drainRevision() {
        return cluster.drainRevision;
    }

    /** A node that has this version of the catalog lacks nothing. Later ones have only raised rooms' revisions. */
    public long lastChange() {
        return revisions.lastChange();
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
        for (Command command : Command.fromLogEntry(logEntry)) {
            commands.apply(command);
            levels().requireReadable(level());
        }
        observer.onApplied();
        return NO_RESULT;
    }

    @Override
    public void onRecovered(long wallMs) {
        restores.onRecovered(wallMs);
        observer.onApplied();
        observer.onRecovered();
    }

    @Override
    public int level() {
        return catalog.level(Level.CLUSTER);
    }

    @Override
    public Levels levels() {
        return context.levels();
    }

    @Override
    public boolean isBlank() {
        return catalog.version() == 0;
    }

    @Override
    public Supplier<Testimony> testForLoss() {
        boolean hearsBroker = mesh.links(Role.BROKER).stream().anyMatch(link -> link.vouchesFor(Long.MAX_VALUE));
        long elsewhere = Math.max(mesh.highestVersion(Role.BROKER), mesh.highestVersion(Role.REGISTRY));
        return () -> catalog.version() < elsewhere ? Testimony.LACKING : hearsBroker ? Testimony.WHOLE : Testimony.NONE;
    }

    @Override
    public List<byte[]> salvage(Consumer<ReplicatedState> replaced, List<String> fenced) {
        return List.of(Command.toLogEntry(RestoreRules.salvage(context, replaced, fenced)));
    }

    @Override
    public void onRecoveredByRelease(int release, long wallMs) {
        OldLog.onRecovered(this, release, wallMs);
        observer.onApplied();
    }

    @Override
    public Snapshot snapshot() {
        return SnapshotFormat.take(this);
    }

    /** A blank catalog holds this node's own cluster file. */
    @Override
    public Snapshot summary() {
        return isBlank() ? _ -> {} : SnapshotFormat.summarise(this);
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        SnapshotFormat.restore(this, stream);
        placement.recount();
        rooms.onRestored();
        lastWithdrawal = catalog.version();
        observer.onApplied();
    }
}
