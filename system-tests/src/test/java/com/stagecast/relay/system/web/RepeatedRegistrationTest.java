package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.wire.Reason;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An RTP encoder's host repeats its registration from a timer, and the repeats reach the node together. */
class RepeatedRegistrationTest implements Client {
    private final List<Reason> ends = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 20})
    void leavesTheBackupRegistered(int apartMs) throws IOException {
        Studio studio = new Studio(1);
        Studio.Encoder main = studio.new Encoder('A', 1, 1);
        studio.run(1000);
        Studio.Encoder backup = studio.new Encoder('B', 1, 2);
        studio.run(1000);
        long sinceNs = studio.now();

        for (int repeat = 0; repeat < 20; repeat++) {
            String token = studio.cluster.token("cy", "final", Claims.Access.SPEAKER);
            studio.edges.on(main.node).registerRtp(1, false, token, this);
            studio.run(apartMs);
        }
        studio.run(2000);
        assertThat(backup.ended).isNull();
        assertThat(ends).isSubsetOf(Reason.OVERLOADED);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("A");

        main.on = false;
        studio.run(1000);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("AB");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    @Override
    public void onOpened(Session session, String answer) {}

    @Override
    public void onEnded(Reason reason, int retryMs) {
        ends.add(reason);
    }
}
