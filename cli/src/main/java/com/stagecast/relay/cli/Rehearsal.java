package com.stagecast.relay.cli;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A whole cluster inside this process, on loopback and with throw-away keys, and a short show on it. */
public final class Rehearsal implements AutoCloseable {
    private static final int NODES = 5;
    private static final int FRAME_BYTES = 80;
    private static final long FRAME_NS = 20 * Timing.MS;
    private static final long PATIENCE_NS = 120 * Timing.SECOND;

    /** A real node may be at work on the same cores. */
    private static final Hooks MODEST = new Hooks() {
        @Override
        public boolean putsAudioFirst() {
            return false;
        }
    };

    private final ClusterDir dir;
    private final List<RunningNode> nodes = new ArrayList<>();

    public Rehearsal(Path folder) throws IOException {
        dir = ClusterDir.create(folder, ClusterFile.of(Layout.quickToStart(1, 2, 1000, FreePorts.forNodes(NODES))));
    }

    /** Returns when every node is ready. */
    public void start() throws IOException {
        ClusterFile file = dir.read();
        for (String name : file.names()) {
            nodes.add(RunningNode.start(dir, name, MODEST));
        }
        Founding.found(dir);
        await(
                "its nodes",
                () -> nodes.stream().allMatch(node -> node.whyNotReady().isEmpty()));
        LocalCluster.probe(file.nodes().getFirst(), "/metrics");
    }

    /** The holder of the room's floor speaks, until this many listeners have come, heard a frame and gone. */
    public void play(String room, String holder, int listeners) throws IOException {
        String url = dir.relayUrl();
        Minter minter = dir.minter();
        try (Speaker speaker =
                Speaker.connect(url, mint(minter, holder, room, Claims.Access.SPEAKER), new SpeakerEvents() {})) {
            for (int fan = 0; fan < listeners; fan++) {
                AtomicBoolean heard = new AtomicBoolean();
                String token = mint(minter, "fan-" + fan, room, Claims.Access.LISTENER);
                try (var _ = Listener.join(url, token, _ -> heard.set(true))) {
                    await("its listeners", () -> {
                        speaker.send(new byte[FRAME_BYTES], (int) (FRAME_NS / 1000));
                        return heard.get();
                    });
                }
            }
        }
    }

    @Override
    public void close() {
        nodes.forEach(RunningNode::close);
    }

    private static String mint(Minter minter, String participant, String room, Claims.Access access) {
        return minter.mint(FreshClaims.of(participant, room, access, Duration.ofNanos(PATIENCE_NS)));
    }

    private static void await(String what, BooleanSupplier done) throws IOException {
        long deadlineNs = System.nanoTime() + PATIENCE_NS;
        while (!done.getAsBoolean()) {
            if (System.nanoTime() > deadlineNs) {
                throw new IOException("the rehearsal waited in vain for " + what);
            }
            LockSupport.parkNanos(FRAME_NS);
        }
    }
}
