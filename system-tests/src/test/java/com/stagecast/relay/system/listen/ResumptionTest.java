package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application saves its listener's resumption, dies, and starts another listener from it. */
class ResumptionTest {
    private static final long RTT_MS = 100;

    private final Show show = new Show(2, 4, 1);
    private final String token = show.token("fan0");
    private final Phone first = show.seat(1, RTT_MS).getFirst();
    private final String saved = first.machine.resumption();
    private final List<Caller> hellos = new ArrayList<>();

    @Test
    void takesTwoRoundTripsToItsOwnServerWithNoKeyExchange() {
        Phone second = restart(show.token("fan0"), saved);

        assertThat(second.awaitFirstFrameMs() / RTT_MS).isEqualTo(2);
        assertThat(hellos).containsOnly(Caller.TICKET);
        assertThat(show.serverOf(second)).isEqualTo(show.serverOf(first));
        show.run(2000);
        assertThat(second.machine.standby()).isNotNull();
        assertThat(show.listed()).isOne();
    }

    @Test
    void losesOneShortWaitIfItsServerAndItsStandbyAreGone() {
        show.kill(show.serverOf(first));
        show.kill(show.cluster.node(first.machine.standby()));
        Phone second = restart(token, saved);

        assertThat(second.awaitFirstFrameMs()).isLessThan(2 * RTT_MS + 210 + 60);
        assertThat(hellos).containsOnly(Caller.TICKET);
    }

    @Test
    void findsAnotherCellIfItsOwnIsGoneWithEveryDoorOfItsUrl() {
        first.process.kill();
        List<SimNode> dead = show.nodes(Role.VOICE, 0);
        dead.forEach(show::kill);
        Phone second = show.phoneAt(dead, token, ListenerOptions.DEFAULT.restoring(saved), RTT_MS);

        assertThat(second.awaitFirstFrameMs()).isLessThan(2000);
    }

