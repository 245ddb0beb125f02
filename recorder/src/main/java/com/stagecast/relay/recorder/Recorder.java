package com.stagecast.relay.recorder;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.spool.Errands;
import com.stagecast.relay.recorder.spool.Shipper;
import com.stagecast.relay.recorder.spool.Spool;
import com.stagecast.relay.recorder.spool.SpoolDisk;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records the rooms that the catalog gives it. It takes both lanes from its cell's bridges as a voice server does, so it holds no seat and
 * is not thinned. A recording's recorders never talk to each other: their copies meet in the store.
 */
public final class Recorder implements Machine {
    private static final long TEND_EVERY_NS = 100 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Errands diskErrands;
    private final Errands storeErrands;
    private final Spool spool;
    private final Shipper shipper;
    private final Tapes tapes;
    private final Jobs jobs;
    private final List<Recording> news = new ArrayList<>();
    private volatile String trouble = "";
    private @Nullable Runnable onLeft;
    /** The place in the spool up to which a recorder that leaves is shipping. */
    private long leavesAt;

    private long tendAtNs;
    private long reportAtNs;

    /** The disk and the store are called on {@code threads}, up to about fifty calls at once. */
    public Recorder(NodeContext context, SpoolDisk disk, Store store, Executor threads, long maxUnwrittenBytes) {
        env = context.env();
        mesh = new Mesh(context, Role.RECORDER);
        diskErrands = new Errands(env, threads, "disk");
        storeErrands = new Errands(env, threads, "store");
        try {
            spool = new Spool(env, disk, diskErrands, maxUnwrittenBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        tapes = new Tapes(env, mesh, spool);
        jobs = new Jobs(context, mesh, tapes, spool, store, storeErrands);
        shipper = new Shipper(env, context.self().name(), spool, store, storeErrands, jobs::onSpooled);
        mesh.feed().watch(change -> {
            if (change.entry() == null) {
                news.addAll(mesh.catalog().recordings().values());
            } else if (change.entry() instanceof Recording recording) {
                news.add(recording);
            }
        });
        mesh.on(Topic.RECORDING, (from, in) -> {
            switch (RecorderMessage.read(in)) {
                case RecorderMessage.Finished finished
                when from.role() == Role.REGISTRY -> jobs.onFinished(finished.recording(), finished.ending());
                case RecorderMessage.Regranted answer when from.role() == Role.REGISTRY -> jobs.onRegranted(answer);
                default -> throw new MalformedException("not the registry's answer to a recorder");
            }
        });
    }

    /** What fails in its disk or the store, or nothing. Any thread may ask. */
    public String trouble() {
        return trouble;
    }

    /** Ships all that it has, and calls back. It records on until its backlog is in the store, so only a moment's notes come last. */
    public void leave(Runnable done) {
        onLeft = done;
        spool.cut();
        leavesAt = spool.head();
    }

    private void goOnLeaving(Runnable done) {
        if (!spool.isShipped(leavesAt)) {
            return;
        }
        if (jobs.hasStoppedRecording()) {
            done.run();
        } else {
            jobs.stopRecording();
            leave(done);
        }
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long now = env.nowNs();
        news.forEach(jobs::onListed);
        news.clear();
        if (now >= tendAtNs) {
            tendAtNs = now + TEND_EVERY_NS;
            jobs.tend(now);
        }
        if (now >= reportAtNs) {
            reportAtNs = now + RecorderMessage.REPEAT_NS;
            report();
        }
        long next = Math.min(tapes.onTick(now), spool.onTick(now));
        shipper.onTick(now, jobs.awaited());
        if (onLeft != null) {
            goOnLeaving(onLeft);
        }
        return Math.min(Math.min(next, tendAtNs), mesh.onTick());
    }

    /** One that no bridge feeds keeps quiet, so that the registry gives its rooms to another as well. */
    private void report() {
        diskErrands.lookForHangs();
        storeErrands.lookForHangs();
        boolean keepsFrames =
                tapes.isFed() && (!spool.isRefused() || storeErrands.trouble().isEmpty());
        String all = Stream.of(
                        storeErrands.trouble(),
                        diskErrands.trouble(),
                        tapes.isFed() ? "" : "its bridges bring no audio")
                .filter(each -> !each.isEmpty())
                .collect(Collectors.joining("; "));
        trouble = all.substring(0, Math.min(all.length(), RecorderMessage.MAX_TROUBLE_LENGTH));
        if (mesh.catalog().hasCaughtUp() && mesh.links(Role.BRIDGE).stream().anyMatch(Link::isUp)) {
            mesh.links(Role.REGISTRY)
                    .forEach(member -> member.send(new RecorderMessage.Alive(trouble, keepsFrames).write()));
        }
    }
}
