package com.stagecast.relay.system.signals;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.system.signals.Stadium.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.ReactionNames;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.system.signals.Stadium.Fan;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReactionsTest {
    private static final int FANS = 8;

    private Stadium stadium = new Stadium(1);

    @Test
    void totalsReachTheRoomAndTheBackendAboutOnceASecond() {
        stadium.fill(FANS);
        Fan first = stadium.fans.getFirst();
        assertThat(first.timesTold).isZero();
        int logged = entries();

        clapFor(5);
        stadium.runFor(2.5);

        assertEverybodyHas(25 * FANS);
        assertThat(first.totals.keySet()).containsExactlyElementsOf(ReactionNames.DEFAULT);
        assertThat(first.timesTold).isBetween(5, 8);
        assertThat(entries() - logged).as("commands in the registry's log").isBetween(4, 8);
        Fan late = stadium.join("late", "cell-1");
        stadium.runFor(2);
        assertThat(late.totals).containsEntry("clap", 25L * FANS);
    }

    @Test
    void theEventsHaveOnlyEachRoomsLatestTotalsAndOnlyForThoseWhoAsk() {
        stadium.fill(2);
        clapFor(3);
        stadium.runFor(3);

        assertThat(events(Read.ListEvents.REACTIONS))
                .singleElement()
                .satisfies(event -> assertThat(event.reactions().totals()).containsEntry("clap", 30L));
        assertThat(events("")).isEmpty();
    }

    @Test
    void onlyTheRoomsOwnNamesCount() {
        stadium = new Stadium(
                SimCluster.start(Scale.of(2, 3, 50), 1),
                new Write.CreateRoom(ROOM).withReactions(List.of("yes", "🎉")));
        stadium.fill(1);
        Fan fan = stadium.fans.getFirst();
        List.of("clap", "<b>buy</b>", "🎉").forEach(name -> fan.act(machine -> machine.react(name, 2)));
        stadium.runFor(3);

        assertThat(fan.totals).isEqualTo(Map.of("yes", 0L, "🎉", 2L));
        assertThat(stadium.cluster.ok(new Read.GetReactions(ROOM)).totals()).isEqualTo(fan.totals);
    }

    @Test
    void aLossyNetworkThatRepeatsDatagramsCountsEachReactionOnce() {
        stadium.fill(FANS);
        Random random = new Random(1);
        stadium.world.setNetwork((_, _, _, arriveAfterNs) -> {
            for (int copy = 0; copy < 2; copy++) {
                if (random.nextInt(4) > 0) {
                    arriveAfterNs.accept(MS / 10 + copy * random.nextLong(5 * MS));
                }
            }
        });
        clapFor(6);
        stadium.runFor(5);

        assertEverybodyHas(30 * FANS);
    }

    @Test
    void aPingThatIsRepeatedForWantOfAnAnswerCountsOnce() {
        stadium.fill(1);
        Fan fan = stadium.fans.getFirst();
        stadium.runFor(5);
        stadium.world.setNetwork((_, to, datagram, arriveAfterNs) -> {
            if (!to.equals(fan.phone.address()) || datagram[0] != Datagram.SEALED) {
                arriveAfterNs.accept(MS / 10);
            }
        });
        fan.act(machine -> machine.react("clap", 3));
        stadium.runFor(3);

        assertThat(stadium.total("clap")).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource(names = {"BROKER", "BRIDGE", "REGISTRY", "DIRECTORY"})
    void losingOneNodeOnTheWayLosesNoReaction(Role role) {
        stadium.fill(FANS);
        clapFor(2);
        stadium.cluster
                .fleet()
                .kill(
                        switch (role) {
                            case REGISTRY -> stadium.leader(role, "");
                            case DIRECTORY -> stadium.leader(role, "cell-1");
                            default -> stadium.cluster.nodes(role).getFirst().node();
                        });
        clapFor(4);
        stadium.runFor(4);

        assertEverybodyHas(30 * FANS);
    }

    @Test
    void whatAServerCountedOutlivesItAndEveryOtherNode() {
        stadium.fill(FANS);
        clapFor(2);
        stadium.runFor(3);
        List<Node> all = List.copyOf(stadium.cluster.layout().nodes());
        stadium.fans.forEach(fan -> fan.phone.kill());
        stadium.fans.clear();
        all.forEach(stadium.cluster.fleet()::kill);
        all.forEach(stadium.cluster.fleet()::start);
        stadium.runFor(8);

        stadium.fill(2);
        assertEverybodyHas(10 * FANS);
        clapFor(1);
        stadium.runFor(3);
        assertEverybodyHas(10 * FANS + 10);
    }

    @Test
    void theRoomsTotalsGoOnWithoutTheRegistryWhichCatchesUp() {
        stadium.fill(FANS);
        List<Node> members =
                stadium.cluster.nodes(Role.REGISTRY).stream().map(SimNode::node).toList();
        members.forEach(stadium.cluster.fleet()::kill);
        clapFor(2);
        stadium.runFor(3);
        assertThat(stadium.fans.getFirst().totals).containsEntry("clap", 10L * FANS);

        members.forEach(stadium.cluster.fleet()::start);
        stadium.runFor(5);
        assertEverybodyHas(10 * FANS);
    }

    @Test
    void aFailoverCountsNothingTwiceAndKeepsWhatWaitsForTheNewSeat() {
        stadium.fill(1);
        Fan fan = stadium.fans.getFirst();
        stadium.runFor(2);
        Address server = fan.server().addressFor(fan.phone.address(), Role.VOICE);
        stadium.world.setNetwork((from, to, datagram, arriveAfterNs) -> {
            if (!from.equals(server) || !to.equals(fan.phone.address()) || datagram[0] != Datagram.SEALED) {
                arriveAfterNs.accept(MS / 10);
            }
        });
        fan.act(machine -> machine.react("clap", 3));
        stadium.runFor(1);
        stadium.cluster.fleet().kill(fan.server());
        stadium.runFor(1);
        fan.act(machine -> machine.react("clap", 4));

        stadium.runFor(10);
        assertThat(stadium.total("clap"))
                .as("while its ticket could have two seats")
                .isEqualTo(3);
        stadium.runFor(7);
        assertEverybodyHas(7);
    }

    @Test
    void aListenersTotalsDoNotFallWhereTheBrokersHaveForgotten() {
        stadium.fill(1);
        Fan fan = stadium.fans.getFirst();
        clapFor(2);
        stadium.runFor(2);
        stadium.cluster
                .nodes(Role.REGISTRY)
                .forEach(member -> stadium.cluster.fleet().kill(member.node()));
        stadium.cluster.fleet().kill(fan.server());
        for (SimNode broker : stadium.cluster.nodes(Role.BROKER)) {
            stadium.cluster.fleet().kill(broker.node());
            stadium.cluster.fleet().start(broker.node());
            stadium.runFor(2);
        }
        fan.act(machine -> machine.moveTo("cell-2"));
        stadium.runFor(3);
        fan.act(machine -> machine.react("wow", 1));
        stadium.runFor(3);

        assertThat(fan.totals).containsEntry("clap", 10L).containsEntry("wow", 1L);
    }

    @Test
    void aSeatAddsFiveASecondHoweverFastItTaps() {
        stadium.fill(1);
        long beganNs = stadium.world.nowNs();
        for (int i = 0; i < 100; i++) {
            stadium.fans.getFirst().act(machine -> machine.react("clap", 1000));
            stadium.runFor(0.1);
        }

        long seatedS = 3 + (stadium.world.nowNs() - beganNs) / Timing.SECOND;
        assertThat(stadium.total("clap")).isBetween(30L, 5 * seatedS);
    }

    @Test
    void joiningAgainAndAgainAddsNoMore() {
        stadium.fill(1);
        long beganNs = stadium.world.nowNs();
        for (int i = 0; i < 20; i++) {
            stadium.join("cheat", "cell-1").act(machine -> machine.react("clap", 20));
            stadium.runFor(0.4);
        }
        stadium.fans.getLast().phone.kill();
        long tookS = 1 + (stadium.world.nowNs() - beganNs) / Timing.SECOND;
        stadium.runFor(3);

        assertThat(stadium.total("clap")).isLessThanOrEqualTo(5 * tookS);
    }

    @Test
    void whatWaitsGoesWithTheGoodbye() {
        stadium.fill(1);
        stadium.fans.getFirst().act(machine -> {
            machine.react("wow", 2);
            machine.leave();
        });
        stadium.runFor(3);

        assertThat(stadium.total("wow")).isEqualTo(2);
    }

    /** Each fan claps five times a second. */
    private void clapFor(int seconds) {
        for (int i = 0; i < 5 * seconds; i++) {
            stadium.fans.forEach(fan -> fan.act(machine -> machine.react("clap", 1)));
            stadium.runFor(0.2);
        }
    }

    private void assertEverybodyHas(long claps) {
        assertThat(stadium.total("clap")).isEqualTo(claps);
        assertThat(stadium.fans).allSatisfy(fan -> assertThat(fan.totals).containsEntry("clap", claps));
    }

    private List<Event> events(String also) {
        return stadium.cluster.ok(new Read.ListEvents(ROOM, 0, 100, also)).events().stream()
                .filter(event -> event.type() == Event.Type.REACTIONS_COUNTED)
                .toList();
    }

    private int entries() {
        return (int) stadium.cluster.nodes(Role.REGISTRY).getFirst().committed().stream()
                .flatMap(entry -> Command.fromLogEntry(entry).stream())
                .filter(Command.SaveReactions.class::isInstance)
                .count();
    }
}
