package com.stagecast.relay.control.registry.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Hearing;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the recorders say. Every member hears them, so a new leader knows at once which are up. */
public final class Recorders {
    private static final long DOWN_AFTER_NS = 6 * RecorderMessage.REPEAT_NS;

    private final Env env;
    private final RegistryState state;
    private final Proposer proposer;
    private final ClusterClock clock;
    private final Hearing hearing;
    private final long startedNs;
    private final Map<String, Heard> heard = new HashMap<>();

    private record Heard(long atNs, long listenedNs, long upSinceNs, String trouble, boolean keepsFrames) {}

    public Recorders(Env env, Mesh mesh, RegistryState state, Proposer proposer) {
        this.env = env;
        clock = mesh.clock();
        hearing = mesh.hearing();
        this.state = state;
        this.proposer = proposer;
        startedNs = env.nowNs();
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.RECORDER) {
            throw new MalformedException("only recorders report on recordings");
        }
        switch (RecorderMessage.read(in)) {
            case RecorderMessage.Alive(String trouble, boolean keepsFrames) -> {
                long upSinceNs = env.nowNs() - lastOf(from.node()).atNs() < DOWN_AFTER_NS
                        ? lastOf(from.node()).upSinceNs()
                        : env.nowNs();
                heard.put(from.node(), new Heard(env.nowNs(), hearing.listenedNs(), upSinceNs, trouble, keepsFrames));
            }
            case RecorderMessage.HandedIn(Recording recording) -> onHandedIn(from, recording);
            case RecorderMessage.Unfiled(Recording recording) -> {
                if (state.recordings().wasEverRestored()) {
                    proposer.propose(new Command.ReopenRecording(withinBounds(recording)));
                }
            }
            case RecorderMessage.Assembled made ->
                onAssembled(from, made, new Command.FileRecording(made, clock.nowMs()));
            case RecorderMessage.EndedBefore found ->
                onAssembled(from, found.sequel(), new Command.RefileRecording(found, clock.nowMs()));
            case RecorderMessage.Reopened asked -> onReopened(from, asked);
            case RecorderMessage.Finished _, RecorderMessage.Regranted _ ->
                throw new MalformedException("only the registry answers");
        }
    }

    /** The newest recordings whose ids are below {@code before}, of one room or, with the empty name, of all. */
    public Read.RecordingPage list(Read.ListRecordings asked) {
        long before = asked.before() == 0 ? Long.MAX_VALUE : asked.before();
        Predicate<String> isWanted =
                room -> asked.room().isEmpty() || asked.room().equals(room);
        NavigableMap<Long, RecordingInfo> found = new TreeMap<>(Comparator.reverseOrder());
        state.recordings().files().headMap(before, false).descendingMap().values().stream()
                .filter(info -> isWanted.test(info.room()))
                .limit(asked.limit() + 1L)
                .forEach(info -> found.put(info.id(), info));
        state.catalog().recordings().headMap(before, false).descendingMap().values().stream()
                .filter(entry -> isWanted.test(entry.roomName()))
                .limit(asked.limit() + 1L)
                .forEach(entry -> found.put(entry.id(), describe(entry)));
        List<RecordingInfo> page = found.values().stream().limit(asked.limit()).toList();
        return new Read.RecordingPage(
                page, found.size() > page.size() ? page.getLast().id() : 0);
    }

    /** A member that has just started takes every recorder for up. */
    boolean isUp(String recorder) {
        return state.catalog().node(recorder) != null
                && hearing.listenedNs() - lastOf(recorder).listenedNs() < DOWN_AFTER_NS;
    }

    /** Whether it is heard, and has been for so long that any others which were cut off with it have had time to come back. */
    boolean isSettled(String recorder) {
        Heard last = lastOf(recorder);
        return env.nowNs() - last.upSinceNs() >= DOWN_AFTER_NS && env.nowNs() - last.atNs() < DOWN_AFTER_NS / 2;
    }

    boolean keepsFrames(String recorder) {
        return lastOf(recorder).keepsFrames();
    }

    /** Whether it is up, and its disk and the store work. */
    boolean isWell(String recorder) {
        return isUp(recorder) && lastOf(recorder).trouble().isEmpty();
    }

    /** Whether it is not well, and a running recording counts on it. */
    public boolean letsDownARecording(String recorder) {
        return !isWell(recorder)
                && state.catalog().recordings().values().stream()
                        .anyMatch(each -> !each.isStopped() && each.recorders().contains(recorder));
    }

    /** Of one that is not well. */
    public String troubleOf(String recorder) {
        return recorder + (isUp(recorder) ? ": " + lastOf(recorder).trouble() : " is down, or hears no bridge");
    }

    private Heard lastOf(String recorder) {
        return heard.getOrDefault(recorder, new Heard(startedNs, 0, startedNs, "", true));
    }

    private void onAssembled(Link from, RecorderMessage.Assembled made, Command filing) {
        Recording listed = state.catalog().recording(made.recording());
        if (listed != null && listed.assembler().equals(from.node())) {
            proposer.propose(filing);
        }
    }

    /** A member that knows the edition has every event up to the stop. */
    private void onReopened(Link from, RecorderMessage.Reopened asked) {
        Recording listed = state.catalog().recording(asked.recording());
        if (listed != null
                && listed.edition() == asked.edition()
                && listed.assembler().equals(from.node())) {
            long atMs = state.events().firstGrantAtMs(listed.room(), asked.endedInVersion());
            from.send(new RecorderMessage.Regranted(listed.id(), listed.edition(), atMs).write());
        }
    }

    /** A recorder's own account of a recording counts only after a restore, or a faulty one could fill the catalog with made-up ones. */
    private void onHandedIn(Link from, Recording recording) {
        Recording listed = state.catalog().recording(recording.id());
        if (state.recordings().isFinished(recording.id())) {
            RecordingInfo info = state.recordings().files().get(recording.id());
            Ending ending =
                    info == null ? null : new Ending(state.catalog().version(), info.stoppedAtMs(), info.file());
            from.send(new RecorderMessage.Finished(recording.id(), ending).write());
        } else if (listed != null) {
            proposer.propose(new Command.HandIn(from.node(), listed));
        } else if (state.recordings().mayBeLost(recording.id())) {
            proposer.propose(new Command.HandIn(from.node(), withinBounds(recording)));
        }
    }

    private static Recording withinBounds(Recording recording) {
        if (!isWithinBounds(recording)) {
            throw new MalformedException("no catalog could hold this recording");
        }
        return recording;
    }

    private static boolean isWithinBounds(Recording recording) {
        return recording.id() != 0
                && recording.roomName().getBytes(UTF_8).length <= Names.MAX_BYTES
                && recording.recorders().size() <= Recording.MAX_RECORDERS
                && recording.recorders().stream()
                        .allMatch(name -> name.getBytes(UTF_8).length <= Names.MAX_LABEL_LENGTH);
    }

    private RecordingInfo describe(Recording entry) {
        String trouble = entry.recorders().stream()
                .filter(name -> state.catalog().node(name) != null && !isWell(name))
                .map(this::troubleOf)
                .collect(Collectors.joining(". "));
        if (state.catalog().nodes(Role.RECORDER).isEmpty()) {
            trouble = "the cluster has no recorder left. Add one";
        } else if (!trouble.isEmpty()
                && !entry.isStopped()
                && entry.recorders().stream().noneMatch(this::isUp)) {
            trouble = "nothing is being recorded, as far as the registry can tell: " + trouble;
        }
        RecordingInfo last = state.recordings().files().get(entry.id());
        if (last != null) {
            return RecordingInfo.of(entry, last.state(), last.file(), last.awaited(), trouble);
        }
        RecordingInfo.State now = entry.isStopped() ? RecordingInfo.State.FINISHING : RecordingInfo.State.RECORDING;
        return RecordingInfo.of(entry, now, RecordingFile.NONE, List.of(), trouble);
    }
}
