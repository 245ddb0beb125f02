package com.stagecast.relay.media.vote;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import org.jspecify.annotations.Nullable;

/**
 * A voice server's part in leases, from when the catalog first names it a {@linkplain Electorate second}. It goes on
 * reporting afterwards, since its word may be needed to confirm that it was replaced.
 */
public final class Second {
    private @Nullable Voter voter;

    public Second(Env env, Mesh mesh, Node self) {
        RoomServers memory = new RoomServers(mesh, self.cell());
        mesh.feed().watch(change -> {
            if (voter == null && change.touchesNodes() && isNamed(mesh.catalog().cell(self.cell()), self.name())) {
                voter = new Voter(env, mesh, self, Role.VOICE, memory);
            }
        });
        mesh.on(Topic.FENCE, (from, in) -> {
            if (voter != null) {
                voter.onMessage(from, FenceMessage.read(in));
            }
        });
    }

    public long onTick() {
        return voter == null ? Long.MAX_VALUE : voter.onTick();
    }

    private static boolean isNamed(@Nullable Cell cell, String node) {
        return cell != null
                && (cell.secondsA().contains(node) || cell.secondsB().contains(node));
    }
}
