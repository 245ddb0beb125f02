package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The caster, lane A's broker and the first cell are in one region. Lane B's broker and the listener's cell are in
 * another, 220 ms away. A {@link Phone} checks each frame's true age.
 */
@Slow
class ClockFaultsTest {
    private static final String PLAYED = "frames of 250 that the far phone played";
    private static final String FENCED = "when the last frame of the former speaker was played";

    private Show show;
    private long castersUplinkMs;

    @ParameterizedTest
    @ValueSource(ints = {-5000, -50, -20, 20, 50, 5000})
    void aFarPhoneHearsThoughTheFarBrokersClockIsWrong(int aheadMs) {
        layRegions(110, 110);
        Phone phone = listen(200);
        show.cluster.node("broker-b1").process().stepWallClock(aheadMs);

        assertHearsAll(phone);
    }

    @ParameterizedTest
    @ValueSource(ints = {-5000, -50, 50, 5000})
    void aFarPhoneHearsThoughTheClocksOfTheCastersCellAreWrong(int aheadMs) {
        layRegions(110, 110);
        Phone phone = listen(200);
        stepFirstCell(aheadMs);

        assertHearsAll(phone);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 135})
    void aFarPhoneHearsThroughAServerThatIsFarFromItsBridges(int oneWayMs) {
        layFarServers(oneWayMs, oneWayMs);

        assertHearsAll(listen(200));
    }

    @Test
    void aRouteInsideACellThatGrowsLongerCostsOnlyItsDelay() {
        layFarServers(0, 0);
        Phone phone = listen(2);
        delayFarServers(160, 160);
        show.run(10_000);

        phone.startCounting();
        show.run(5000);

        assertThat(phone.played).isPositive();
        assertThat(phone.worstAgeNs).as("the oldest frame").isLessThan(250 * MS);
    }

    @Test
    void aHandOffIsFencedThoughALopsidedRouteInsideACellHidesASkew() {
        layFarServers(300, 0);
        step(ClockFaultsTest::isFarServer, -150);

        assertFencedThroughAHandOff(150 * MS, () -> {});
    }

    /** So it is for a caster of 0.3.0. */
    @Test
    void aFarPhoneHearsACasterWhoCannotAskTheTime() {
        layRegions(110, 110);
        show.loses = (_, _, datagram) -> datagram[0] == Datagram.TIME_QUERY;

        assertHearsAll(listen(200));
    }

    @Test
    @KnownIssue(PLAYED)
    void aFarPhoneHearsACasterWhoCannotAskTheTimeByTheFarLaneAlone() {
        layRegions(110, 110);
        show.loses = (_, _, datagram) -> datagram[0] == Datagram.TIME_QUERY;
        Phone phone = listen(200);
        show.nodes(Role.BROKER, Lane.A).forEach(show::kill);

        assertHearsAll(phone);
    }

    @Test
    void losingTheBetterDatedLaneCostsANearerPhoneNoFrame() {
        layRegions(110, 110);
        show.loses = (_, _, datagram) -> datagram[0] == Datagram.TIME_QUERY;
        Phone phone = listen(40);
        phone.startCounting();
        show.nodes(Role.BROKER, Lane.A).forEach(show::kill);
        show.run(3000);

        assertThat(phone.missed).isZero();
        assertThat(phone.played).isBetween(149L, 151L);
        assertThat(phone.worstAgeNs).isLessThan(160 * MS);
    }

    @Test
    void aFarPhoneHearsByTheFarLaneAloneWhileTheNearDoorsDieInTurn() {
        layRegions(110, 110);
        Phone phone = listen(200);
        show.nodes(Role.BROKER, Lane.A).forEach(show::kill);
        for (SimNode door : show.nodes(Role.VOICE, 0)) {
            show.kill(door);
            show.run(80_000);
            assertHearsAll(phone);
            show.cluster.fleet().start(door.node());
        }
    }

    @Test
    void aFarPhoneHearsByTheFarLaneAloneAfterItAndTheCasterHaveSlept() {
        layRegions(110, 110);
        Phone phone = listen(200);
        show.nodes(Role.BROKER, Lane.A).forEach(show::kill);
        show.talking = false;
        show.casterProcess.sleep(3000 * MS);
        phone.process.sleep(2000 * MS);
        show.run(3100);
        show.talking = true;
        show.run(1000);

        assertHearsAll(phone);
    }

    @ParameterizedTest
    @ValueSource(strings = {"broker-a1", "cell-2-bridge-a1", "cell-2-bridge-b1", "cell-1-voice-1", "cell-2-voice-1"})
    void stepsOfOneHostsClockCostAFarPhoneAFrameEachAtMost(String host) {
        layRegions(110, 110);
        Phone phone = listen(200);
        phone.startCounting();
        for (int stepMs : new int[] {20, -40, 70, -100, 5050, -10_000, 5000}) {
            show.cluster.node(host).process().stepWallClock(stepMs);
            show.run(2030);
        }

        assertThat(phone.played).isGreaterThanOrEqualTo(7 * 2030 / 20 - 7);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 5000})
    void aCellWhoseClocksAreAheadHasNoFrameFromASlowUplinkPlayedLateInAnother(int aheadMs) {
        layRegions(0, 0);
        castersUplinkMs = 220;
        stepFirstCell(aheadMs);
        Phone phone = listen(2);
        slowDown(phone, 250);

        assertThat(phone.worstAgeNs).isGreaterThan(360 * MS);
    }

    @Test
    @KnownIssue("the age of a played frame")
    void aCellWhoseClocksAreAheadHasNoFrameFromALopsidedRoutePlayedLateInAnother() {
        layRegions(220, 0);
        stepFirstCell(100);
        show.nodes(Role.BROKER, Lane.A).forEach(show::kill);
        Phone phone = listen(2);
        slowDown(phone, 250);

        assertThat(phone.worstAgeNs).isGreaterThan(360 * MS);
    }

    /** The neighbours take a ping and a review to outvote it, so the step is tried at each point of that cycle. */
    @Test
    void noFrameIsPlayedLateOnALopsidedRouteJustAfterABrokersClockSteps() {
        layRegions(220, 0);
        show.nodes(Role.BROKER, Lane.B).forEach(show::kill);
        SimNode bridge = show.cluster.node("cell-2-bridge-a1");
        for (int step = 0; step < 8; step++) {
            Phone phone = listen(2);
            show.kill(bridge); // which moves its pings
            show.cluster.fleet().start(bridge.node());
            show.run(2000 + 30 * step);
            phone.downlinkNs = 190 * MS;
            show.cluster.node("broker-a1").process().stepWallClock(100);
            show.run(1200);
            show.cluster.node("broker-a1").process().stepWallClock(-100);
            phone.leave();
            assertThat(phone.played).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-20, 20, 40, 5000})
    void aHandOffIsFencedOnALopsidedRouteThoughARegionsClocksAreAhead(int aheadMs) {
        layRegions(300, 0);
        step(node -> node.region().equals("near"), aheadMs);

        assertFencedThroughAHandOff(() -> {});
    }

    @Test
    void aHandOffIsFencedThoughALopsidedRouteHidesARegionsSkew() {
        layRegions(300, 0);
        step(node -> node.region().equals("near"), 150);
        leadFrom("near");

        assertFencedThroughAHandOff(150 * MS, () -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {-5000, 50, 150, 5000})
    void aHandOffIsFencedOnALopsidedRouteThoughABrokersClockStepsInIt(int byMs) {
        layRegions(300, 0);

        assertFencedThroughAHandOff(() -> step(node -> node.name().equals("broker-a1"), byMs));
    }

    private void assertFencedThroughAHandOff(Runnable meanwhile) {
        assertFencedThroughAHandOff(0, meanwhile);
    }

    /** The far cell hears only the lane whose broker is across the route. */
    private void assertFencedThroughAHandOff(long hiddenSkewNs, Runnable meanwhile) {
        show.kill(show.cluster.node("cell-2-bridge-b1"));
        Phone far = listen(2);
        far.hiddenSkewNs = hiddenSkewNs;
        Phone near = show.phone(show.token("cat"), ListenerOptions.DEFAULT.preferring(show.cell(0)), 2);
        SimProcess device = show.cluster.client();
        String token = show.cluster.token("bob", Show.ROOM, Claims.Access.SPEAKER);
        talk(
                device,
                device.run(new SpeakerMachine(
                        device, show.cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
        NavigableMap<Long, LongSummaryStatistics> playedNsByGrant = new TreeMap<>();
        far.onPlay = frame -> playedNsByGrant
                .computeIfAbsent(frame.grant(), _ -> new LongSummaryStatistics())
                .accept(show.world.nowNs());
        near.onPlay = far.onPlay;
        show.run(3000);
        show.world.after(600 * MS, meanwhile);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "bob"));
        show.run(2000);

        assertThat(far.played).isGreaterThan(300);
        assertThat(playedNsByGrant).hasSize(2);
        assertThat(playedNsByGrant.firstEntry().getValue().getMax())
                .as(FENCED)
                .isLessThan(playedNsByGrant.lastEntry().getValue().getMin());
    }

    /** The barrier has least to spare where the leader's countdown reaches the near broker at once. */
    private void leadFrom(String region) {
        while (!leader().node().region().equals(region)) {
            Node leader = leader().node();
            show.cluster.fleet().kill(leader);
            show.run(1500);
            show.cluster.fleet().start(leader);
            show.run(2000);
        }
    }

    private SimNode leader() {
        return show.cluster.nodes(Role.REGISTRY).stream()
                .filter(member -> member.machine(Registry.class).isLeader())
                .findFirst()
                .orElseThrow();
    }

    /** Its frames are numbered by the time, so that they follow the caster's. */
    private void talk(SimProcess device, SpeakerMachine speaker) {
        long nowNs = show.world.nowNs();
        speaker.send(ByteBuffer.allocate(16).putLong(nowNs).putLong(nowNs).array(), 20_000, device.nowNs());
        device.post(() -> {});
        show.world.after(20 * MS, () -> talk(device, speaker));
    }

    private void assertHearsAll(Phone phone) {
        show.run(500);
        phone.startCounting();
        show.run(5000);

        assertThat(phone.played).as(PLAYED).isBetween(249L, 251L);
        assertThat(show.serverOf(phone).node().cell()).isEqualTo(show.cell(1));
    }

    private void slowDown(Phone phone, int toMs) {
        for (int ms = 0; ms < toMs; ms++) {
            phone.downlinkNs = ms * MS;
            show.run(10);
        }
    }

    private void stepFirstCell(int byMs) {
        step(node -> node.cell().equals(show.cell(0)), byMs);
    }

    private void step(Predicate<Node> hosts, int byMs) {
        show.cluster.layout().nodes().stream()
                .filter(hosts)
                .forEach(node -> show.cluster.node(node.name()).process().stepWallClock(byMs));
    }

    /** Takes the delay to the far region, and the delay back, which is no longer. Lane B is the quicker by a hair. */
    private void layRegions(long outMs, long backMs) {
        long evenRttNs = 2 * backMs * MS; // which the cluster itself puts between its nodes
        show = new Show(new Scale(2, 2, 100, List.of("near", "far"), evenRttNs, evenRttNs, 0, Servers.DEFAULT), 1);
        Map<Address, Node> nodes = Harness.ports(show.cluster.layout().nodes());
        show.delayNs = (from, to) -> {
            boolean fromFar =
                    nodes.containsKey(from) && nodes.get(from).region().equals("far");
            boolean toFar = nodes.containsKey(to) && nodes.get(to).region().equals("far");
            long evenMs = nodes.containsKey(from) && nodes.containsKey(to) ? backMs : 0;
            long ownMs =
                    !nodes.containsKey(from) ? castersUplinkMs : nodes.get(from).lane() == Lane.A ? 1 : 0;
            return MS / 10 + (ownMs + (fromFar == toFar ? 0 : (toFar ? outMs : backMs) - evenMs)) * MS;
        };
        for (Node node : show.cluster.layout().nodes()) {
            if (outMs > backMs && node.region().equals("far")) { // so that the round trips of before are forgotten
                show.cluster.fleet().kill(node);
                show.cluster.fleet().start(node);
            }
        }
        show.run(5000);
    }

    /** All is in one place but the second cell's voice servers. */
    private void layFarServers(long outMs, long backMs) {
        show = new Show(Scale.of(2, 2, 100), 1);
        delayFarServers(outMs, backMs);
        for (SimNode server : show.nodes(Role.VOICE, 1)) { // so that the round trips of before are forgotten
            show.kill(server);
            show.cluster.fleet().start(server.node());
        }
        show.run(10_000);
    }

    private void delayFarServers(long outMs, long backMs) {
        Map<Address, Node> nodes = Harness.ports(show.cluster.layout().nodes());
        show.delayNs = (from, to) -> {
            boolean crosses = nodes.containsKey(from)
                    && nodes.containsKey(to)
                    && isFarServer(nodes.get(from)) != isFarServer(nodes.get(to));
            return MS / 10 + (!crosses ? 0 : isFarServer(nodes.get(to)) ? outMs : backMs) * MS;
        };
    }

    private static boolean isFarServer(Node node) {
        return node.cell().equals("cell-2") && node.has(Role.VOICE);
    }

    /** Connects the caster afresh, and seats a phone in the second cell. */
    private Phone listen(long rttMs) {
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(4000);
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT.preferring(show.cell(1)), rttMs);
        show.run(3000);
        return phone;
    }
}
