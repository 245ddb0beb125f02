package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.control.registry.fencing.Confirmation;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RestoreBarrier;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;

/** Runs the {@link RestoreBarrier} on the leader: it logs each broker's answer, and then waits out the frames on their way. */
public final class RestoreWatch {
    private final Mesh mesh;
    private final RestoreBarrier barrier;
    private long answeredVersion;
    private long passAtNs;

    public RestoreWatch(Mesh mesh, RestoreBarrier barrier) {
        this.mesh = mesh;
        this.barrier = barrier;
    }

    public void tend(long nowNs, Proposer proposer) {
        long version = barrier.version();
        for (String broker : barrier.awaited()) {
            Link link = mesh.link(broker, Role.BROKER);
            if (link != null
                    && link.hasSynced(version)
                    && link.vouchesFor(mesh.catalog().version())) {
                proposer.propose(new Command.BrokerSynced(broker, version));
            }
        }
        if (!barrier.awaited().isEmpty()) {
            return;
        }
        if (answeredVersion != version) {
            answeredVersion = version;
            passAtNs = nowNs + Confirmation.QUIET_NS + Timing.MAX_LEEWAY_NS;
        }
        if (nowNs >= passAtNs) {
            proposer.propose(new Command.PassRestore(version));
        }
    }
}
