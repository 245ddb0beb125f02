package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinTest {
    @Test
    void aJoinIsListedOnceAndHearsAtOnceAndALeaveFreesEverything() {
        Show show = new Show(2, 2, 1);
        Phone phone = join(show, show.token("ann"));

        assertThat(show.world.runUntil(() -> phone.played > 0, 200 * Timing.MS)).isTrue();
        show.run(1000);
        assertThat(show.listed()).isEqualTo(1);
        assertThat(phone.states).containsExactly(ListenerState.LISTENING);

        phone.leave();
        show.run(3000);
        assertThat(show.listed()).isZero();
        assertThat(show.count("listeners") + show.count("standbys") + show.count("rooms"))
                .isZero();
    }

    @Test
    void aBadTokenIsRefusedByNameAndGetsNoAudio() {
        Show show = new Show(2, 2, 2);
        long nowMs = show.cluster.wallMs();
        Claims claims = new Claims("ann", Show.ROOM, Claims.Access.LISTENER, nowMs, nowMs + 60_000);
        Phone forged = join(show, new Minter(SigningKey.generate(show.world.random())).mint(claims));
        Phone expired = join(show, token(show, "bob", nowMs - Claims.LEEWAY_MS - 1000));
        Phone admin = join(show, show.cluster.token("cat", Show.ROOM, Claims.Access.ADMIN));
        Phone lost = join(show, show.cluster.token("dan", "no such room", Claims.Access.LISTENER));

        show.run(8000);

        assertThat(List.of(forged, expired, admin, lost))
                .allMatch(phone -> phone.machine.state() == ListenerState.ENDED && phone.receivedAudio == 0)
                .extracting(phone -> phone.machine.cause())
                .containsExactly(Cause.BAD_TOKEN, Cause.TOKEN_EXPIRED, Cause.WRONG_ROLE, Cause.NO_SUCH_ROOM);
        assertThat(show.listed()).isZero();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> join(show, show.token("ann") + "A".repeat(900)))
                .withMessageContaining("at most");
    }

    @Test
    void anExpiredTokenResumesInAnyCellButCannotJoinAfresh() {
        Show show = new Show(3, 2, 3);
        String token = token(show, "ann", show.cluster.wallMs() - Claims.LEEWAY_MS + 2000);
        Phone phone = show.phone(token, ListenerOptions.DEFAULT.preferring(show.cell(0)), 20);
        show.run(3000);

        phone.offline = true;
        show.run(9000);
        phone.offline = false;
        show.run(4000);
        assertThat(phone.machine.state()).isEqualTo(ListenerState.LISTENING);

        show.nodes(Role.VOICE, 0).forEach(show::kill);
        show.run(3000);
        assertThat(phone.machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(phone.machine.seating().cell()).isNotEqualTo(show.cell(0));

        phone.process.kill();
        ListenerOptions resuming = ListenerOptions.DEFAULT.resuming(phone.machine.receipt());
        Phone afresh = join(show, token);
        Phone borrower = show.phone(token(show, "bob", 0), resuming, 20);
        Phone resumed = show.phone(token, resuming, 20);
        show.run(4000);
        assertThat(afresh.machine.cause()).isEqualTo(Cause.TOKEN_EXPIRED);
        assertThat(borrower.machine.cause()).isEqualTo(Cause.TOKEN_EXPIRED);
        assertThat(resumed.machine.seating().generation())
                .isGreaterThan(phone.machine.seating().generation());
    }

    @Test
    void aFullClusterRefusesAloudAndSeatsThoseWhoWaitAsSeatsComeFree() {
        Show show = new Show(Scale.of(1, 2, 10), 4);
        List<Phone> seated = show.seat(20, 20);
        List<Phone> waiting = IntStream.range(0, 20)
                .mapToObj(n -> join(show, show.token("late" + n)))
                .toList();

        show.run(10_000);
        assertThat(waiting).allSatisfy(phone -> {
            assertThat(phone.machine.cause()).isEqualTo(Cause.OVERLOADED);
            assertThat(phone.receivedAudio).isZero();
            assertThat(phone.sent).isLessThan(60);
        });
        assertThat(show.listed()).isEqualTo(20);
        assertThat(seated).allMatch(phone -> phone.gapMs() <= 21);

        seated.forEach(Phone::leave);
        show.run(5000);
        assertThat(waiting).allMatch(phone -> phone.played > 0);
    }

    @Test
    void withoutItsDirectoryAJoinHoldsNoSeatAndGetsNoAudio() {
        Show show = new Show(1, 2, 5);
        Phone seated = show.seat(1, 20).getFirst();
        show.cluster.nodes(Role.DIRECTORY).forEach(show::kill);
        Phone phone = join(show, show.token("ann"));

        show.run(6000);
        assertThat(phone.machine.cause()).isEqualTo(Cause.UNAVAILABLE);
        assertThat(phone.receivedAudio).isZero();
        assertThat(show.count("listeners") + show.count("joining")).isEqualTo(1);

        show.cluster.nodes(Role.DIRECTORY).forEach(node -> show.cluster.fleet().start(node.node()));
        show.run(6000);
        assertThat(phone.played).isPositive();
        assertThat(show.listed()).isEqualTo(2);
        assertThat(seated.gapMs()).isLessThanOrEqualTo(21);
    }

    @Test
    void everyJoinGetsThroughALinkThatLosesAThirdAndIsListedOnce() {
        Show show = new Show(2, 2, 6);
        for (int n = 0; n < 40; n++) {
            join(show, show.token("fan" + n)).loss = 0.33;
        }

        show.run(15_000);
        show.phones.forEach(phone -> phone.loss = 0);
        show.run(9000);

        assertThat(show.phones).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
        assertThat(show.listed()).isEqualTo(40);
        assertThat(show.count("listeners")).isEqualTo(40);
    }

    @Test
    void anAddressThatChangesInMidHandshakeStillHearsWithinASecond() {
        Show show = new Show(1, 2, 14);
        Phone phone = join(show, show.token("ann"));
        boolean[] changed = {false};
        show.loses = (_, _, datagram) -> {
            if (datagram[0] == Datagram.HELLO && !changed[0]) {
                changed[0] = true;
                show.world.after(0, phone::rebind);
                return true;
            }
            return false;
        };

        assertThat(show.world.runUntil(() -> phone.played > 0, Timing.SECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHelloThatOutwaitedItsListenerDoesNotUnseatTheJoinThatFollowed(int servers) {
        Show show = new Show(1, servers, 31);
        Map<Address, byte[]> heldUp = new HashMap<>();
        show.loses = (from, to, datagram) -> {
            if (heldUp.isEmpty() && datagram[0] == Datagram.HELLO && show.byAddress.containsKey(from)) {
                heldUp.put(to, datagram.clone());
            }
            return heldUp.containsKey(to) && show.byAddress.containsKey(from);
        };
        Phone phone = join(show, show.token("ann"));
        show.run(800); // It has given up by now, and its goodbye is lost too.
        if (servers == 1) {
            show.loses = (_, _, _) -> false;
        }
        show.run(1300);
        assertThat(phone.played).isPositive();
        phone.startCounting();

        show.loses = (_, _, _) -> false;
        heldUp.forEach((server, hello) -> phone.process.send(server, hello, hello.length));
        show.run(3000);

        assertThat(show.count("commits_failed_total:overtaken")).isOne();
        assertThat(phone.moves).isZero();
        assertThat(phone.missed).isZero();
        assertThat(show.listed()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {32, 1, 2})
    @Slow
    void doorsSendFewNewcomersToAServerThatHasALine(long seed) {
        Show show = new Show(Scale.of(1, 2, 4000), seed);
        show.seat(200, 20);
        show.nodes(Role.VOICE, 0).getFirst().process().setWorkNs(5 * Timing.MS);
        arrive(show, 400);

        List<Phone> late = arrive(show, 400);
        show.run(500);

        assertThat(late).filteredOn(phone -> phone.played > 0).hasSizeGreaterThan(400 * 9 / 10);
    }

    private static List<Phone> arrive(Show show, int count) {
        List<Phone> crowd = new ArrayList<>();
        while (crowd.size() < count) {
            crowd.add(join(show, show.token("fan" + show.phones.size())));
            show.run(2);
        }
        return crowd;
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 2, 5, 8})
    void aBlockedNetworkIsNamedAndNeverCalledConnected(long seed) {
        Show show = new Show(1, 2, seed);
        Phone blocked = join(show, show.token("ann"));
        blocked.offline = true;
        show.loses = (_, _, datagram) -> datagram[0] == Datagram.AUDIO;
        Phone unheard = join(show, show.token("bob"));

        show.run(2000);
        assertThat(blocked.machine.cause()).isEqualTo(Cause.UNREACHABLE);
        show.run(8000);
        assertThat(blocked.states).containsOnly(ListenerState.JOINING);
        assertThat(unheard.machine.state()).isEqualTo(ListenerState.JOINING);
    }

    @Test
    void aSecondDeviceReplacesTheFirstWhichDoesNotFightBack() {
        Show show = new Show(1, 3, 8);
        Phone first = join(show, show.token("ann"));
        show.run(1000);
        Phone second = join(show, show.token("ann"));

        show.run(5000);

        assertThat(first.machine.cause()).isEqualTo(Cause.REPLACED);
        assertThat(second.states).containsExactly(ListenerState.LISTENING);
        assertThat(show.count("listeners")).isEqualTo(1);
    }

    @Test
    void aReplacedDeviceThatMissesTheWordLearnsItWithoutTakingItsStandbysSeat() {
        Show show = new Show(1, 2, 9);
        Phone first = join(show, show.token("ann"));
        show.run(2000);
        first.startCounting();
        Address server = show.serverOf(first).process().address();
        show.loses = (from, to, datagram) ->
                from.equals(server) && to.equals(first.process.address()) && datagram[0] == Datagram.SEALED;

        join(show, show.token("ann"));
        for (int ms = 0; show.count("ended_total:replaced") == 0; ms += 5) {
            assertThat(ms).as("time until the first device is replaced").isLessThan(5000);
            show.run(5);
        }
        show.loses = (_, _, _) -> false;
        show.run(1000);

        assertThat(first.machine.cause()).isEqualTo(Cause.REPLACED);
        assertThat(first.moves).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovedListenerIsToldAndCannotComeBack(boolean missesTheWord) {
        Show show = new Show(2, 2, 9);
        String token = show.token("ann");
        Phone phone = join(show, token);
        show.run(2000);

        phone.offline = missesTheWord;
        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "ann"));
        show.run(100);
        phone.startCounting();
        show.run(4000);
        phone.offline = false;
        Phone again = show.phone(token, ListenerOptions.DEFAULT.resuming(phone.machine.receipt()), 20);
        show.run(5000);

        assertThat(List.of(phone, again)).allMatch(each -> each.machine.cause() == Cause.REMOVED);
        assertThat(phone.receivedAudio + again.receivedAudio).isZero();
    }

    @Test
    void theEndOfARoomIsToldAndLeavesNothingBehind() {
        Show show = new Show(2, 2, 10);
        List<Phone> crowd = show.seat(12, 20);

        show.cluster.ok(new Write.EndRoom(Show.ROOM));
        show.run(1000);
        assertThat(crowd).allMatch(phone -> phone.causes.equals(List.of(Cause.ROOM_ENDED)));

        show.run(3000);
        assertThat(show.count("listeners") + show.count("standbys") + show.count("rooms"))
                .isZero();
    }

    @Test
    void listenersWhoVanishAreForgottenWithin10Seconds() {
        Show show = new Show(1, 2, 11);
        List<Phone> crowd = show.seat(30, 20);

        crowd.forEach(phone -> phone.process.kill());
        long goneNs = show.world.nowNs();
        show.run(10_000);

        assertThat(crowd).allMatch(phone -> phone.lastReceivedNs - goneNs < 8 * Timing.SECOND);
        assertThat(show.listed()).isZero();
        assertThat(show.count("listeners") + show.count("standbys")).isZero();
    }

    @Test
    void aRenewalThatWaitedOutAServersPauseRenewsNothing() {
        Show show = new Show(1, 1, 13);
        Phone phone = show.seat(1, 20).getFirst();
        show.cluster.fleet().pause(show.serverOf(phone).node());
        show.run(500);

        phone.process.kill();
        long goneNs = show.world.nowNs();
        show.run(3000);
        show.cluster.fleet().resume(show.serverOf(phone).node());
        show.run(10_000);

        assertThat(phone.lastReceivedNs - goneNs).isLessThan(8 * Timing.SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"server", "cell", "room", "application"})
    void aPlannedMoveLosesNoFrame(String what) {
        Show show = new Show(2, 3, 12);
        List<Phone> crowd = show.seat(30, 60);
        String server = crowd.getFirst().machine.seating().server();
        // The other cell is ahead, so the old server still holds frames that the new one never had.
        Conditions behind = Show.delayed(15);
        show.nodes(Role.BRIDGE, 0).forEach(bridge -> show.impose(bridge, behind));

        switch (what) {
            case "server" -> show.cluster.ok(new Write.Drain(Write.Target.NODE, server, 4000));
            case "cell" -> show.cluster.ok(new Write.Drain(Write.Target.CELL, show.cell(0), 4000));
            case "room" -> show.cluster.ok(new Write.AssignCells(Show.ROOM, List.of(show.cell(1))));
            default -> crowd.forEach(phone -> phone.process.post(() -> phone.machine.moveTo(show.cell(1))));
        }
        show.run(3900);

        assertThat(show.cluster.node(server).counter("listeners")).isZero();
        assertThat(show.cluster.node(server).counter("standbys")).isZero();
        assertThat(show.mostMissed()).isZero();
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(40);
        assertThat(crowd).allMatch(phone -> phone.states.isEmpty() && phone.machine.standby() != null);
        assertThat(show.listed()).isEqualTo(30);
    }

    private static Phone join(Show show, String token) {
        return show.phone(token, ListenerOptions.DEFAULT, 20);
    }

    private static String token(Show show, String name, long expiresAtMs) {
        return show.cluster.token(
                new Claims(name, Show.ROOM, Claims.Access.LISTENER, 1000, Math.max(2000, expiresAtMs)));
    }
}
