package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While any way to a working server is open, a listener finds it. Otherwise it says truly why not. */
class WayBackTest {
    @Test
    void aQuickChangeOfTheTicketsKeyCostsNoFailover() {
        Show show = new Show(1, 4, 1);
        List<Keyring> keyrings = restartVoices(show);
        Phone phone = show.seat(1, 20).getFirst();
        changeCellKey(keyrings, true);
        show.run(4000);
        changeCellKey(keyrings, false);

        show.kill(show.serverOf(phone));
        show.run(1000);
        show.kill(show.serverOf(phone));
        show.run(2000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aListenerWhoseTicketNobodyCanOpenJoinsWithItsToken() {
        Show show = new Show(1, 3, 2);
        List<Keyring> keyrings = restartVoices(show);
        Phone phone = show.seat(1, 20).getFirst();
        phone.offline = true;
        changeCellKey(keyrings, false);
        show.run(8000);

        phone.offline = false;
        show.run(30_000);

        assertThat(phone.machine.state()).isEqualTo(ListenerState.LISTENING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listenersWhoCannotLeaveTheirCellYetAreGivenNewStandbys(boolean drained) {
        Show show = new Show(2, 3, 3);
        List<Phone> crowd = show.seat(20, 10);
        List<Address> theirs = show.nodes(Role.VOICE, 0).stream()
                .map(node -> node.process().address())
                .toList();
        show.loses = (from, to, _) -> show.byAddress.containsKey(from) && !theirs.contains(to);
        if (drained) {
            show.cluster.ok(new Write.Drain(Write.Target.CELL, show.cell(0), 600_000, true));
        } else {
            show.cluster.ok(new Write.AssignCells(Show.ROOM, List.of(show.cell(1))));
        }
        show.run(1000);

        show.kill(show.serverOf(crowd.getFirst()));
        show.run(3000);
        assertThat(show.count("refused_total:draining") + show.count("refused_total:wrong_server"))
                .isZero();

        show.kill(show.serverOf(crowd.getFirst()));
        show.run(2000);
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aListenerWhomEveryStandbyRefusesDoesNotAskWithoutAPause() {
        Show show = new Show(1, 3, 4);
        Phone phone = show.seat(1, 10).getFirst();
        SimNode server = show.serverOf(phone);
        // Its own server hears nothing from the bridges, so it does not learn that the others are drained.
        show.loses = (from, to, _) -> to.equals(server.process().address())
                && !from.equals(phone.process.address())
                && show.cluster.nodes(Role.VOICE).stream()
                        .noneMatch(node -> node.process().address().equals(from));
        for (SimNode other : show.cluster.nodes(Role.VOICE)) {
            if (other != server) {
                show.cluster.ok(new Write.Drain(Write.Target.NODE, other.node().name(), 1, true));
            }
        }

        show.run(6000);

        assertThat(show.count("refused_total:draining")).isBetween(1L, 20L);
    }

    @Test
    void aListenerOnALinkThatIsTooSlowIsToldSo() {
        Show show = new Show(1, 2, 5);
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 500);

        show.run(15_000);

        assertThat(phone.played).isZero();
        assertThat(phone.machine.cause()).isEqualTo(Cause.TOO_LATE);
    }

    @Test
    void soIsOneThatGetsBeaconsInTimeButEveryFrameTooLate() {
        Show show = new Show(1, 2, 5);
        Phone phone = show.seat(1, 300).getFirst();
        show.delayNs = (from, _) -> from.equals(show.casterProcess.address()) ? 120 * Timing.MS : Timing.MS / 10;
        show.run(3000);
        phone.startCounting();
        for (int breath = 0; breath < 10; breath++) {
            show.talking = false;
            show.run(200);
            show.talking = true;
            show.run(400);
        }
        assertThat(phone.played).isZero();
        assertThat(phone.states).doesNotContain(ListenerState.LISTENING);
        assertThat(phone.machine.cause()).isEqualTo(Cause.TOO_LATE);

        show.delayNs = (_, _) -> Timing.MS / 10;
        phone.awaitFirstFrameMs();
        show.run(20);
        assertThat(phone.machine.state()).isEqualTo(ListenerState.LISTENING);
    }

    @Test
    void aListenerThatRestsInAJamLooksForAnotherServerOnceItsOwnDies() {
        Show show = new Show(2, 1, 5);
        List<Phone> phones = show.seat(10, 20);
        phones.forEach(phone -> phone.downlinkNs = 700 * Timing.MS);
        show.run(5000);

        show.kill(show.serverOf(phones.getFirst()));
        phones.forEach(phone -> phone.downlinkNs = 10 * Timing.MS);
        phones.forEach(Phone::startCounting);
        show.run(6000);

        assertThat(phones).map(phone -> phone.played).doesNotContain(0L);
    }

    @Test
    void aListenerWhoseMoveWasCalledOffGivesWayToANewerDevice() {
        Show show = new Show(2, 2, 6);
        Phone first = show.seat(1, 20).getFirst();
        show.loses = (from, to, datagram) -> from.equals(first.process.address())
                && datagram[0] == Datagram.HELLO
                && show.nodes(Role.VOICE, 1).stream()
                        .anyMatch(node -> node.process().address().equals(to));
        first.process.post(() -> first.machine.moveTo(show.cell(1)));
        show.run(5500);

        Phone second = show.phone(show.token("fan0"), ListenerOptions.DEFAULT.preferring(show.cell(0)), 20);
        show.world.runUntil(() -> show.count("ended_total:replaced") > 0, 5 * Timing.SECOND);
        show.run(1000);

        assertThat(first.states).containsExactly(ListenerState.ENDED);
        assertThat(first.machine.cause()).isEqualTo(Cause.REPLACED);
        assertThat(second.states).containsExactly(ListenerState.LISTENING);
    }

    @Test
    void aRoomThatIsMerelyUnknownIsNotSaidToHaveEnded() {
        Show show = new Show(1, 2, 7);
        byte[] receipt = show.seat(1, 20).getFirst().machine.receipt();
        String token = show.cluster.token("ann", "never-made", Claims.Access.LISTENER);

        Phone phone = show.phone(token, ListenerOptions.DEFAULT.resuming(receipt), 20);
        show.run(8000);

        assertThat(phone.machine.state()).isEqualTo(ListenerState.ENDED);
        assertThat(phone.causes).containsOnly(Cause.NO_SUCH_ROOM);
    }

    private static List<Keyring> restartVoices(Show show) {
        List<Keyring> keyrings = new ArrayList<>();
        for (SimNode node : show.cluster.nodes(Role.VOICE)) {
            NodeContext context = node.context();
            node.process().run(new VoiceServer(context));
            keyrings.add(context.keys());
        }
        show.run(3000);
        return keyrings;
    }

    private static void changeCellKey(List<Keyring> keyrings, boolean trustsOld) {
        for (Keyring keyring : keyrings) {
            KeySet keys = keyring.current();
            Provision old = keys.used();
            Provision next = new Provision(old.identity(), new byte[old.cellKey().length], old.coreKey());
            keyring.replace(new KeySet(
                    keys.serial() + 1, trustsOld ? List.of(next, old) : List.of(next), List.of(), List.of()));
        }
    }
}
