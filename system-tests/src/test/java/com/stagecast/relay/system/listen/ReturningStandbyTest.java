package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.sim.SimNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturningStandbyTest {
    /** A cell of two has no other to name, so listeners have given their standby up by the time that it is well again. */
    @ParameterizedTest
    @ValueSource(longs = {4000, 5000, 6000})
    void listenersWhoGaveUpTheOnlyOtherServerAreToldOfItsReturn(long lossyMs) {
        Show show = new Show(1, 2, 1);
        show.seat(60, 20);
        show.run(4000);
        SimNode own = show.serverOf(show.phones.getFirst());
        List<Phone> phones = show.phones.stream()
                .filter(phone -> show.serverOf(phone) == own)
                .toList();
        SimNode other = show.cluster.node(phones.getFirst().machine.standby());
        show.impose(other, Show.lossy(0.9));
        show.run(lossyMs);
        show.impose(other, Conditions.NONE);
        show.run(1500);

        show.kill(own);
        show.run(3000);

        assertThat(phones).allSatisfy(phone -> assertThat(phone.gapMs()).isLessThanOrEqualTo(500));
    }
}
