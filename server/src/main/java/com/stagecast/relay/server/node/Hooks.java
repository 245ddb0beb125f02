package com.stagecast.relay.server.node;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.host.Hairpin;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Impairment;

/**
 * Lets another main class stand between a node's roles and the world, as a drill does to inject faults. A method that
 * takes a role is called once for it, on that role's thread. {@code stagecast node} always uses {@link #NONE}.
 */
public interface Hooks {
    Hooks NONE = new Hooks() {};

    /** Whether the threads that carry audio ask to go ahead of all others on the machine. */
    default boolean putsAudioFirst() {
        return true;
    }

    default Levels levels() {
        return Levels.OWN;
    }

    default Env env(Role role, Env real) {
        return real;
    }

    default Machine machine(Role role, Machine real) {
        return real;
    }

    default Impairment impairment(Role role) {
        return new Impairment() {
            @Override
            public Address route(Address member) {
                return Hairpin.route(member);
            }
        };
    }

    default ReplicatedLog.Opener log(Role role, ReplicatedLog.Opener real) {
        return real;
    }
}
