package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An RTP encoder sends to two nodes, and its packets take longer to one of them. */
class LaggingTwinTest {
    @ParameterizedTest
    @ValueSource(ints = {300, 550, 800})
    void theLossOfTheNearerNodeCostsTheLagAndNoFrame(int lagMs) throws IOException {
        Studio studio = new Studio(1);
        studio.declaresTwins = true;
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234);
        addTwin(studio, encoder, lagMs);
        studio.run(3000);
        long sinceNs = studio.now();

        studio.edges.kill(encoder.node);
        studio.run(3000);

        List<Long> heardUs = studio.mediaTimesUs();
        assertThat(heardUs).isSorted().doesNotHaveDuplicates();
        assertThat(heardUs.getLast() - heardUs.getFirst()).isEqualTo(20_000L * (heardUs.size() - 1));
        assertThat(studio.gapMsSince(sinceNs)).isBetween((long) lagMs, lagMs + 50L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80, 120, 160})
    void aNodeThatRestartsWhileTheEncoderPausesRepeatsNothing(int laterMs) throws IOException {
        Studio studio = new Studio(1);
        studio.declaresTwins = true;
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234);
        Node far = addTwin(studio, encoder, 100);
        studio.run(1000);
        encoder.on = false;
        studio.run(2000);
        studio.edges.kill(far);
        studio.edges.start(far);
        studio.run(3000 + laterMs);
        int before = studio.mediaTimesUs().size();

        encoder.on = true;
        studio.run(1000);

        assertThat(studio.mediaTimesUs()).hasSizeGreaterThan(before + 45).doesNotHaveDuplicates();
    }

    @Test
    void aNodeThatWasNotDeclaredATwinTakesOverAndRepeatsNothing() throws IOException {
        Studio studio = new Studio(1);
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234);
        addTwin(studio, encoder, 800);
        studio.run(3000);

        studio.edges.kill(encoder.node);
        studio.run(2000);

        assertThat(studio.mediaTimesUs()).doesNotHaveDuplicates();
        assertThat(studio.gapMsSince(studio.now() - 1000 * MS)).isLessThan(50);
    }

    @Test
    void aClipThatIsSentAgainLaterWithTheSameTimestampsIsNoTwinsReplay() throws IOException {
        Studio studio = new Studio(1);
        int sent = 0;
        for (int play = 0; play < 2; play++) {
            Studio.Encoder encoder = studio.new Encoder('A', 1, 1234, false);
            studio.run(2000);
            encoder.timeFrom(1_000_000);
            encoder.on = true;
            studio.run(1000);
            encoder.on = false;
            studio.run(100);
            encoder.registration.close();
            sent += encoder.sent;
        }

        assertThat(studio.framesOf('A')).isEqualTo(sent);
    }

    private static Node addTwin(Studio studio, Studio.Encoder encoder, int lagMs) {
        Node node = studio.new Encoder('A', 2, 1234, false).node;
        Address port = node.address().withPort(node.address().port() + RtpPort.OFFSET);
        studio.heldNs = to -> to.equals(port) ? lagMs * MS : 0;
        encoder.alsoSendTo(node);
        return node;
    }
}
