package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.testing.KnownIssue;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone RTP encoder, which sends on and learns nothing, and whose node is killed and started again. */
class RtpRestartTest {
    private final Studio studio;
    private final Studio.Encoder encoder;

    RtpRestartTest() throws IOException {
        studio = new Studio(1);
        encoder = studio.new Encoder('A', 1, 1);
        studio.run(1000);
    }

    @Test
    void isHeardAgainAfterEachRestartThoughItsTokenHasExpired() throws IOException {
        long nowMs = studio.cluster.wallMs();
        String token =
                studio.cluster.token(new Claims("cy", "final", Claims.Access.SPEAKER, nowMs - 100_000, nowMs - 55_000));
        studio.edges.on(encoder.node).registerRtp(1, token, encoder);
        studio.run(10_000);

        for (int i = 0; i < 2; i++) {
            studio.edges.kill(encoder.node);
            studio.edges.start(encoder.node);
            studio.run(2000);

            assertThat(studio.gapMsSince(studio.now() - 1000 * MS)).isLessThan(100);
        }
    }

    @Test
    @KnownIssue("the gap while its node is away")
    void isHeardWhileItsNodeIsAway() {
        long sinceNs = studio.now();

        studio.edges.kill(encoder.node);
        studio.run(2000);

        assertThat(studio.gapMsSince(sinceNs))
                .as("the gap while its node is away")
                .isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "removed", "reopened"})
    void isNotHeardAgainIfItsRegistrationHasEnded(String how) throws IOException {
        if (how.equals("deleted")) {
            encoder.registration.close();
            studio.run(10);
        }
        studio.edges.kill(encoder.node);
        if (how.equals("removed")) {
            studio.cluster.ok(new Write.RemoveParticipant("final", "cy"));
        } else if (how.equals("reopened")) {
            studio.cluster.ok(new Write.EndRoom("final"));
            studio.cluster.ok(new Write.CreateRoom("final"));
            studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        }

        studio.edges.start(encoder.node);
        long taken = framesTaken();
        studio.run(3000);

        assertThat(framesTaken()).isEqualTo(taken);
    }

    private long framesTaken() {
        return studio.cluster.node(encoder.node.name()).counter("ingest_frames_total");
    }
}
