package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A listener whose own device is late blames neither its server nor its link. */
class SlowDeviceTest {
    private final Show show = new Show(1, 3, 1);

    @Test
    void oneThatCannotKeepUpGetsEveryFrameInFewerDatagramsUntilItCan() {
        List<Phone> crowd = show.seat(6, 20);
        Phone slow = crowd.getFirst();
        show.run(3000);
        readInTurn(slow, new SlowHost(show.world, 24 * MS, Stream.empty()));
        show.run(3000);

        assertThat(slow.missed).isZero();
        assertThat(slow.gapMs()).isLessThan(160);
        assertThat(show.count("covers_total")).isZero();
        assertThat(show.count("slow_links_total")).isZero();
        crowd.forEach(Phone::startCounting);
        show.run(3000);
        assertThat(slow.receivedAudio).isBetween(24L, 26L);
        assertThat(crowd.getLast().receivedAudio).isBetween(149L, 151L);

        show.loses = (_, _, _) -> false;
        show.run(8000);
        assertThat(slow.missed).isZero();
        slow.startCounting();
        show.run(1000);
        assertThat(slow.receivedAudio).isBetween(49L, 51L);
    }

    @Test
    void oneThatHasOnlyStalledKeepsItsBundleAndAsksForNoCover() {
        Phone phone = show.seat(1, 20).getFirst();
        for (int stall = 0; stall < 5; stall++) {
            show.run(2000);
            phone.process.pause();
            show.run(600);
            phone.process.resume();
        }
        show.run(1000);

        assertThat(show.count("covers_total")).isZero();
        assertThat(show.count("slow_links_total")).isZero();
        assertThat(show.count("slow_devices_total")).isZero();
    }

    @Test
    @Slow
    void listenersOnStarvedHostsKeepTheirLimits() throws IOException {
        assertThat(SeedRun.run(Scenario.read(Path.of("../scenarios/starved-listeners.toml")))
                        .violations())
                .isEmpty();
    }

    private void readInTurn(Phone phone, SlowHost device) {
        show.loses = (from, to, datagram) -> {
            if (!to.equals(phone.process.address())) {
                return false;
            }
            phone.carry(
                    false,
                    datagram,
                    linkNs -> show.world.after(linkNs, () -> {
                        long cameNs = show.world.nowNs();
                        show.world.after(
                                device.admit(),
                                () -> phone.process.post(
                                        () -> phone.process.deliver(phone.machine, from, datagram, cameNs)));
                    }));
            return true;
        };
    }
}
