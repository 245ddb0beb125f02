package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An RTP encoder sends to two nodes, and its packets take much longer to one of them. */
class LaggingTwinTest {
    @ParameterizedTest
    @ValueSource(ints = {300, 550, 800})
    void theLossOfTheNearerNodeCostsTheLagAndNoFrame(int lagMs) throws IOException {
        Studio studio = new Studio(1);
        long sinceNs = loseTheNearerNode(studio, lagMs);

        List<Long> heardUs = studio.mediaTimesUs();
        assertThat(heardUs).isSorted().doesNotHaveDuplicates();
        assertThat(heardUs.getLast() - heardUs.getFirst()).isEqualTo(20_000L * (heardUs.size() - 1));
        assertThat(studio.gapMsSince(sinceNs)).isBetween((long) lagMs, lagMs + 50L);
    }

    private static long loseTheNearerNode(Studio studio, int lagMs) {
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234);
        Studio.Encoder twin = studio.new Encoder('A', 2, 1234, false);
        Address far = twin.node.address().withPort(twin.node.address().port() + RtpPort.OFFSET);
        studio.heldNs = to -> to.equals(far) ? lagMs * MS : 0;
        encoder.alsoSendTo(twin.node);
        studio.run(3000);
        long sinceNs = studio.now();

        studio.edges.kill(encoder.node);
        studio.run(3000);
        return sinceNs;
    }
}
