package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that are told to send one frame a datagram, and have little time to spare. */
class FixedBundleTest {
    private final Show show = new Show(1, 2, 1);

    @Test
    void aServerThatWasHeldUpCatchesUpInOneDatagram() {
        SimNode server = serverOfOneListener();
        long datagrams =
                server.process().counters().get("audio_datagrams_total").value();
        long frames = server.process().counters().get("deliveries_total").value();

        server.process().pause();
        show.run(45);
        server.process().resume();

        assertThat(server.process().counters().get("deliveries_total").value() - frames)
                .isGreaterThanOrEqualTo(2);
        assertThat(server.process().counters().get("audio_datagrams_total").value() - datagrams)
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {240, 2000})
    void aServerThatDiesAtFullLoadIsLeftAsSoonAsAnyOther(int fullForMs) {
        SimNode server = serverOfOneListener();

        server.process().setLoad(1);
        show.run(fullForMs);
        show.kill(server);
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
    }

    private SimNode serverOfOneListener() {
        show.fixBundle(1);
        List<Phone> crowd = show.seat(1, 20);
        return show.serverOf(crowd.getFirst());
    }
}
