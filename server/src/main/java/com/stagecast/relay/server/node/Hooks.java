package com.stagecast.relay.server.node;

import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Impairment;

/**
 * Lets another main class stand between a node's roles and the world, as a drill does to inject faults. Each method is
 * called once for a role, on that role's thread. {@code stagecast node} always uses {@link #NONE}.
 */
public interface Hooks {
    Hooks NONE = new Hooks() {};

    default Env env(Role role, Env real) {
        return real;
    }

    default Machine machine(Role role, Machine real) {
        return real;
    }

    default Impairment impairment(Role role) {
        return Impairment.NONE;
    }

    default ReplicatedLog.Opener log(Role role, ReplicatedLog.Opener real) {
        return real;
    }
}