    /** Only the longer lag outlasts the wait for its dead server, so that the next has frames to repeat. */
    @ParameterizedTest
    @CsvSource({"200, 1000", "300, 1300"})
    void playsNothingThatWasPlayedAfterItWasSaved(long lagMs, long listenMs) {
        first.uplinkNs = first.downlinkNs = MS;
        List<Long> played = new ArrayList<>();
        first.onPlay = frame -> played.add(frame.sequence());
        SimNode own = show.serverOf(first);
        List<Address> lagging = show.nodes(Role.VOICE, 0).stream()
                .filter(server -> !server.equals(own))
                .map(server -> server.node().addressOf(Role.VOICE))
                .toList();
        List<Address> bridges = show.nodes(Role.BRIDGE, 0).stream()
                .map(bridge -> bridge.node().addressOf(Role.BRIDGE))
                .toList();
        show.delayNs = (from, to) -> bridges.contains(from) && lagging.contains(to) ? lagMs * MS : MS / 10;
        show.run(8000);
        String stale = first.machine.resumption();
        show.run(1000);

        first.process.kill();
        show.kill(own);
        Phone second = show.phone(token, ListenerOptions.DEFAULT.restoring(stale), 2);
        second.onPlay = first.onPlay;
        show.run(listenMs);

        assertThat(second.played).isGreaterThan(30);
        assertThat(played).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void restoredTwiceLeavesOneDeviceListening() {
        Phone second = restart(token, saved);
        show.run(1000);
        Phone third = show.phone(token, ListenerOptions.DEFAULT.restoring(saved), RTT_MS);
        show.run(3000);

        assertThat(second.machine.cause()).isEqualTo(Cause.REPLACED);
        assertThat(third.machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(show.listed()).isOne();
    }

    @Test
    void restoredTwiceAtOnceLeavesOneDeviceListening() {
        List<Phone> both = List.of(restart(token, saved), restart(token, saved));
        show.run(5000);

        assertThat(both)
                .extracting(phone -> phone.machine.state())
                .containsExactlyInAnyOrder(ListenerState.LISTENING, ListenerState.ENDED);
        assertThat(show.listed()).isOne();
    }

    @Test
    void thatIsDamagedIsPassedOver() {
        Phone second = restart(token, saved.substring(0, saved.length() / 2));

        second.awaitFirstFrameMs();
        assertThat(hellos).containsOnly(Caller.TOKEN);
    }

    @Test
    void ofAnotherParticipantIsPassedOver() {
        Phone other = show.phone(show.token("other"), ListenerOptions.DEFAULT.restoring(saved), RTT_MS);
        show.run(2000);

        assertThat(List.of(first, other)).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
        assertThat(show.listed()).isEqualTo(2);
    }

    @Test
    void ofAnotherRoomLeadsIntoTheTokensRoomByWayOfTheOldServer() {
        show.cluster.ok(new Write.CreateRoom("after-show"));
        first.leave();
        show.run(500);
        Phone second = restart(show.cluster.token("fan0", "after-show", Claims.Access.LISTENER), saved);
        List<Address> asked = new ArrayList<>();
        show.loses = (from, to, _) -> from.equals(second.process.address()) && !asked.add(to);
        show.run(1000);

        assertThat(asked.getFirst()).isEqualTo(show.serverOf(first).node().addressOf(Role.VOICE));
        assertThat(second.machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(second.played).isZero();
        assertThat(show.listed()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofAnEndedRoomLeadsIntoTheNewRoomOfThatName(boolean withTheSameToken) {
        Phone other = restart(token, "");
        other.awaitFirstFrameMs();
        String resumption = other.machine.resumption();
        show.cluster.ok(new Write.EndRoom(Show.ROOM));
        show.run(2000);
        show.cluster.ok(new Write.CreateRoom(Show.ROOM));
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "caster"));
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(1000);

        assertThat(restart(withTheSameToken ? token : show.token("fan0"), resumption)
                        .awaitFirstFrameMs())
                .isLessThan(1000);
    }

    @Test
    void doesNotLetARemovedParticipantBackButANewTokenDoes() {
        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan0"));
        Phone second = restart(token, saved);
        show.run(3000);
        assertThat(second.machine.cause()).isEqualTo(Cause.REMOVED);
        assertThat(second.played).isZero();

        show.run(60_000); // tokens of the next minute are barred too
        assertThat(restart(show.token("fan0"), saved).awaitFirstFrameMs()).isLessThan(1000);
    }

    @Test
    void withAnotherTokenStillMovesToAnotherCellOnceThatTokenHasExpired() {
        long nowMs = show.cluster.wallMs();
        Phone second = restart(
                show.cluster.token(new Claims("fan0", Show.ROOM, Claims.Access.LISTENER, nowMs, nowMs + 1000)), saved);
        show.run(Claims.LEEWAY_MS + 5000);

        show.nodes(Role.VOICE, 0).forEach(show::kill);
        show.run(5000);

        assertThat(second.machine.state()).as("after %s", second.causes).isEqualTo(ListenerState.LISTENING);
    }

    @Test
    void withAnotherTokenKeepsItsRankWhenItMoves() {
        Phone older = restart(show.token("fan0"), saved);
        show.run(2000);
        Phone newer = show.phone(show.token("fan0"), ListenerOptions.DEFAULT.preferring(show.cell(1)), RTT_MS);
        show.run(2000);

        show.cluster.ok(new Write.Drain(Write.Target.CELL, show.cell(0), 60_000, false));
        show.run(4000);

        assertThat(newer.machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(older.machine.cause()).isEqualTo(Cause.REPLACED);
    }

    @Test
    void standsInForItsTokensAfterTheirKeyIsRetiredAndTwoRestarts() {
        String next = show.token("fan0");
        Phone second = restart(next, saved);
        second.awaitFirstFrameMs();
        second.process.kill();
        show.cluster.replaceTokenKey();
        show.nodes(Role.VOICE, 0).forEach(show::kill);

        assertThat(restart(next, second.machine.resumption()).awaitFirstFrameMs())
                .isLessThan(2000);
    }

    @Test
    @Slow
    void fallsBackOnItsOwnTokenOnceTheEarlierOneAndItsReceiptAreNoGood() {
        show.cluster.replaceTokenKey();
        Phone second = restart(show.token("fan0"), saved);
        second.awaitFirstFrameMs();
        second.offline = true;
        show.talking = false;
        show.run(Renewal.LIFE_MS + 10_000);

        second.offline = false;
        show.talking = true;
        second.startCounting();

        second.awaitFirstFrameMs();
    }

    /** Kills the first listener, and notes the kinds of hello that the next one says until it is seated. */
    private Phone restart(String withToken, String resumption) {
        first.process.kill();
        Phone next = show.phone(withToken, ListenerOptions.DEFAULT.restoring(resumption), RTT_MS);
        show.loses = (from, _, datagram) -> {
            if (datagram[0] == Datagram.HELLO && from.equals(next.process.address()) && next.moves == 0) {
                hellos.add(Caller.values()[datagram[1 + 8 + 16]]);
            }
            return false;
        };
        return next;
    }
}
