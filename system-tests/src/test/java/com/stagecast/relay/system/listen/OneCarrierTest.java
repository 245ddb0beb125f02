package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A minority of every server's listeners share a network that is full. They were the first to join. */
@Slow
class OneCarrierTest {
    private static final int LISTENERS = 400;
    private static final byte[] ANY = {};

    private final Show show = new Show(1, 4, 1);

    @ParameterizedTest
    @CsvSource({"20, 0.7", "20, 0.1", "80, 0.7"})
    void oneCarriersFullNetworkHarmsNoOtherListener(int customers, double share) {
        show.fixBundle(3);
        show.seat(LISTENERS, 20);
        show.run(3000);
        List<Phone> behind = show.phones.subList(0, customers);

        Bottleneck carrier = Bottleneck.ofDatagrams(show.world, share * customers * 50 / 3, 2000);
        show.accessNs = (from, to) ->
                behind.contains(show.byAddress.getOrDefault(from, show.byAddress.get(to))) ? carrier.admit(ANY) : 0;
        show.run(20_000);
        show.accessNs = (_, _) -> 0;
        show.run(5000);

        assertThat(behind).allMatch(phone -> phone.gapMs() > 500);
        assertThat(show.phones.subList(customers, LISTENERS))
                .allMatch(phone -> phone.missed == 0 && phone.moves == 0 && phone.gapMs() < 160);
        assertThat(show.count("network_overruns_total")).isZero();
        assertThat(show.count("gray_episodes_total")).isZero();

        behind.forEach(Phone::startCounting);
        show.run(2000);
        assertThat(behind).allMatch(phone -> phone.missed == 0 && phone.gapMs() < 160);
    }
}
