package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How many round trips and waits a join takes. */
class DiallingTest {
    private static final long RTT_MS = 100;

    private final Show show = new Show(1, 6, 1);
    private final List<SimNode> servers = show.nodes(Role.VOICE, 0);

    @Test
    void theFirstFrameTakesTwoRoundTripsAtADoorThatCarriesTheRoom() {
        for (int wave = 0; wave < 8; wave++) {
            show.seat(100, 20);
        }
        SimNode emptiest = servers.stream()
                .min(Comparator.comparingLong(this::listenersOf))
                .orElseThrow();

        Phone phone = show.phoneAt(List.of(emptiest), show.token("late"), ListenerOptions.DEFAULT, RTT_MS);
        List<Integer> sent = typesSentUntilSeated(phone);

        assertThat(phone.awaitFirstFrameMs() / RTT_MS).isEqualTo(2);
        assertThat(sent).containsExactly(Datagram.LOCATE, Datagram.HELLO);
    }

    @Test
    void aSmallRoomStaysOnOneServerAndTakesAThirdRoundTripAtOtherDoors() {
        SimNode home = show.serverOf(show.seat(1, 20).getFirst());
        for (SimNode door : servers) {
            Phone phone = show.phoneAt(List.of(door), show.token(door.node().name()), ListenerOptions.DEFAULT, RTT_MS);

            assertThat(phone.awaitFirstFrameMs() / RTT_MS).isEqualTo(door.equals(home) ? 2 : 3);
            assertThat(show.serverOf(phone)).isEqualTo(home);
        }
    }

    @Test
    void theOnlyDoorOfAUrlDoesNotFillUpBeforeTheOtherServers() {
        SimNode door = show.serverOf(show.seat(1, 20).getFirst());
        for (int n = 0; n < 400; n++) {
            show.phoneAt(List.of(door), show.token("late" + n), ListenerOptions.DEFAULT, 20);
            show.run(10);
        }

        assertThat(listenersOf(door)).isLessThan(200);
    }

    @Test
    void twoDeadServersCostOneShortWait() {
        SimNode door = aDoorThatIsNotTheRoomsServer();
        List<Address> dead = new ArrayList<>();
        show.loses = (from, to, datagram) -> {
            boolean isProbe = datagram[0] == Datagram.PROBE && show.byAddress.containsKey(from);
            if (isProbe && dead.size() < 2 && !dead.contains(to)) {
                dead.add(to);
            }
            return isProbe && dead.contains(to);
        };

        Phone phone = show.phoneAt(List.of(door), show.token("late"), ListenerOptions.DEFAULT, 20);

        assertThat(phone.awaitFirstFrameMs()).isLessThan(3 * 20 + 90 + 50);
        assertThat(dead).hasSize(2);
    }

    @Test
    void aDeadServerThatASlowDoorNamedCostsNoMoreThanThatDoorTook() {
        SimNode home = show.serverOf(show.seat(1, 20).getFirst());
        List<SimNode> doors =
                servers.stream().filter(server -> !server.equals(home)).toList();
        List<Address> probed = new ArrayList<>();
        show.accessNs = (_, to) -> probed.isEmpty() && show.byAddress.containsKey(to) ? 500 * MS : 0;
        List<Long> probedNs = new ArrayList<>();
        show.loses = (from, to, datagram) -> {
            boolean isProbe = datagram[0] == Datagram.PROBE && show.byAddress.containsKey(from);
            if (isProbe && !probed.contains(to)) {
                probed.add(to);
                probedNs.add(show.world.nowNs());
            }
            return isProbe && to.equals(probed.getFirst());
        };

        show.phoneAt(doors, show.token("late"), ListenerOptions.DEFAULT, 20).awaitFirstFrameMs();

        assertThat(probedNs.get(1) - probedNs.get(0)).isBetween(500 * MS, 600 * MS);
    }

