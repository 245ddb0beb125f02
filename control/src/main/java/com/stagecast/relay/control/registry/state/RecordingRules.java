package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each command does to a recording. One that has its final file leaves the catalog, and is remembered here for a while. */
public final class RecordingRules {
    /** Two take each recording, so a recorder has about twice as many. */
    public static final int MAX_PER_RECORDER = 1000;

    private static final int MAX_UNFINISHED = 20_000;
    private static final int MAX_UNFINISHED_PER_ROOM = 20;
    private static final int FILES_KEPT = 10_000;

    private final Catalog catalog;
    private final CatalogFeed feed;
    private final EventLog events;
    /** The last file of each recording, in the order in which they were made. */
    private final SequencedMap<Long, RecordingInfo> files = new LinkedHashMap<>();

    private final NavigableMap<Long, RecordingInfo> filesById = new TreeMap<>();
    final LostVersions lost = new LostVersions();
    private long salt;

    RecordingRules(Catalog catalog, CatalogFeed feed, EventLog events) {
        this.catalog = catalog;
        this.feed = feed;
        this.events = events;
    }

    /** The recordings that have a file, by id. */
    public NavigableMap<Long, RecordingInfo> files() {
        return Collections.unmodifiableNavigableMap(filesById);
    }

    /** Whether the cluster has drawn its {@link Recording#salt()}. */
    public boolean hasSalt() {
        return salt != 0;
    }

    void offerSalt(long drawn) {
        salt = hasSalt() ? salt : drawn;
    }

    Table<?> saltTable() {
        return new Table<Long>(
                () -> hasSalt() ? List.of(salt) : List.of(),
                Writer::varint,
                Reader::varint,
                stored -> salt = stored.isEmpty() ? 0 : stored.getFirst());
    }

    /** Whether the recording has had its final file. One that is no longer remembered has, unless a restore has lost it. */
    public boolean isFinished(long id) {
        boolean isForgotten = files.size() == FILES_KEPT && id <= catalog.version() && !lost.contains(id);
        return catalog.recording(id) == null && (files.containsKey(id) || isForgotten);
    }

    /** Whether a restore can have lost a recording of this id. */
    public boolean mayBeLost(long id) {
        return lost.contains(id);
    }

    public boolean wasEverRestored() {
        return !lost.isEmpty();
    }

    /** The best recorder to add to these: on a machine of its own, in a cell of its own if there is one, and otherwise by lot. */
    public static Optional<Node> pick(long lot, List<Node> candidates, List<Node> chosen) {
        return candidates.stream()
                .filter(node ->
                        chosen.stream().noneMatch(other -> other.machine().equals(node.machine())))
                .min(Comparator.<Node, Boolean>comparing(node -> node.drainByMs() != 0)
                        .thenComparing(node ->
                                chosen.stream().anyMatch(other -> other.cell().equals(node.cell())))
                        .thenComparingLong(node ->
                                HashCommon.murmurHash3(lot ^ ((long) node.name().hashCode() << 32))));
    }

