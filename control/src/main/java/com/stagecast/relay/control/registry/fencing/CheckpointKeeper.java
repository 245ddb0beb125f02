package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Puts brokers' checkpoints in the log, and tells them what it has. They ask until that includes what they sent. Each
 * answer goes to both of the room's brokers, since a source may have reached only one.
 */
public final class CheckpointKeeper {
    private final Mesh mesh;
    private final RegistryState state;
    private final Proposer proposer;
    private final BooleanSupplier leadsWithWholeLog;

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
        Map<Link, List<SpeakerCheckpoint>> answers = new LinkedHashMap<>();
        while (leadsWithWholeLog.getAsBoolean() && in.remaining() > 0) {
            SpeakerCheckpoint sent = SpeakerCheckpoint.read(in);
            List<Link> brokers = brokersOf(sent.room());
            if (brokers.contains(from)) {
                Checkpoint filed = state.checkpoints().of(sent.room(), sent.speaker());
                if (!filed.includes(sent.checkpoint())) {
                    proposer.propose(new Command.FileCheckpoint(sent));
                }
                SpeakerCheckpoint answer = new SpeakerCheckpoint(sent.room(), sent.speaker(), filed);
                brokers.forEach(broker ->
                        answers.computeIfAbsent(broker, _ -> new ArrayList<>()).add(answer));
            }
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
