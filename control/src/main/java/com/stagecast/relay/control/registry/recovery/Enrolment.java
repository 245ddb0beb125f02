package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.calls.Calls;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Adds this member to a catalog that lacks it, as one from an older backup may. Brokers and cells dial only the members
 * that the catalog names, so any other can neither answer for them nor, as the leader, give a broker a slot.
 *
 * <p>A member that was taken out of the group stays out, since it must first see a mark of its own come through the log.
 */
public final class Enrolment {
    private static final long RETRY_NS = Timing.SECOND;

    private final Env env;
    private final Node self;
    private final Catalog catalog;
    private final Calls calls;
    private final Operations registry;
    private boolean asking;
    private long askAtNs;

    public Enrolment(NodeContext context, Mesh mesh, Calls calls, Operations registry) {
        this.env = context.env();
        this.self = context.self();
        this.catalog = mesh.catalog();
        this.calls = calls;
        this.registry = registry;
    }

    public long onTick(long now) {
        if (asking || !isDue()) {
            return Long.MAX_VALUE;
        }
        if (now < askAtNs) {
            return askAtNs;
        }
        asking = true;
        calls.catchUp(caughtUp -> {
            if (caughtUp instanceof Answer.Ok<Object> && isDue()) {
                registry.call("", new Write.PutNode(self), _ -> rest());
            } else {
                rest();
            }
        });
        return Long.MAX_VALUE;
    }

    private boolean isDue() {
        return catalog.node(self.name()) == null;
    }

    private void rest() {
        asking = false;
        askAtNs = env.nowNs() + RETRY_NS;
    }
}
