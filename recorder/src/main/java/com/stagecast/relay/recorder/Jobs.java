package com.stagecast.relay.recorder;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.assembly.Assembly;
import com.stagecast.relay.recorder.assembly.Clearing;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.spool.Errands;
import com.stagecast.relay.recorder.spool.Spool;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Takes each of a recorder's recordings through its steps. Its pieces are cleared only on the registry's word that the file is final,
 * so a recording that a restored registry has lost is handed in like any other.
 */
final class Jobs {
    /** Frames are still on their way at the stop, and a broker that is cut off airs for a lease more. */
    private static final long RUN_ON_NS = 1500 * Timing.MS;

    /** By then the witnesses for a lost broker have reported. */
    private static final long LONGEST_RUN_ON_NS = 3500 * Timing.MS;
    /** Each may hold 8 MiB of a file. */
    private static final int ERRANDS_AT_ONCE = 8;
    /** Well within what the registry takes from one link. */
    private static final int REPEATS_AT_ONCE = 250;

    private final Env env;
    private final String self;
    private final Mesh mesh;
    private final Tapes tapes;
    private final Spool spool;
    private final Store store;
    private final Errands errands;
    private final Map<Long, Job> byId = new LinkedHashMap<>();
    private final SequencedSet<Job> queue = new LinkedHashSet<>();
    private boolean hasStoppedRecording;
    private int running;
    private long awaited;
    /** The catalog's version when it had first caught up. The spool of an earlier run has nothing of a later recording. */
    private long firstVersion = Long.MAX_VALUE;

    private enum Step {
        RECORDING,
        SHIPPING,
        HANDED_IN,
        FINISHED
    }

    private static final class Job {
        Recording recording;
        Step step = Step.RECORDING;

        @Nullable
        Tape tape;
        /** The places in the spool before its first note, and after its last. */
        final long start;

        long end;

        /** The report of the last edition that this recorder has made, or its question about that. */
        @Nullable
        RecorderMessage assembled;

        long assembledEdition;

        RecorderMessage.@Nullable Regranted regranted;

        @Nullable
        Ending ending;

        /** Whether the registry has yet to take it up again. */
        boolean isUnfiled;

        boolean isBusy;
        long stoppedNs = Long.MAX_VALUE;
        long retryAtNs;
        long repeatAtNs;

        Job(Recording recording, long start) {
            this.recording = recording;
            this.start = start;
        }
    }

    Jobs(NodeContext context, Mesh mesh, Tapes tapes, Spool spool, Store store, Errands errands) {
        this.env = context.env();
        this.self = context.self().name();
        this.mesh = mesh;
        this.tapes = tapes;
        this.spool = spool;
        this.store = store;
        this.errands = errands;
    }

    /** The catalog has this entry. */
    void onListed(Recording recording) {
        if (recording.recorders().contains(self)) {
            long start = recording.id() > firstVersion ? spool.head() : 0;
            review(byId.computeIfAbsent(recording.id(), _ -> new Job(recording, start)));
        }
    }

    /** The spool has notes of this recording. */
    void onSpooled(Recording recording) {
        byId.computeIfAbsent(recording.id(), _ -> new Job(recording, 0));
    }

    void onFinished(long id, @Nullable Ending ending) {
        Job job = byId.get(id);
        if (job != null && job.step == Step.HANDED_IN && !job.isUnfiled) {
            job.step = Step.FINISHED;
            job.ending = ending;
        }
    }

    void onRegranted(RecorderMessage.Regranted answer) {
        Job job = byId.get(answer.recording());
        if (job != null && job.assembled instanceof RecorderMessage.Reopened) {
            job.regranted = answer;
            job.assembled = null;
        }
    }

    /** For good: the recorder is about to exit. */
    void stopRecording() {
        hasStoppedRecording = true;
        byId.values().forEach(this::stopTape);
    }

    boolean hasStoppedRecording() {
        return hasStoppedRecording;
    }

    /** The furthest place in the spool that a file is waiting for. */
    long awaited() {
        return awaited;
    }

    void tend(long now) {
        if (firstVersion == Long.MAX_VALUE && mesh.catalog().hasCaughtUp()) {
            firstVersion = mesh.catalog().version();
            spool.firstPieces.recordings().stream()
                    .filter(id -> mesh.catalog().recording(id) == null)
                    .forEach(spool.firstPieces::forget);
        }
        byId.values().forEach(this::review);
        byId.values().stream()
                .filter(job -> job.step == Step.HANDED_IN && now >= job.repeatAtNs)
                .sorted(Comparator.comparingLong(job -> job.repeatAtNs))
                .limit(REPEATS_AT_ONCE)
                .forEach(this::report);
        startErrands();
        env.counters().get("recordings_unfinished").set(byId.size());
    }

    private void review(Job job) {
        Catalog catalog = mesh.catalog();
        Recording listed = catalog.recording(job.recording.id());
        if (listed != null) {
            job.recording = listed;
            job.isUnfiled = false;
            // A restore can bring back, as running, one that had stopped.
            job.step = listed.isStopped() ? job.step : Step.RECORDING;
        } else if (!job.recording.isStopped() && catalog.hasCaughtUp() && job.recording.id() <= catalog.version()) {
            job.recording = job.recording.stoppedAt(mesh.clock().nowMs(), false);
        }
        if (job.step == Step.RECORDING) {
            record(job);
        }
        if (!job.isBusy && env.nowNs() >= job.retryAtNs && hasErrand(job)) {
            queue.add(job);
        }
    }

