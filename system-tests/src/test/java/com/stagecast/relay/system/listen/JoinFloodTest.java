package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two servers whose workers are so slow that a few hundred joins a second are ten times their capacity. */
class JoinFloodTest {
    private static final long WORK_NS = 8 * Timing.MS;

    /** A join is three pieces of work: its key exchange, its token and its receipt. */
    private static final int JOINS_PER_SECOND = (int) (2 * Timing.SECOND / (3 * WORK_NS));

    private static final int FLOOD_PER_SECOND = 10 * JOINS_PER_SECOND;

    private final Show show = new Show(Scale.of(1, 2, 5000), 1);
    private final List<Phone> seated = show.seat(10, 20);
    private final List<Phone> visitors = new ArrayList<>();
    private int joined;

    JoinFloodTest() {
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(WORK_NS));
    }

    @Test
    void aSlowServerSpendsItsTimeOnlyOnThoseWhoAreStillWaiting() {
        offer(FLOOD_PER_SECOND, 2);
        joined = 0;
        offer(FLOOD_PER_SECOND, 3);

        assertThat(joined).isGreaterThan(3 * JOINS_PER_SECOND * 9 / 10);
        assertThat(visitors).noneMatch(visitor -> visitor.causes.contains(Cause.UNREACHABLE));
        assertThat(seated).allMatch(phone -> phone.gapMs() <= 21);
    }

    @Test
    void inAFloodTheDoorsTurnTheExcessAwayAndAfterItNobody() {
        offer(FLOOD_PER_SECOND, 1);
        floodWithProbes();
        offer(FLOOD_PER_SECOND, 3);
        joined = 0;
        int first = visitors.size();
        offer(FLOOD_PER_SECOND, 2);
        List<Phone> late = List.copyOf(visitors.subList(first, visitors.size()));

        assertThat(joined).isGreaterThan(2 * JOINS_PER_SECOND * 9 / 10);
        assertThat(late)
                .filteredOn(visitor -> visitor.sent == 1 && visitor.causes.contains(Cause.OVERLOADED))
                .hasSizeGreaterThan(late.size() * 8 / 10);
        assertThat(seated).allMatch(phone -> phone.gapMs() <= 21);

        visitors.forEach(visitor -> visitor.process.kill());
        show.run(2500);
        visitors.clear();
        offer(JOINS_PER_SECOND / 2, 1);
        show.run(500);
        assertThat(visitors).allMatch(visitor -> visitor.played > 0 && !visitor.causes.contains(Cause.OVERLOADED));
    }

    @Test
    void probesTakeNobodysTurn() {
        floodWithProbes();
        offer(JOINS_PER_SECOND / 2, 1);
        show.run(500);

        assertThat(visitors).allMatch(visitor -> visitor.played > 0 && !visitor.causes.contains(Cause.OVERLOADED));
        assertThat(show.count("locates_told_to_wait_total")).isZero();
    }

    @Test
    void aQueuedHelloThatIsRepeatedTakesNoSecondTurn() {
        Set<Address> repeaters = new HashSet<>();
        show.loses = (from, to, datagram) -> {
            if (datagram[0] == Datagram.HELLO && repeaters.add(from)) {
                for (int ms = 1; ms <= 50; ms++) {
                    show.world.after(ms * Timing.MS, () -> show.world.send(from, to, datagram));
                }
            }
            return false;
        };
        for (int n = 0; n < JOINS_PER_SECOND / 5; n++) {
            visitors.add(new Phone(show, show.token("visitor" + n), ListenerOptions.DEFAULT, 20));
        }
        show.run(1000);

        assertThat(repeaters).hasSameSizeAs(visitors);
        assertThat(visitors).allMatch(visitor -> visitor.played > 0 && !visitor.causes.contains(Cause.OVERLOADED));
        assertThat(show.count("dropped_total:busy")).isZero();
    }

    /** Sends each server 100,000 in the next second. */
    private void floodWithProbes() {
        Address from = show.cluster.freshAddress();
        for (SimNode server : show.nodes(Role.VOICE, 0)) {
            for (long afterNs = 0; afterNs < Timing.SECOND; afterNs += 10_000) {
                byte[] probe = probe(1 + afterNs);
                show.world.after(
                        afterNs, () -> show.world.send(from, server.process().address(), probe));
            }
        }
    }

    private static byte[] probe(long session) {
        return new Writer()
                .u8(Datagram.PROBE)
                .u64(session)
                .u8(Datagram.VERSION)
                .choice(Caller.TOKEN)
                .padTo(400)
                .toBytes();
    }

    private void offer(int perSecond, int seconds) {
        for (int n = 0; n < perSecond * seconds; n++) {
            Phone visitor = new Phone(show, show.token("visitor" + show.byAddress.size()), ListenerOptions.DEFAULT, 20);
            visitor.onPlay = _ -> {
                joined += visitor.played == 1 ? 1 : 0;
                visitor.leave();
            };
            visitors.add(visitor);
            show.world.runFor(Timing.SECOND / perSecond);
        }
    }
}
