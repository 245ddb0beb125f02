package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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
        studio.edges.on(encoder.node).registerRtp(1, false, token, encoder);
        studio.run(10_000);

        for (int i = 0; i < 2; i++) {
            studio.edges.kill(encoder.node);
            studio.edges.start(encoder.node);
            studio.run(2000);

            assertThat(studio.gapMsSince(studio.now() - 1000 * MS)).isLessThan(100);
        }
    }

    @Test
    void isReportedAsUnprotectedWheneverNoOtherMachineWouldCoverForIt() {
        studio.new Encoder('B', 1, 2);
        Studio.Encoder elsewhere = studio.new Encoder('C', 2, 3, false);
        assertUnprotectedSoon(true);

        elsewhere.on = true;
        assertUnprotectedSoon(false);

        long sinceNs = studio.now();
        studio.edges.kill(encoder.node);
        assertUnprotectedSoon(true);
        assertThat(studio.gapMsSince(sinceNs))
                .as("the gap while its node is away")
                .isLessThan(500);

        studio.new App('S', SpeakerOptions.DEFAULT);
        assertUnprotectedSoon(false);
    }

    private void assertUnprotectedSoon(boolean expected) {
        studio.run(2500);
        assertThat(studio.cluster.ok(new Read.ListSpeakers("final", "", 10)).unprotected())
                .isEqualTo(expected);
        assertThat(studio.cluster.ok(new Read.GetOverview("", 0, 10)).unusual()).hasSize(expected ? 1 : 0);
        assertThat(studio.cluster.nodes(Role.REGISTRY).getFirst().counter("unprotected_rooms"))
                .isEqualTo(expected ? 1 : 0);
        assertThat(studio.cluster.ok(new Read.GetCluster()).nodes())
                .filteredOn(node -> node.unprotectedSpeakers() > 0)
                .hasSize(expected ? 1 : 0);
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

    /** The restore is held up on its way to the brokers, so that the new registration gets there first. */
    @Test
    void isHeardIfItIsDeletedAndRegisteredAgainWhileItIsBeingRestored() throws IOException {
        Session restoring = restartWithTheRestoreHeldUp();

        restoring.close();
        encoder.register();
        studio.run(300);
        studio.lost = (_, _) -> false;
        studio.run(4000);

        assertThat(encoder.ended).isNull();
        assertThat(studio.gapMsSince(studio.now() - 1000 * MS)).isLessThan(100);
    }

    /** Returns the registration as a request finds it, by the name that the former run gave it. */
    private Session restartWithTheRestoreHeldUp() throws IOException {
        String name = studio.edges
                .on(encoder.node)
                .resources()
                .add(encoder.registration, "")
                .name();
        studio.edges.kill(encoder.node);
        Set<Address> brokers = studio.nodes(Role.BROKER).stream()
                .map(node -> node.addressOf(Role.BROKER))
                .collect(Collectors.toSet());
        List<Address> dialled = new ArrayList<>();
        studio.lost = (from, to) -> {
            if (brokers.contains(to)
                    && from.host().equals(encoder.node.address().host())
                    && dialled.isEmpty()) {
                dialled.add(from);
            }
            return dialled.contains(from);
        };
        studio.edges.start(encoder.node);
        assertThat(studio.cluster.world().runUntil(() -> !dialled.isEmpty(), 3000 * MS))
                .isTrue();
        return studio.edges.on(encoder.node).resources().find(name).session();
    }

    private long framesTaken() {
        return studio.cluster.node(encoder.node.name()).counter("ingest_frames_total");
    }
}