    private void record(Job job) {
        job.stoppedNs = job.recording.isStopped() ? Math.min(job.stoppedNs, env.nowNs()) : Long.MAX_VALUE;
        long runOnNs = job.tape == null || job.tape.hasBothEnds() ? RUN_ON_NS : LONGEST_RUN_ON_NS;
        if (env.nowNs() - runOnNs >= job.stoppedNs) {
            stopTape(job);
            job.step = Step.SHIPPING;
            job.end = spool.end();
            awaited = job.end;
        } else if (job.tape != null) {
            job.tape.onListed(job.recording);
        } else if (!job.recording.isStopped() && !hasStoppedRecording) {
            Room room = mesh.catalog().room(job.recording.room());
            job.tape = room == null ? null : tapes.start(job.recording, room);
        }
    }

    private void stopTape(Job job) {
        if (job.tape != null) {
            tapes.stop(job.tape);
            job.tape = null;
        }
    }

    private boolean hasErrand(Job job) {
        return switch (job.step) {
            case RECORDING -> false;
            case SHIPPING -> spool.isShipped(job.recording.id(), job.start, job.end);
            case HANDED_IN -> isAssembler(job) && !hasAssembled(job);
            case FINISHED -> true;
        };
    }

    private boolean isAssembler(Job job) {
        return job.recording.assembler().equals(self) && mesh.catalog().recording(job.recording.id()) != null;
    }

    private static boolean hasAssembled(Job job) {
        return job.assembled != null && job.assembledEdition == job.recording.edition();
    }

    private void startErrands() {
        while (running < ERRANDS_AT_ONCE && !queue.isEmpty()) {
            Job job = queue.removeFirst();
            if (hasErrand(job)) {
                startErrand(job, job.recording);
            }
        }
    }

    private void startErrand(Job job, Recording recording) {
        switch (job.step) {
            case SHIPPING -> {
                Errands.StoreWork check = spool.firstPieces.check(recording);
                Errands.StoreWork handIn = in -> {
                    check.run(in);
                    new Pieces(in, recording).handIn(self);
                };
                run(job, handIn, () -> job.step = Step.HANDED_IN);
            }
            case HANDED_IN -> {
                List<RecorderMessage> made = new ArrayList<>();
                RecorderMessage.Regranted regranted = job.regranted;
                run(job, in -> made.add(assemble(in, recording, regranted)), () -> {
                    job.assembled = made.getFirst();
                    job.assembledEdition = recording.edition();
                });
            }
            case FINISHED -> {
                Ending ending = job.ending;
                AtomicBoolean isClear = new AtomicBoolean();
                run(job, in -> isClear.set(Clearing.clear(in, recording, self, ending)), () -> {
                    if (isClear.get() && mesh.catalog().recording(recording.id()) == null) {
                        byId.remove(recording.id());
                        spool.firstPieces.forget(recording.id());
                    } else {
                        job.step = Step.SHIPPING;
                        job.isUnfiled = !isClear.get();
                        job.retryAtNs = env.nowNs() + Errands.RETRY_NS;
                    }
                });
            }
            case RECORDING -> {}
        }
    }

    private static RecorderMessage assemble(
            Store store, Recording recording, RecorderMessage.@Nullable Regranted regranted) throws IOException {
        Ending ending = new Pieces(store, recording).ending();
        if (ending == null) {
            return Assembly.make(store, recording);
        } else if (regranted == null || regranted.edition() != recording.edition()) {
            return new RecorderMessage.Reopened(recording.id(), recording.edition(), ending.version());
        }
        return Assembly.makeSequel(store, recording, ending, regranted.atMs());
    }

    private void run(Job job, Errands.StoreWork work, Runnable onSuccess) {
        Step step = job.step;
        long end = job.end;
        running++;
        job.isBusy = true;
        errands.run(store, work, succeeded -> {
            running--;
            job.isBusy = false;
            if (!succeeded) {
                job.retryAtNs = env.nowNs() + Errands.RETRY_NS;
            } else if (job.step == step && job.end == end) { // or else a restore has made it record again
                onSuccess.run();
                report(job);
            }
            startErrands();
        });
    }

    /** Tells the registry what the catalog does not show yet. */
    private void report(Job job) {
        job.repeatAtNs = env.nowNs() + RecorderMessage.REPEAT_NS;
        Recording listed = mesh.catalog().recording(job.recording.id());
        RecorderMessage news = listed == null || !listed.handedIn().contains(self)
                ? (job.isUnfiled
                        ? new RecorderMessage.Unfiled(job.recording)
                        : new RecorderMessage.HandedIn(job.recording))
                : isAssembler(job) && hasAssembled(job) ? job.assembled : null;
        if (news != null && job.step == Step.HANDED_IN) {
            mesh.links(Role.REGISTRY).forEach(member -> member.send(news.write()));
        }
    }
}
