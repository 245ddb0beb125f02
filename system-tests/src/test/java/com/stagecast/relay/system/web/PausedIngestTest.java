package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.browser.WhepPlayer;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that takes in RTP, and for a while does not get it or does not read it. */
class PausedIngestTest {
    private final Studio studio = new Studio(1);

    PausedIngestTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"paused", "cut off", "cut from the main", "behind a queue"})
    void aTwinThatMissesTheMainForAWhilePutsNoBackupOnAir(String how) {
        studio.declaresTwins = true;
        Studio.Encoder main = studio.new Encoder('A', 1, 1234);
        main.countFrom(1000);
        studio.run(1010);
        Studio.Encoder backup = studio.new Encoder('B', 2, 1234);
        backup.countFrom(9000);
        Node twin = backup.node;
        main.alsoSendTo(twin);
        backup.alsoSendTo(main.node);
        studio.run(1000);
        long sinceNs = studio.now();

        inEachPhase(ms -> {
            long endNs = studio.now() + ms * MS;
            switch (how) {
                case "paused" -> studio.edges.pause(twin, ms * MS);
                case "cut off" ->
                    studio.lost = (from, to) -> studio.now() < endNs && (isOf(twin, from) || isOf(twin, to));
                case "cut from the main" ->
                    studio.lost = (from, to) -> studio.now() < endNs && from.equals(main.address()) && isOf(twin, to);
                default -> studio.heldNs = to -> to.equals(rtpOf(twin)) ? Math.max(0, endNs - studio.now()) : 0;
            }
        });

        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("A");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(100);
    }

    @Test
    void aLoneNodeThatWasCutOffFromBothEncodersPutsNoBackupOnAir() {
        studio.new Encoder('A', 1, 1234).countFrom(1000);
        studio.run(1010);
        Studio.Encoder backup = studio.new Encoder('B', 1, 1234);
        studio.run(1000);
        long sinceNs = studio.now();

        inEachPhase(ms -> {
            long endNs = studio.now() + ms * MS;
            studio.lost = (_, to) -> studio.now() < endNs && to.equals(rtpOf(backup.node));
        });

        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("A");
    }

    @Test
    void whatAnEncoderSentFirstDuringAPauseIsNotTakenForFresh() {
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234, false);
        studio.run(1000);

        studio.edges.pause(encoder.node, 3000 * MS);
        encoder.on = true;
        studio.run(4000);

        assertThat(studio.framesOf('A')).as("a second, and the 400 ms before").isBetween(25L, 70L);
    }

    /** The encoder's sequence wraps before the second twin begins, and the first then gets each packet later. */
    @Test
    void twinsThatHaveWaitedForTheFloorPlayNothingTwice() {
        studio.declaresTwins = true;
        studio.cluster.ok(new Write.GrantFloor("final", "other"));
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234, false);
        Node twin = studio.new Encoder('B', 2, 1234, false).node;
        encoder.countFrom(65_480);
        encoder.on = true;
        studio.run(2000);
        encoder.alsoSendTo(twin);
        studio.run(1000);

        studio.heldNs = to -> to.equals(rtpOf(encoder.node)) ? 80 * MS : 0;
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(2000);

        assertThat(studio.mediaTimesUs()).hasSizeGreaterThan(50).doesNotHaveDuplicates();
    }

    @Test
    void encodersOfOneSsrcThatEachReachOneBrokerDoNotTakeTurns() {
        Studio.Encoder main = studio.new Encoder('A', 1, 1234);
        studio.run(1000);
        Studio.Encoder backup = studio.new Encoder('B', 2, 1234);
        studio.run(1000);
        Address brokerA = studio.broker(Lane.A).addressOf(Role.BROKER);
        Address brokerB = studio.broker(Lane.B).addressOf(Role.BROKER);

        studio.lost = (from, to) ->
                (isOf(main.node, from) && to.equals(brokerA)) || (isOf(backup.node, from) && to.equals(brokerB));
        studio.run(4000);
        assertThat(studio.sourcesSince(studio.now() - 3000 * MS))
                .as("the encoders on air while both cuts last")
                .hasSize(1);

        studio.lost = (_, _) -> false;
        studio.run(2000);
        backup.on = false;
        studio.run(1000);
        assertThat(studio.gapMsSince(studio.now() - 6000 * MS)).isLessThan(500);
    }

    @Test
    void aWhipEncoderThatKeepsRestartingEvictsNoRegistration() throws Exception {
        Studio.Encoder waiting = studio.new Encoder('A', 1, 1234, false);
        studio.new Encoder('B', 2, 5678);
        studio.run(1000);
        Studio.Encoder whip = studio.new Encoder('C', 0, 9, false);
        String token = studio.cluster.token("cy", "final", Claims.Access.SPEAKER);
        String offer = WhepPlayer.offer(new DtlsIdentity(), 1).replace("recvonly", "sendonly");

        for (int run = 0; run < 10; run++) {
            studio.edges.on(waiting.node).publish(token, new Description(offer), Declaration.NONE, whip);
            studio.run(200);
        }

        assertThat(waiting.ended).isNull();
        assertThat(whip.ended).isEqualTo(Reason.REPLACED);
    }

    @Test
    void aBackupThatLosesEveryOtherPacketTakesOverInTime() {
        Studio.Encoder main = studio.new Encoder('A', 1, 1234);
        studio.run(1000);
        Studio.Encoder backup = studio.new Encoder('B', 1, 1234);
        studio.lost = (from, _) -> from.equals(backup.address()) && backup.sent % 2 == 0;
        studio.run(1000);
        long sinceNs = studio.now();

        main.on = false;
        studio.run(1500);

        assertThat(studio.gapMsSince(sinceNs)).isLessThan(400);
    }

    /** So that the packet that comes first afterwards is now the main's and now the backup's. */
    private void inEachPhase(LongConsumer troubleForMs) {
        for (long ms : new long[] {250, 260, 310, 900}) {
            for (int phase = 0; phase < 3; phase++) {
                troubleForMs.accept(ms);
                studio.run(ms + 967);
            }
        }
    }

    private static boolean isOf(Node node, Address address) {
        return address.equals(node.address().withPort(address.port()));
    }

    private static Address rtpOf(Node node) {
        return node.address().withPort(node.address().port() + RtpPort.OFFSET);
    }
}