    /**
     * The two recorders of a room's next recording, or a refusal. It follows from the records alone, so members replay it alike and
     * it must never change. The leader adds another if one of them is down.
     */
    List<String> recordersFor(Room room) {
        List<Node> all = catalog.nodes(Role.RECORDER);
        List<Node> chosen = new ArrayList<>();
        pick(catalog.version(), all, chosen).ifPresent(chosen::add);
        pick(catalog.version(), all, chosen).ifPresent(chosen::add);
        if (chosen.size() < 2) {
            throw new RefusedException(
                    Problem.CONFLICT,
                    "recording needs nodes with the role recorder on two machines. Add them as docs/recording.md says");
        }
        Collection<Recording> unfinished = catalog.recordings().values();
        if (unfinished.size() >= Math.min(MAX_UNFINISHED, MAX_PER_RECORDER * all.size())) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    unfinished.size() + " recordings are unfinished. Stop some"
                            + (unfinished.size() < MAX_UNFINISHED ? ", or add recorders" : ""));
        }
        if (unfinished.stream().filter(each -> each.room() == room.id()).count() >= MAX_UNFINISHED_PER_ROOM) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "the room has " + MAX_UNFINISHED_PER_ROOM + " unfinished recordings. Wait for their files");
        }
        return chosen.stream().map(Node::name).toList();
    }

    /** Returns the room as it is to be published. */
    Room start(Room room, List<String> recorders, boolean fromCreation, long atMs) {
        long id = catalog.version() + 1;
        feed.publish(new Recording(
                salt, id, room.id(), room.name(), fromCreation, false, atMs, 0, recorders, List.of(), "", 0));
        return room.with(room.options().withRecording(id));
    }

    /** Returns the room as it is to be published. */
    Room stop(Room room, boolean roomEnds, long atMs) {
        Recording running = catalog.recording(room.options().recording());
        if (running != null) {
            feed.publish(running.stoppedAt(atMs, roomEnds));
        }
        return room.with(room.options().withRecording(0));
    }

    /** Nodes that have left the cluster make room for it. */
    void addRecorder(long id, String recorder) {
        Recording old = catalog.recording(id);
        if (old != null && !old.recorders().contains(recorder)) {
            List<String> all = plus(existing(old.recorders()), recorder);
            if (all.size() <= Recording.MAX_RECORDERS) {
                feed.publish(old.withRecorders(all, existing(old.handedIn())));
            }
        }
    }

    /** A recording that is neither known nor finished was lost in a restore, and is taken up again. */
    void handIn(String recorder, Recording reported) {
        Recording old = catalog.recording(reported.id());
        if (old == null
                && !isFinished(reported.id())
                && reported.id() <= catalog.version()
                && catalog.recordings().size() < MAX_UNFINISHED) {
            old = takenUp(reported);
        }
        if (old != null
                && old.isStopped()
                && old.recorders().contains(recorder)
                && !old.handedIn().contains(recorder)) {
            feed.publish(old.withRecorders(old.recorders(), plus(old.handedIn(), recorder)));
        }
    }

    void reopen(Recording reported) {
        if (isFinished(reported.id())
                && reported.isStopped()
                && catalog.recordings().size() < MAX_UNFINISHED) {
            feed.publish(takenUp(reported));
        }
    }

    private static Recording takenUp(Recording reported) {
        return reported.withRecorders(reported.recorders(), List.of()).withAssembler("", 0);
    }

    void appoint(long id, long lastEdition, String assembler) {
        Recording old = catalog.recording(id);
        if (old != null && old.edition() == lastEdition && old.handedIn().contains(assembler)) {
            feed.publish(old.withAssembler(assembler, catalog.version() + 1));
        }
    }

    /** A file is final if it is whole, or if no recorder is left that could add to it. */
    void onAssembled(RecorderMessage.Assembled made, long atMs) {
        Recording old = awaiting(made);
        if (old == null) {
            return;
        }
        List<String> awaited = existing(old.recorders()).stream()
                .filter(recorder -> !made.file().whole() && !made.merged().contains(recorder))
                .toList();
        endEdition(old, awaited);
        RecordingInfo.State state = awaited.isEmpty() ? RecordingInfo.State.FINISHED : RecordingInfo.State.PROVISIONAL;
        announce(RecordingInfo.of(old, state, made.file(), awaited, ""), atMs);
    }

    /** It waits for every recorder, since the sequel starts at its first frame, and so cannot tell that it lacks earlier ones. */
    void onEndedBefore(RecorderMessage.EndedBefore found, long atMs) {
        Recording old = awaiting(found.sequel());
        if (old == null) {
            return;
        }
        List<String> owing = existing(old.recorders()).stream()
                .filter(recorder -> !found.sequel().merged().contains(recorder))
                .toList();
        endEdition(old, owing);
        if (!owing.isEmpty()) {
            keep(RecordingInfo.of(old, RecordingInfo.State.FINISHING, RecordingFile.NONE, owing, ""));
            return;
        }
        Ending ending = found.ending();
        announce(finished(old.stoppedAt(ending.stoppedAtMs(), old.toEnd()), ending.file()), atMs);
        if (found.resumedAtMs() != 0) {
            announce(
                    finished(old.sequelFrom(found.resumedAtMs()), found.sequel().file()), atMs);
        }
    }

    private static RecordingInfo finished(Recording recording, RecordingFile file) {
        return RecordingInfo.of(recording, RecordingInfo.State.FINISHED, file, List.of(), "");
    }

    /** The recording that waits for this edition, if one does. */
    private @Nullable Recording awaiting(RecorderMessage.Assembled made) {
        Recording old = catalog.recording(made.recording());
        return old == null || old.edition() != made.edition() || old.assembler().isEmpty() ? null : old;
    }

    private void endEdition(Recording old, List<String> awaited) {
        feed.publish(
                awaited.isEmpty()
                        ? new Entry.Removal(Entry.Removal.Kind.RECORDING, Long.toString(old.id()))
                        : old.withAssembler("", old.edition()));
    }

    private void announce(RecordingInfo info, long atMs) {
        keep(info);
        events.add(catalog.version(), atMs, info);
    }

    Table<?> table() {
        return new Table<RecordingInfo>(
                () -> List.copyOf(files.values()), RecordingInfo::write, RecordingInfo::read, stored -> {
                    files.clear();
                    filesById.clear();
                    stored.forEach(this::keep);
                });
    }

    private void keep(RecordingInfo info) {
        files.putLast(info.id(), info);
        filesById.put(info.id(), info);
        if (files.size() > FILES_KEPT) {
            long oldest = files.pollFirstEntry().getKey();
            filesById.remove(oldest);
            lost.remove(oldest); // it was taken up again
        }
    }

    private List<String> existing(List<String> nodes) {
        return nodes.stream().filter(name -> catalog.node(name) != null).toList();
    }

    private static List<String> plus(List<String> names, String name) {
        return Stream.concat(names.stream(), Stream.of(name)).toList();
    }
}
