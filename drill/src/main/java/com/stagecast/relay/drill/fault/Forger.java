package com.stagecast.relay.drill.fault;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.UUID;

/**
 * The well-formed part of a {@link Flood}: with a cell's credentials it gives a room's floor to a stranger, and speaks for
 * the bridges of other cells. If any of it were believed, the true speaker would be fenced and the judge would hear that.
 */
final class Forger {
    private static final long INTERVAL_NS = 100 * Timing.MS;
    private static final String STRANGER = "forger";

    private final NodeContext context;
    private final Mesh mesh;
    private final Writer out = new Writer();
    private long forgeAtNs;

    Forger(NodeContext context, Mesh mesh) {
        this.context = context;
        this.mesh = mesh;
    }

    /** No cell has the key that seals the catalog's entries, so the forger makes one up. */
    static NodeContext guessingCoreKey(NodeContext real) {
        Provision keys = new Provision(real.identity(), real.cellKey(), new byte[32]);
        return new NodeContext(real.env(), real.self(), new Keyring(keys), real.seeds(), real.tokens());
    }

    void onTick() {
        long nowNs = context.env().nowNs();
        if (nowNs >= forgeAtNs) {
            forgeAtNs = nowNs + INTERVAL_NS;
            mesh.catalog().rooms().stream().findFirst().ifPresent(this::forgeGrant);
            mesh.catalog().nodes(Role.BRIDGE).forEach(this::forgeProgress);
        }
    }

    /** A bridge claims a newer catalog, which its brokers then fetch. A room server proposes as a registry member would. */
    private void forgeGrant(Room room) {
        long version = mesh.catalog().version() + 1;
        mesh.feed().publish(room.with(new Floor(version, STRANGER, false)));
        Write<?> grant = new Write.GrantFloor(room.name(), STRANGER);
        Command.write(
                out.clear().choice(Topic.PROPOSAL),
                new Command.Call(version, new UUID(0, version), context.env().wallMs(), grant));
        tellRegistry(out);
    }

    private void forgeProgress(Node bridge) {
        if (!bridge.cell().equals(context.self().cell())) {
            tellRegistry(new FenceMessage.Progress(
                            bridge.name(), Long.MAX_VALUE, context.env().nowNs() / 1000, true)
                    .write(out));
        }
    }

    private void tellRegistry(Writer message) {
        mesh.links(Role.REGISTRY).forEach(member -> member.send(message));
    }
}
