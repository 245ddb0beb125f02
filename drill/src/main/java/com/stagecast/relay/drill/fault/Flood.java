package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A bad deploy, running beside the role with the role's own credentials. It sends noise at the role's neighbours in the
 * drill's cluster, and from a cell also opens links out of it and fills them with requests, nonsense and forgeries.
 */
final class Flood {
    private static final long INTERVAL_NS = 2 * Timing.MS;

    /** With the interval: 10,000 datagrams of noise a second. */
    private static final int BURST = 20;

    /** 25,000 a second on each link. The true role keeps taking its links back, so about half arrive. */
    private static final int REQUESTS = 50;

    private static final Topic[] TOPICS = Topic.values();

    private final Env env;
    private final Mesh mesh;
    private final Forger forger;
    private final RandomGenerator luck;
    private final List<Role> outside;
    private final List<Address> neighbours;
    private final Reader copy = new Reader(new byte[0]);
    private final Writer out = new Writer();
    private long burstAtNs;

    Flood(NodeContext context, Role role, RandomGenerator luck) {
        this.luck = luck;
        env = context.env();
        mesh = new Mesh(Forger.guessingCoreKey(context), role);
        forger = new Forger(context, mesh);
        outside = switch (role) {
            case BRIDGE -> List.of(Role.BROKER);
            case DIRECTORY, RECORDER -> List.of(Role.REGISTRY);
            case VOICE, BROKER, REGISTRY -> List.of();
        };
        Node self = context.self();
        neighbours = context.seeds().stream()
                .filter(node -> !node.name().equals(self.name()))
                .filter(node -> node.cell().isEmpty()
                        || self.cell().isEmpty()
                        || node.cell().equals(self.cell()))
                .flatMap(node -> node.roles().stream().map(node::addressOf))
                .toList();
    }

    void overhear(Address from, Reader datagram) {
        if (!outside.isEmpty()) {
            copy.wrap(datagram.array(), datagram.limit()).skip(datagram.position());
            mesh.onDatagram(from, copy);
        }
    }

    long onTick() {
        if (env.nowNs() >= burstAtNs) {
            burstAtNs = env.nowNs() + INTERVAL_NS;
            for (int i = 0; i < BURST; i++) {
                sendNoise();
            }
            for (int i = 0; i < REQUESTS; i++) {
                outside.forEach(peer -> mesh.links(peer).forEach(this::sendRequest));
            }
        }
        if (outside.isEmpty()) {
            return burstAtNs;
        }
        forger.onTick();
        return Math.min(burstAtNs, mesh.onTick());
    }

    private void sendNoise() {
        byte[] noise = new byte[1 + luck.nextInt(Datagram.MAX_BYTES)];
        luck.nextBytes(noise);
        noise[0] = (byte) luck.nextInt(Datagram.BUSY + 2);
        env.send(neighbours.get(luck.nextInt(neighbours.size())), noise, noise.length);
    }

    private void sendRequest(Link link) {
        out.clear().choice(TOPICS[luck.nextInt(TOPICS.length)]);
        // Small numbers parse as choices, counts and ids, so much of this gets past the first field.
        for (int fields = luck.nextInt(12); fields > 0; fields--) {
            out.varint(luck.nextInt(8) == 0 ? luck.nextLong() >>> 1 : luck.nextInt(6));
        }
        link.send(out);
    }
}