    @Test
    void onlyOneOfSeveralServersThatMakeOffersGetsAHello() {
        Phone phone =
                show.phoneAt(List.of(aDoorThatIsNotTheRoomsServer()), show.token("late"), ListenerOptions.DEFAULT, 20);
        Set<Address> offering = new HashSet<>();
        Set<Address> greeted = new HashSet<>();
        show.loses = (from, to, datagram) -> {
            if (datagram[0] == Datagram.ROUTE) {
                phone.uplinkNs = 120 * MS; // so the first offer comes after the short wait
            } else if (datagram[0] == Datagram.OFFER && to.equals(phone.process.address())) {
                offering.add(from);
            } else if (datagram[0] == Datagram.HELLO && from.equals(phone.process.address()) && phone.moves == 0) {
                greeted.add(to);
            }
            return false;
        };
        long joinsBefore = show.count("joins_total");

        show.run(3000);

        assertThat(offering).hasSize(3);
        assertThat(greeted).hasSize(1);
        assertThat(show.count("joins_total")).isEqualTo(joinsBefore + 1);
        assertThat(phone.played).isPositive();
    }

    @Test
    void oneServersLongRetryDelayIsHonouredThereAndDoesNotKeepAListenerFromTheOthers() {
        SimNode home = show.serverOf(show.seat(1, 20).getFirst());
        Address busy = home.node().addressOf(Role.VOICE);
        List<SimNode> others =
                servers.stream().filter(server -> !server.equals(home)).toList();
        Phone phone = show.phoneAt(others, show.token("late"), ListenerOptions.DEFAULT, 20);
        List<byte[]> probes = new ArrayList<>();
        show.loses = (from, to, datagram) -> {
            boolean isProbe = datagram[0] == Datagram.PROBE && from.equals(phone.process.address()) && to.equals(busy);
            if (isProbe) {
                probes.add(datagram);
                show.world.send(to, from, busy(datagram, 5000));
            }
            return isProbe;
        };

        assertThat(phone.awaitFirstFrameMs()).isLessThan(2000);
        assertThat(probes).hasSize(1);
    }

    @Test
    void aRestThatAServerAskedForIsNotFollowedByALongPause() {
        SimNode door = aDoorThatIsNotTheRoomsServer();
        long busyUntilNs = show.world.nowNs() + 2500 * MS;
        show.loses = (from, to, datagram) -> {
            boolean isTurnedAway = datagram[0] == Datagram.PROBE
                    && show.byAddress.containsKey(from)
                    && show.world.nowNs() < busyUntilNs;
            if (isTurnedAway) {
                show.world.send(to, from, busy(datagram, 5000));
            }
            return isTurnedAway;
        };
        for (int n = 0; n < 20; n++) {
            show.phoneAt(List.of(door), show.token("late" + n), ListenerOptions.DEFAULT, 20);
        }

        show.run(2 * Budgets.LONGEST_REST_NS / MS + 500);

        assertThat(show.phones.stream().filter(phone -> phone.played == 0).count())
                .isZero();
    }

    private static byte[] busy(byte[] probe, int forMs) {
        return new Writer()
                .u8(Datagram.BUSY)
                .raw(probe, 1, Long.BYTES)
                .u16(forMs)
                .toBytes();
    }

    private SimNode aDoorThatIsNotTheRoomsServer() {
        SimNode home = show.serverOf(show.seat(1, 20).getFirst());
        return servers.get(home.equals(servers.getFirst()) ? 1 : 0);
    }

    private long listenersOf(SimNode server) {
        return server.process().counters().get("listeners").value();
    }

    private List<Integer> typesSentUntilSeated(Phone phone) {
        List<Integer> types = new ArrayList<>();
        show.loses = (from, _, datagram) -> {
            if (from.equals(phone.process.address()) && phone.moves == 0) {
                types.add((int) datagram[0]);
            }
            return false;
        };
        return types;
    }
}
