package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.catalog.StrayRemovals;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState.Snapshot;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.log.TaggedSnapshot;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The registry's snapshot: one byte that names its level, and then the rows of these tables. To store more, add a table {@linkplain TaggedSnapshot#since for a new level}. */
final class SnapshotFormat {

    static final int CATALOG_VERSION = 1;
    static final int CATALOG = 2;
    static final int FORMER_VOTERS = 3;
    static final int FENCES = 4;
    static final int NOTICE_LEAVERS = 5;
    static final int NOTICE_WAITS = 6;
    static final int RECENT_WRITES = 7;
    static final int SPENT_KEYS = 8;
    static final int LAST_FORGOTTEN_EVENT = 9;
    static final int EVENTS = 10;
    static final int EVENT_GAPS = 11;
    static final int EVENT_ORIGIN = 12;
    static final int WEBHOOKS = 13;
    static final int SPEAKERS = 14;
    static final int BACKUPS_ON_AIR = 160;
    static final int BOOKMARKS_A = 15;
    static final int BOOKMARKS_B = 16;
    static final int CHECKPOINTS = 40;
    static final int RECORDING_FILES = 150;
    static final int LOST_VERSIONS = 151;
    static final int RECORDING_SALT = 200;
    static final int STRAY_REMOVALS = 17;

    static final int FOUNDED_CELLS = 19;
    static final int LEAVING_NODES = 30;
    static final int REMOVED_CELLS = 20;
    static final int RESTORE_VERSION = 21;
    static final int AWAITED_BROKERS = 22;
    static final int SPENT_KEYS_TICK = 23;
    static final int STAGE_REVISIONS = 180;
    static final int RECORDING_REVISIONS = 181;
    static final int DRAIN_REVISION = 182;
    static final int MESSAGES = 210;
    static final int REACTIONS = 60;

    private SnapshotFormat() {}

    private static TaggedSnapshot tablesOf(RegistryState state, int level) {
        AtomicLong version = new AtomicLong();
        StrayRemovals strays = state.rooms.strays;
        return new TaggedSnapshot()
                .with(CATALOG_VERSION, Table.ofNumber(state.catalog::version, version::set))
                .with(
                        CATALOG,
                        new Table<byte[]>(
                                () -> written(state.catalog.entries()),
                                Writer::raw,
                                in -> in.raw(in.remaining()),
                                rows -> state.feed.restore(
                                        version.get(),
                                        Records.of(
                                                rows.stream().map(Reader::new).map(Entry::read)))))
                .with(FORMER_VOTERS, Table.of(state.formerVoters, FormerVoters::write, FormerVoters::read))
                .with(FENCES, state.fences.table())
                .with(NOTICE_LEAVERS, state.fences.leaversTable())
                .with(NOTICE_WAITS, state.fences.waitsTable())
                .withRestoredLast(RECENT_WRITES, state.recentWrites.table(state.recordings.lost))
                .with(SPENT_KEYS_TICK, state.recentWrites.spent.tickTable())
                .with(SPENT_KEYS, state.recentWrites.spent.table())
                .with(LAST_FORGOTTEN_EVENT, state.events.forgottenTable())
                .with(EVENTS, state.events.table())
                .with(EVENT_GAPS, state.events.gapsTable())
                .with(EVENT_ORIGIN, state.events.originTable())
                .with(WEBHOOKS, state.webhooks.table())
                .with(SPEAKERS, state.speakers.table())
                .with(BACKUPS_ON_AIR, state.speakers.backupsTable())
                .with(BOOKMARKS_A, state.checkpoints.old.table(Lane.A))
                .with(BOOKMARKS_B, state.checkpoints.old.table(Lane.B))
                .with(CHECKPOINTS, state.checkpoints.table())
                .with(STRAY_REMOVALS, new Table<byte[]>(strays::written, Writer::bytes, Reader::bytes, strays::restore))
                .with(RECORDING_FILES, state.recordings.table())
                .with(RECORDING_SALT, state.recordings.saltTable())
                .with(LOST_VERSIONS, state.recordings.lost.table())
                .with(LEAVING_NODES, state.denials.table())
                .with(FOUNDED_CELLS, state.foundedCells.table())
                .with(REMOVED_CELLS, Table.of(state.cluster.removedCells, Writer::text, Reader::text))
                .with(STAGE_REVISIONS, state.revisions.stage.table())
                .with(RECORDING_REVISIONS, state.revisions.recording.table())
                .with(DRAIN_REVISION, state.cluster.drainRevisionTable())
                .since(Levels.MESSAGES, level, REACTIONS, state.signals.tallies.table())
                .with(RESTORE_VERSION, state.restoreBarrier.versionTable())
                .with(AWAITED_BROKERS, state.restoreBarrier.awaitedTable())
                .since(Levels.MESSAGES, level, MESSAGES, state.messages.table());
    }

    private static Iterable<byte[]> written(Records records) {
        return () -> records.stream().map(Entry::toBytes).iterator();
    }

    static Snapshot take(RegistryState state) {
        int format = TaggedSnapshot.formatOf(state.level());
        return Snapshot.inTurn(List.of(
                Snapshot.of(out -> out.u8(format)),
                tablesOf(state, state.level()).take()));
    }

    /**
     * It leaves out what may depend on the release that applied an entry, and changes no command's effect: the words of a refusal,
     * the keys that only the leader consults, and the tables that older snapshots lack.
     */
    static Snapshot summarise(RegistryState state) {
        return tablesOf(state, state.level())
                .without(
                        RECENT_WRITES,
                        SPENT_KEYS,
                        NOTICE_LEAVERS,
                        NOTICE_WAITS,
                        STRAY_REMOVALS,
                        FOUNDED_CELLS,
                        REMOVED_CELLS)
                .with(RECENT_WRITES, state.recentWrites.idsTable())
                .summarise();
    }

    /** A full member has no heap for two copies of these. Unlike the catalog and the fences, they have no watchers to mislead. */
    private static void dropHistory(RegistryState state) {
        List.of(state.recentWrites.table(state.recordings.lost), state.recentWrites.spent.table(), state.events.table())
                .forEach(table -> table.replace().accept(List.of()));
    }

    static void restore(RegistryState state, InputStream stream) throws IOException {
        dropHistory(state);
        try {
            int format = stream.read();
            int level = TaggedSnapshot.levelOf(format);
            if (level >= Levels.FIRST) {
                state.levels().requireReadable(level);
                tablesOf(state, level).restore(stream);
            } else if (format == OldSnapshot.FORMAT) {
                Reader in = new Reader(stream.readAllBytes());
                tablesOf(state, Levels.FIRST).restoreFrom(rows -> new OldSnapshot(in, rows).convert());
            } else {
                throw new MalformedException("it has format " + format + ", which this build does not know");
            }
        } catch (MalformedException e) {
            throw new IOException("cannot read the registry's snapshot: " + e.getMessage(), e);
        }
    }
}
