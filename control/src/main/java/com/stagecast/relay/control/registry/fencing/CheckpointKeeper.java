package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Puts brokers' checkpoints in the log, and tells them what it has. They ask until that includes what they sent. Each
 * answer goes to both of the room's brokers, since a source may have reached only one.
 */
public final class CheckpointKeeper {
    /** Each hand-off brings four answers, so they share datagrams even within one region. */
    private static final long LEAST_GATHER_NS = 10 * Timing.MS;

    private final Mesh mesh;
    private final RegistryState state;
    private final Proposer proposer;
    private final BooleanSupplier leadsWithWholeLog;
    private final Set<Asked> asked = new LinkedHashSet<>();
    private long spentUntilNs;

    private record Asked(long room, String speaker) {}

    public CheckpointKeeper(Mesh mesh, RegistryState state, Proposer proposer, BooleanSupplier leadsWithWholeLog) {
        this.mesh = mesh;
        this.state = state;
        this.proposer = proposer;
        this.leadsWithWholeLog = leadsWithWholeLog;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers file checkpoints");
        }

        while (leadsWithWholeLog.getAsBoolean() && in.remaining() > 0) {
            SpeakerCheckpoint sent = SpeakerCheckpoint.read(in);
            if (brokersOf(sent.room()).contains(from)) {
                Checkpoint filed = state.checkpoints().of(sent.room(), sent.speaker());
                if (!filed.includes(sent.checkpoint())) {
                    proposer.propose(new Command.FileCheckpoint(sent));
                }
                asked.add(new Asked(sent.room(), sent.speaker()));
            }
        }
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        Allowance.Rate sends = SpeakerCheckpoint.pace(mesh.registryDistance(), LEAST_GATHER_NS);
        if (!asked.isEmpty() && !sends.isSpent(spentUntilNs, nowNs)) {
            spentUntilNs = sends.spend(spentUntilNs, nowNs);
            if (leadsWithWholeLog.getAsBoolean()) {
                answer();
            }
            asked.clear();
        }
        return asked.isEmpty() ? Long.MAX_VALUE : spentUntilNs - sends.burstNs();
    }

    /** With what the log has now, so an answer is no older for having waited. */
    private void answer() {
        Map<Link, List<SpeakerCheckpoint>> answers = new LinkedHashMap<>();
        for (Asked each : asked) {
            SpeakerCheckpoint answer = new SpeakerCheckpoint(
                    each.room(), each.speaker(), state.checkpoints().of(each.room(), each.speaker()));
            brokersOf(each.room())
                    .forEach(broker -> answers.computeIfAbsent(broker, _ -> new ArrayList<>())
                            .add(answer));
        }
        answers.forEach((broker, all) -> SpeakerCheckpoint.send(all, broker::send));
    }

    private List<Link> brokersOf(long id) {
        Room room = state.catalog().room(id);
        return Stream.of(Lane.values())
                .map(lane -> room == null ? null : state.catalog().broker(room, lane))
                .map(broker -> broker == null ? null : mesh.link(broker.name(), Role.BROKER))
                .filter(Objects::nonNull)
                .toList();
    }
}
