package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.KnownIssue;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A queue builds up between a listener and its server alone, just after the join, when a crowd could explain it. */
class SettlingTest {
    private final Show show = new Show(1, 4, 1);
    private long queueMs;
    private boolean isReleasing;

    @ParameterizedTest
    @CsvSource({"40, 25", "40, 450", "120, 25", "120, 450"})
    void aListenerTurnsToAStandbyThatIsNotBehindTheQueue(long rttMs, long growthMs) {
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, rttMs);
        phone.awaitFirstFrameMs();
        show.run(200);
        queue(show.serverOf(phone).process().address(), phone.process.address());

        while (queueMs < 450) {
            queueMs += growthMs;
            show.run(50);
        }
        show.run(3000);

        assertThat(phone.gapMs()).isLessThan(500);
    }

    @Test
    @KnownIssue("frames missed")
    void aLostDatagramIsRepairedMeanwhile() {
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 10);
        phone.awaitFirstFrameMs();
        show.run(200);
        queue(_ -> true, phone.process.address());
        for (; queueMs < 125; queueMs += 25) {
            show.run(50);
        }
        show.run(500);
        show.loses = (_, to, _) -> to.equals(phone.process.address());
        show.run(20);
        show.loses = (_, _, _) -> false;
        show.run(1000);

        assertThat(phone.missed).as("frames missed").isZero();
    }

    /** The crowd slows its standby too, though far less. */
    @Test
    void aStandbyThatIsOnlyMuchQuickerThanTheServerWillDo() {
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 10);
        phone.awaitFirstFrameMs();
        show.run(200);
        Address server = show.serverOf(phone).process().address();
        show.accessNs = (from, to) -> from.equals(phone.process.address()) && !to.equals(server) ? 120 * Timing.MS : 0;
        queue(server, phone.process.address());

        for (; queueMs < 450; queueMs += 25) {
            show.run(50);
        }
        show.run(3000);

        assertThat(phone.gapMs()).isLessThan(500);
    }

    @Test
    void theSpareWillDoIfTheStandbyIsBehindAQueueToo() {
        Set<Address> serverAndStandby = new HashSet<>();
        show.loses = (from, to, datagram) -> {
            if (datagram[0] == Datagram.HELLO && show.byAddress.containsKey(from)) {
                serverAndStandby.add(to);
            }
            return false;
        };
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 20);
        phone.awaitFirstFrameMs();
        show.run(200);
        assertThat(serverAndStandby).hasSize(2);
        queue(serverAndStandby::contains, phone.process.address());

        for (; queueMs < 450; queueMs += 25) {
            show.run(50);
        }
        show.run(3000);

        assertThat(phone.gapMs()).isLessThan(500);
    }

    /** The first queue stands in front of every server, and drains only so far that the audio can be played. */
    @Test
    void aStandbyThatWasSlowInOneSilenceIsAskedAgainInTheNext() {
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 20);
        phone.awaitFirstFrameMs();
        show.run(200);
        queue(_ -> true, phone.process.address());
        for (; queueMs < 450; queueMs += 25) {
            show.run(50);
        }
        for (; queueMs > 200; queueMs -= 25) {
            show.run(50);
        }
        show.run(500);
        phone.startCounting();

        queue(show.serverOf(phone).process().address(), phone.process.address());
        for (; queueMs < 450; queueMs += 25) {
            show.run(50);
        }
        show.run(3000);

        assertThat(phone.gapMs()).isLessThan(500);
    }

    private void queue(Address server, Address phone) {
        queue(server::equals, phone);
    }

    private void queue(Predicate<Address> servers, Address phone) {
        show.loses = (from, to, datagram) -> {
            if (isReleasing || !servers.test(from) || !to.equals(phone)) {
                return false;
            }
            show.world.after(queueMs * Timing.MS, () -> {
                isReleasing = true;
                show.world.send(from, to, datagram);
                isReleasing = false;
            });
            return true;
        };
    }
}
