package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.testing.KnownIssue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HalfUpdatedRoleTest {
    @Test
    @KnownIssue("what came of the bug")
    void aRoleThatThrewHalfwayThroughAChangeIsNotRunAgain() throws Exception {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        try (MachineLoop loop = MachineLoop.bind("buggy", Address.ipv4(0x7f000001, 0))) {
            var _ = loop.failure().thenRun(() -> outcome.complete("ended"));
            loop.start(_ -> new Machine() {
                boolean halfway;

                @Override
                public void onDatagram(Address from, Reader datagram) {}

                @Override
                public long onTick() {
                    if (halfway) {
                        outcome.complete("run again");
                        return Long.MAX_VALUE;
                    }
                    halfway = true;
                    throw new IllegalStateException("planted");
                }
            });

            assertThat(outcome.get(20, TimeUnit.SECONDS))
                    .as("what came of the bug")
                    .isEqualTo("ended");
        }
    }
}
