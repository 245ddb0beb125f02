package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.web.Show.Packet;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class WhepFailoverTest {
    @Test
    void keepsOneSequenceAndOneClockThroughHandOffsAndBlocksOfIndexes() throws Exception {
        Show show = new Show(1);
        for (int turn = 0; turn < 9; turn++) {
            show.cluster.ok(new Write.GrantFloor(Show.ROOM, turn % 2 == 0 ? "ben" : "ana"));
            show.run(20_000);
        }

        Packet first = show.packets.getFirst();
        Packet last = show.packets.getLast();
        assertThat(last.index() - first.index()).isGreaterThan(8192).isEqualTo(show.packets.size() - 1);
        long clockMs = ((long) last.timestamp() - first.timestamp()) / 48;
        assertThat(clockMs - (last.captureNs() - first.captureNs()) / Timing.MS).isBetween(-60L, 60L);
        show.assertSafe();
    }

    @Test
    void sendsNothingOfTheLastHolderOnceTheNextCanBePlayedElsewhere() throws Exception {
        Show show = new Show(1);
        Conditions slow = new Conditions(0, 0, 200 * Timing.MS, false, false, false, Set.of(), 0, 0);
        show.cluster.nodes(Role.BRIDGE).forEach(bridge -> show.cluster.fleet().impose(bridge.node(), slow));
        show.run(1000);
        int before = show.packets.size();

        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ben"));
        show.run(1000);

        List<Packet> packets = show.packets;
        int bens = IntStream.range(before, packets.size())
                .filter(i -> packets.get(i).speakers().contains("b"))
                .findFirst()
                .orElseThrow();
        assertThat(packets.get(bens - 1).arrivalNs())
                .isLessThan(packets.get(bens).captureNs());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theStandbySkipsOnlyDoubtfulFramesAndTakesTheSeatWhenTheOwnerIsKilled(long seed) throws Exception {
        Show show = new Show(seed);
        show.run(30_000 + 7 * seed);
        show.edges.kill(show.owner);
        show.run(15_000);

        show.assertEachTakeoverSkipsAtMost(Show.DOUBTFUL_FRAMES);
        assertThat(show.gapMs()).isLessThan(100);
        assertThat(show.counter(show.standby, "listeners")).isEqualTo(1);
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aStandbyThatKnowsOfNoPacketYetKeepsToTheOwnersClock(long seed) throws Exception {
        Show show = new Show(seed);
        show.run(5 * seed);
        show.replacePlayer();
        Set<String> cut = show.cluster.nodes(Role.VOICE).stream()
                .map(server -> server.node().name())
                .collect(Collectors.toSet());
        show.cluster.fleet().impose(show.owner, new Conditions(0, 0, 0, false, false, false, cut, 0, 0));
        show.run(60);
        show.edges.kill(show.owner);
        show.run(1000);

        assertThat(show.packets.stream().map(Packet::from).distinct()).hasSize(2);
        show.assertSafe();
    }

    @Test
    void aStandbyThatGotTheKeysLateStampsEachFrameAsTheOwnerDid() throws Exception {
        Show show = new Show(1);
        Set<Address> lost = new HashSet<>();
        show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
            if (!from.equals(show.owner.addressOf(Role.VOICE))) {
                arriveAfterNs.accept(Timing.MS / 10);
            } else if (!lost.contains(to)) {
                arriveAfterNs.accept(voices(show).contains(to) ? 30 * Timing.MS : Timing.MS / 10);
            }
        });
        show.replacePlayer();
        lost.addAll(voices(show));
        show.run(100);
        show.edges.kill(show.owner);
        show.run(1000);

        Packet first = show.packets.getFirst();
        assertThat(show.packets.stream().map(Packet::from).distinct()).hasSize(2);
        assertThat(show.packets)
                .extracting(each -> each.timestamp() - (each.captureNs() - first.captureNs()) * 48 / Timing.MS)
                .containsOnly((long) first.timestamp());
    }

    @Test
    void anOwnerThatDiesAsItSendsASpeakersFirstPacketHasToldItsStandbyTheTimestamp() throws Exception {
        Show show = new Show(1);
        AtomicBoolean isDead = new AtomicBoolean();
        show.cluster.world().setNetwork((from, to, datagram, arriveAfterNs) -> {
            boolean isAudio = from.equals(Show.portOf(show.owner));
            if (!isDead.get() || !(isAudio || from.equals(show.owner.addressOf(Role.VOICE)))) {
                arriveAfterNs.accept(delayNs(show, from, to));
                isDead.compareAndSet(false, isAudio && beginsTalkSpurt(datagram));
            }
        });
        show.run(200);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ben"));
        show.run(1500);

        List<Packet> bens = acceptedOfBen(show);
        assertThat(bens.subList(0, 2))
                .extracting(Packet::from)
                .containsExactly(Show.portOf(show.owner), Show.portOf(show.standby));
        assertOnOneClock(bens);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwnerThatWakesKeepsToTheClockOnWhichItsStandbyBeganASpeaker(boolean missesMessages) throws Exception {
        Show show = new Show(1);
        AtomicBoolean isDeaf = new AtomicBoolean();
        show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
            boolean isFromStandby = from.equals(show.standby.addressOf(Role.VOICE));
            if (!(isDeaf.get() && isFromStandby && to.equals(show.owner.addressOf(Role.VOICE)))) {
                arriveAfterNs.accept(delayNs(show, from, to));
            }
        });
        show.run(200);
        isDeaf.set(missesMessages);
        show.edges.pause(show.owner, 1200 * Timing.MS);
        show.cluster.world().after(1200 * Timing.MS, () -> isDeaf.set(false));
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ben"));
        show.run(2500);

        List<Packet> bens = acceptedOfBen(show);
        assertThat(bens.getFirst().from()).isEqualTo(Show.portOf(show.standby));
        assertThat(bens.getLast().from()).isEqualTo(Show.portOf(show.owner));
        assertOnOneClock(bens);
    }

    /** Marks are slow, so the two servers' own estimates of when a speaker began differ. */
    private static long delayNs(Show show, Address from, Address to) {
        boolean isMark = from.equals(show.owner.addressOf(Role.VOICE)) && to.equals(show.standby.addressOf(Role.VOICE));
        return isMark ? 10 * Timing.MS : Timing.MS / 10;
    }

    private static boolean beginsTalkSpurt(byte[] datagram) {
        return datagram[0] < 0 && datagram[1] < 0 && !RtpHeader.isRtcp(new Reader(datagram));
    }

    private static List<Packet> acceptedOfBen(Show show) {
        return show.packets.stream()
                .filter(each -> each.accepted() && each.speakers().equals("b"))
                .toList();
    }

    private static void assertOnOneClock(List<Packet> packets) {
        Packet first = packets.getFirst();
        assertThat(packets.stream()
                        .map(each -> each.timestamp() - (each.captureNs() - first.captureNs()) * 48 / Timing.MS)
                        .distinct())
                .as("the timestamp of the speaker's first frame, by each packet")
                .containsExactly((long) first.timestamp());
    }

    private static List<Address> voices(Show show) {
        return show.cluster.nodes(Role.VOICE).stream()
                .map(server -> server.node().addressOf(Role.VOICE))
                .toList();
    }

    @Test
    void aFalseAlarmIsUndoneAndLeavesThePlayerProtected() throws Exception {
        Show show = new Show(4);
        show.edges.pause(show.owner, 600 * Timing.MS);
        show.run(5000);
        assertThat(show.packets.getLast().from()).isEqualTo(Show.portOf(show.owner));
        assertThat(show.packets).extracting(Packet::from).contains(Show.portOf(show.standby));

        show.edges.kill(show.owner);
        show.run(5000);
        assertThat(show.gapMs()).isLessThan(100);
        show.assertSafe();
    }

    @Test
    void anOwnerThatWakesLateLetsGoWithoutHangingUpOnThePlayer() throws Exception {
        Show show = new Show(5);
        show.edges.pause(show.owner, 5 * Timing.SECOND);
        show.run(20_000);

        assertThat(show.ended).isTrue();
        assertThat(show.gapMs()).isLessThan(100);
        assertThat(show.counter(show.owner, "listeners")).isZero();
        show.assertSafe();
    }

    @Test
    void theDeathOfTheStandbyIsNotHeard() throws Exception {
        Show show = new Show(6);
        show.edges.kill(show.standby);
        show.run(5000);

        assertThat(show.gapMs()).isLessThan(25);
        assertThat(show.session.status().hasStandby()).isFalse();
        assertThat(show.session.status().mustMove()).isTrue();
    }

    @Test
    void aCutBetweenTheTwoServersIsNoAlarm() throws Exception {
        Show show = new Show(6);
        Set<String> cut = Set.of(show.standby.name());
        show.cluster.fleet().impose(show.owner, new Conditions(0, 0, 0, false, false, false, cut, 0, 0));
        show.run(5000);

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isZero();
        assertThat(show.gapMs()).isLessThan(25);
    }

    @Test
    void aPlayerThatIsSlowToTakeTheAnswerIsStillMadeToWaitForItsStandby() throws Exception {
        Show show = new Show(6);
        show.call("latecomer", 7);
        show.run(700);
        SimProcess slow = show.cluster.client();
        List<Address> heard = new ArrayList<>();
        slow.run(new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                heard.add(from);
            }

            @Override
            public long onTick() {
                return Long.MAX_VALUE;
            }
        });
        Writer check = new WhepPlayer(slow, new DtlsIdentity(), 7, show.answer, (_, _, _, _, _) -> {}).check();
        slow.send(Show.portOf(show.owner), check.array(), check.length());
        show.run(300);
        assertThat(heard).isEmpty();

        show.run(200);
        assertThat(heard).contains(Show.portOf(show.owner));
    }

    @Test
    void aPlayerThatWasGivenADeadStandbyIsAskedToConnectAgain() throws Exception {
        Show show = new Show(6);
        show.edges.kill(show.standby);
        show.call("latecomer", 7);
        show.run(1000);
        assertThat(show.session.status().mustMove()).isTrue();

        show.call("latecomer", 8);
        show.run(1000);
        assertThat(show.session.status().mustMove()).isFalse();
    }

    /** A browser drops a new connection whose first status asks it to move. */
    @Test
    void aPlayerWhoseStandbyHasNoFeedIsAskedToConnectAgainOnlyOnceThereIsABetter() throws Exception {
        Show show = new Show(6);
        Node third = show.cluster.nodes(Role.VOICE).stream()
                .map(SimNode::node)
                .filter(node -> !node.equals(show.owner) && !node.equals(show.standby))
                .findFirst()
                .orElseThrow();
        show.edges.kill(third);
        Set<String> bridges = show.cluster.nodes(Role.BRIDGE).stream()
                .map(bridge -> bridge.node().name())
                .collect(Collectors.toSet());
        show.cluster.fleet().impose(show.standby, new Conditions(0, 0, 0, false, false, false, bridges, 0, 0));
        show.run(15_000); // by then the bridges no longer call it absent

        show.call("latecomer", 7);
        assertThat(show.answer).contains("a=candidate:2");
        assertThat(show.session.status().mustMove()).as("with no better one").isFalse();

        show.edges.start(third);
        show.run(5000);
        assertThat(show.session.status().mustMove()).as("with a better one").isTrue();
    }

    @Test
    void aFloodOfBadTokensTakesNoTurnFromAListener() throws Exception {
        Show show = new Show(6);
        Description offer = new Description(WhepPlayer.offer(new DtlsIdentity(), 1));
        for (int i = 0; i < 3000; i++) {
            for (int each = 0; each < 8; each++) {
                show.edges.on(show.owner).play(Address.ipv4(0x0c000001, 1), "forged", offer, show);
            }
            show.run(1);
        }

        show.call("latecomer", 7);
        assertThat(show.counter(show.owner, "whep_players")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSenderThreadThatIsBehindSendsNothingOfTheLastHolderEither(int framesPerPacket) throws Exception {
        Show show = new Show(1, framesPerPacket, "");
        show.edges.sendQueueNs = 150 * Timing.MS;
        show.run(1000);

        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ben"));
        show.run(1000);

        Map<String, List<Packet>> bySpeaker = show.packets.stream().collect(Collectors.groupingBy(Packet::speakers));
        assertThat(bySpeaker.get("a").getLast().arrivalNs())
                .isLessThan(bySpeaker.get("b").getFirst().captureNs());
    }

    @Test
    void aDrainHandsAStockPlayerToItsStandby() throws Exception {
        Show show = new Show(7);
        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), 1000));
        show.run(15_000);

        assertThat(show.counter(show.owner, "whep_players")).isZero();
        assertThat(show.gapMs()).isLessThan(100);
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(longs = {11, 12, 13, 14, 15, 16})
    void noIndexIsUsedTwiceWhileTheServersLoseEachOtherAcrossHandOffs(long seed) throws Exception {
        Show show = new Show(seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int turn = 0; turn < 20; turn++) {
            boolean ownerSuffers = random.nextBoolean();
            Node victim = ownerSuffers ? show.owner : show.standby;
            Set<String> cut = Set.of((ownerSuffers ? show.standby : show.owner).name());
            show.cluster.fleet().impose(victim, new Conditions(0.1, 0.1, 0, false, false, false, cut, 0, 0));
            show.edges.pause(show.owner, 100 * Timing.MS); // starts the standby, which then misses the owner's return
            show.cluster.ok(new Write.GrantFloor(Show.ROOM, turn % 2 == 0 ? "ben" : "ana"));
            show.run(random.nextLong(turn == 19 ? 10_000 : 800));
            show.cluster.fleet().impose(victim, Conditions.NONE);
            show.run(random.nextLong(100, 2000));
        }

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isGreaterThan(3);
        assertThat(show.cluster.world().nowNs() - show.played().getLast().arrivalNs())
                .isLessThan(100 * Timing.MS);
        show.assertSafe();
    }

    @Test
    void audioToAPlayerThatVanishedStopsWithinTenSeconds() throws Exception {
        Show show = new Show(8);
        show.phone.kill();
        show.run(10_000);

        assertThat(show.counter(show.owner, "listeners")).isZero();
        assertThat(show.counter(show.owner, "whep_players")).isZero();
        assertThat(show.counter(show.standby, "whep_standing_by")).isZero();
    }

    @Test
    void aRemovedPlayerHearsNoMoreFromEitherServer() throws Exception {
        Show show = new Show(9);
        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan"));
        show.run(1000);
        long sent = show.counter(show.owner, "whep_deliveries_total");
        show.run(5000);

        assertThat(show.ended).isTrue();
        assertThat(show.counter(show.owner, "whep_deliveries_total")).isEqualTo(sent);
        assertThat(show.counter(show.standby, "whep_deliveries_total")).isZero();
    }

    @Test
    void followsAPlayerToANewAddressButNotToOneThatOnlyClaimsToBeIt() throws Exception {
        Show show = new Show(10);
        SimProcess bystander = show.cluster.client();
        List<Integer> firstBytes = new ArrayList<>();
        bystander.run(new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                firstBytes.add(datagram.u8());
            }

            @Override
            public long onTick() {
                return Long.MAX_VALUE;
            }
        });
        Writer check = show.player.check();
        bystander.send(Show.portOf(show.owner), check.array(), check.length());
        show.run(5000);
        assertThat(firstBytes)
                .as("only a few STUN messages")
                .hasSizeBetween(1, 5)
                .allMatch(first -> first < 4);
        assertThat(show.gapMs()).isLessThan(25);

        show.phone.moveTo(show.cluster.freshAddress());
        show.run(10_000);
        assertThat(show.gapMs()).as("until the player's next check").isLessThan(2600);
    }
}
