package com.stagecast.relay.control.registry.recording;

import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RecordingRules;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** At the leader: keeps two live recorders on each running recording, and has one of them make the file after the stop. */
public final class Producer {
    private static final long TEND_EVERY_NS = 250 * Timing.MS;
    /** How long after the stop a recorder that is up may hold up the first file. */
    private static final long PATIENCE_MS = 60_000;
    /** A recorder's share of a cluster that is at its limit. */
    private static final int MOST_FOR_ONE = 2 * RecordingRules.MAX_PER_RECORDER;

    private final Env env;
    private final ClusterClock clock;
    private final RegistryState state;
    private final Catalog catalog;
    private final Recorders recorders;
    private final Proposer proposer;
    private long tendAtNs;

    public Producer(Env env, ClusterClock clock, RegistryState state, Recorders recorders, Proposer proposer) {
        this.env = env;
        this.clock = clock;
        this.state = state;
        this.catalog = state.catalog();
        this.recorders = recorders;
        this.proposer = proposer;
    }

    public void tend(long now) {
        if (now < tendAtNs) {
            return;
        }
        tendAtNs = now + TEND_EVERY_NS;
        List<Node> all = catalog.nodes(Role.RECORDER);
        if (!all.isEmpty() && !state.recordings().hasSalt()) {
            proposer.propose(new Command.SaltRecordings(env.random().nextLong(1, 1L << Integer.SIZE)));
        }
        List<Node> up = all.stream().filter(node -> recorders.isUp(node.name())).toList();
        List<Node> keeping = up.stream()
                .filter(node -> node.drainByMs() == 0 && recorders.keepsFrames(node.name()))
                .toList();
        Map<String, Integer> load = new HashMap<>();
        catalog.recordings().values().stream()
                .filter(recording -> !recording.isStopped())
                .forEach(recording -> recording.recorders().forEach(name -> load.merge(name, 1, Integer::sum)));
        for (Recording recording : catalog.recordings().values()) {
            if (recording.isStopped()) {
                staff(recording, up, 1, load); // any recorder can make a file of what is in the store
                finish(recording);
            } else {
                staff(recording, keeping, 2, load);
            }
        }
    }

    private void staff(Recording recording, List<Node> fit, int wanted, Map<String, Integer> load) {
        List<Node> working = fit.stream()
                .filter(node -> recording.recorders().contains(node.name()))
                .toList();
        if (working.size() >= wanted || listed(recording).count() >= Recording.MAX_RECORDERS) {
            return;
        }
        List<Node> free = fit.stream()
                .filter(node -> recorders.isSettled(node.name()) && load.getOrDefault(node.name(), 0) < MOST_FOR_ONE)
                .toList();
        RecordingRules.pick(recording.id(), free, working).ifPresent(node -> {
            load.merge(node.name(), 1, Integer::sum);
            proposer.propose(new Command.AddRecorder(recording.id(), node.name()));
        });
    }

    private void finish(Recording recording) {
        String assembler = recording.assembler();
        if (assembler.isEmpty() ? !isDue(recording) : recorders.isWell(assembler)) {
            return;
        }
        recording.recorders().stream()
                .filter(recording.handedIn()::contains)
                .filter(name -> recorders.isUp(assembler) ? recorders.isWell(name) : recorders.isUp(name))
                .min(Comparator.comparing(name -> !recorders.isWell(name)))
                .ifPresent(
                        name -> proposer.propose(new Command.NameAssembler(recording.id(), recording.edition(), name)));
    }

    /** Whether a file that was made now could be the first, or better than the last. */
    private boolean isDue(Recording recording) {
        List<String> owing = listed(recording)
                .filter(name -> !recording.handedIn().contains(name))
                .toList();
        RecordingInfo last = state.recordings().files().get(recording.id());
        return (last != null && !last.awaited().isEmpty())
                ? !owing.containsAll(last.awaited())
                : (owing.stream().noneMatch(recorders::isUp) || clock.nowMs() >= recording.stoppedAtMs() + PATIENCE_MS);
    }

    private Stream<String> listed(Recording recording) {
        return recording.recorders().stream().filter(name -> catalog.node(name) != null);
    }
}
