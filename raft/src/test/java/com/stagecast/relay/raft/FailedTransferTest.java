package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.testing.RealTime;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class FailedTransferTest {
    @TempDir
    Path root;

    @Test
    void aLeaderTakesWritesAfterATransferThatFailedAtOnce() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("before");

            RaftServer.Division leader = group.leader().ratis();
            assertThatThrownBy(() -> transferToAGoneFollower(leader))
                    .hasRootCauseInstanceOf(NullPointerException.class);

            group.write("after");
            assertThat(group.settledLines()).startsWith("before", "after");
        }
    }

    /** It begins behind Ratis's own checks, as when the follower goes just after them. */
    private static void transferToAGoneFollower(RaftServer.Division leader) throws Exception {
        Object transfers = Internals.field(leader, "transferLeadership");
        Object role = Internals.field(leader, "role");
        Method leaderState = role.getClass().getSuperclass().getDeclaredMethod("getLeaderStateNonNull");
        Method start = Arrays.stream(transfers.getClass().getDeclaredMethods())
                .filter(method -> method.getName().equals("start") && method.getParameterCount() == 2)
                .findFirst()
                .orElseThrow();
        leaderState.setAccessible(true);
        start.setAccessible(true);
        var request = new TransferLeadershipRequest(
                ClientId.randomId(),
                leader.getId(),
                leader.getGroup().getGroupId(),
                0,
                RaftPeerId.valueOf("gone"),
                1000);
        start.invoke(transfers, leaderState.invoke(role), request);
    }
}
