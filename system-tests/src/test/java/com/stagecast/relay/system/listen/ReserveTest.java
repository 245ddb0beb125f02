package com.stagecast.relay.system.listen;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A standby is a reservation: the room for a lost machine's listeners is spread evenly, and lies above the seats. */
class ReserveTest {
    @Test
    void standbysAreEvenAgainAfterARestartAndNobodyHearsThemMove() {
        Show show = new Show(Scale.of(1, 4, 200), 1);
        show.seat(120, 20);
        show.seat(120, 20);
        show.seat(200, 20);
        SimNode restarted = server(show, 0);
        show.kill(restarted);
        show.run(3000);
        show.phones.forEach(Phone::startCounting);

        show.cluster.fleet().start(restarted.node());
        show.run(8000);

        for (int owner = 1; owner < 4; owner++) {
            long share = count(server(show, owner), "listeners") / 3;
            assertThat(standbysBehind(show, server(show, owner)).values())
                    .hasSize(3)
                    .allSatisfy(each -> assertThat(each).isBetween(share * 7 / 8 - 1, share * 9 / 8 + 1));
        }
        assertThat(show.moves()).isZero();
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void aSoldOutCellKeepsEverybodyWhenItsLargestMachineIsLost() {
        Show show = new Show(Scale.of(1, 4, 70).with(new Servers(List.of(2, 1, 1), 0, 0)), 2);
        soldOut(show, 280);
        assertThat(List.of(server(show, 2), server(show, 3)))
                .allSatisfy(each -> assertThat(count(each, "inheritance")).isEqualTo(70));

        show.kill(server(show, 0));
        show.kill(server(show, 1));
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
        assertThat(List.of(server(show, 2), server(show, 3)))
                .allSatisfy(each -> assertThat(count(each, "listeners")).isEqualTo(140));
        assertThat(show.phones).allMatch(phone -> phone.machine.standby() != null);
    }

    @Test
    void aSmallRoomThatFillsItsServerIsNotLeftToOneStandby() {
        Show show = new Show(Scale.of(1, 3, 12), 3);
        soldOut(show, 36);

        assertThat(show.nodes(Role.VOICE, 0))
                .allSatisfy(
                        each -> assertThat(standbysBehind(show, each).values()).containsExactly(6L, 6L));
    }

    @Test
    @Slow
    void theSeatsOfAServerThatIsBackGoToThoseInTheReserveAndNotToNewcomers() {
        Show show = new Show(Scale.of(1, 3, 60), 4);
        List<Phone> seated = soldOut(show, 180);
        List<Phone> newcomers = arrive(show, 60);
        SimNode restarted = server(show, 0);
        show.kill(restarted);
        show.run(3000);
        seated.forEach(Phone::startCounting);

        show.cluster.fleet().start(restarted.node());
        show.run(25_000);

        assertThat(show.nodes(Role.VOICE, 0))
                .allSatisfy(each -> assertThat(count(each, "listeners")).isBetween(58L, 62L));
        assertThat(newcomers).allMatch(phone -> phone.played == 0);
        assertThat(seated).allMatch(phone -> phone.missed == 0 && phone.gapMs() <= 60);
    }

    @Test
    void aSoldOutCellCanBeForcedToDrainIntoItsReserve() {
        Show show = new Show(Scale.of(1, 3, 40), 5);
        soldOut(show, 120);

        show.cluster.ok(
                new Write.Drain(Write.Target.NODE, server(show, 0).node().name(), 5000, true));
        show.run(3000);

        assertThat(count(server(show, 0), "listeners")).isZero();
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void aListenerWhoHasUsedItsStandbyHasAnotherAtOnce() {
        Show show = new Show(Scale.of(1, 4, 200), 6);
        Phone phone = show.seat(200, 20).getFirst();

        show.kill(show.serverOf(phone));
        show.world.runUntil(() -> phone.moves > 0, 2_000_000_000L);
        show.run(4 * 20);

        assertThat(phone.machine.standby()).isNotNull();
    }

    @Test
    void aCellOfTwoMachinesSaysThatItHasNoReserve() {
        assertThat(new Show(Scale.of(1, 3, 10), 7).count("cell_has_reserve")).isEqualTo(3);
        assertThat(new Show(Scale.of(1, 4, 10).with(new Servers(List.of(2, 2), 0, 0)), 7).count("cell_has_reserve"))
                .isZero();
    }

    static List<Phone> arrive(Show show, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> show.phone(show.token("fan" + show.phones.size()), ListenerOptions.DEFAULT, 20))
                .toList();
    }

    private static List<Phone> soldOut(Show show, int seats) {
        List<Phone> crowd = arrive(show, seats);
        show.run(8000);
        assertThat(show.count("listeners")).isEqualTo(seats);
        crowd.forEach(Phone::startCounting);
        return crowd;
    }

    private static Map<String, Long> standbysBehind(Show show, SimNode owner) {
        return show.phones.stream()
                .filter(phone -> show.serverOf(phone) == owner)
                .collect(groupingBy(phone -> String.valueOf(phone.machine.standby()), counting()));
    }

    private static SimNode server(Show show, int index) {
        return show.nodes(Role.VOICE, 0).get(index);
    }

    private static long count(SimNode server, String name) {
        return server.process().counters().get(name).value();
    }
}
