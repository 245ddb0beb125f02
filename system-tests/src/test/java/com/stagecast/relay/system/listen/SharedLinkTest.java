package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.RandomScenario;
import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.sim.Stall;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that only some listeners share gets less when it is slow, and nobody else does. */
class SharedLinkTest {
    @ParameterizedTest
    @ValueSource(strings = {"stadium", "slow-majority"})
    @Slow
    void aScenarioMeetsItsLimits(String name) throws IOException {
        assertThat(SeedRun.run(Scenario.read(Path.of("../scenarios", name + ".toml")))
                        .violations())
                .isEmpty();
    }

    /** The servers' own link. With this seed they used to try sending more all at once, and cause a gap. */
    @Test
    @Slow
    @KnownIssue("over its limit of 500")
    void aFullNetworkBehindADeepQueueCostsUnder500Ms() throws IOException {
        Scenario scenario = Scenario.read(Path.of("../scenarios/failover/network-overload.toml"));
        assertThat(SeedRun.run(scenario.withSeed(190)).violations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    @Slow
    void aRandomScheduleWithASharedLinkMeetsItsLimits(int seed) {
        RandomScenario random = RandomScenario.usual(seed, false);
        assertThat(SeedRun.run(Scenario.parse(random.withSharedLink(random.toToml())))
                        .violations())
                .isEmpty();
    }

    /** Nobody hears anything meanwhile, so all ask their standbys and their spares. */
    @ParameterizedTest
    @ValueSource(ints = {200, 1000})
    @Slow
    void allHearAgainSoonAfterALinkHasAllButFailed(int queueMs) {
        Show show = new Show(1, 4, 1);
        List<Phone> inside = show.seat(100, 20);
        List<Phone> outside = show.seat(100, 20);
        show.run(3000);
        double[] share = {0.1};
        shareLink(show, inside, share, queueMs);

        show.run(2000);
        share[0] = 1.3;
        show.run(2500);
        inside.forEach(Phone::startCounting);
        show.run(500);
        assertThat(inside).allMatch(phone -> phone.played > 0);

        show.run(5000);
        inside.forEach(Phone::startCounting);
        show.run(2000);
        assertThat(inside).allMatch(phone -> phone.missed == 0 && phone.played >= 95);
        assertThat(outside).allMatch(phone -> phone.missed == 0 && phone.moves == 0);
    }

    /** Thinned cover from a standby and a spare, beside the server's least, was more than it carries. */
    @Test
    @Slow
    void aLinkThatStaysAtAThirdPlaysSomeFrames() {
        Show show = new Show(1, 4, 1);
        List<Phone> all = show.seat(200, 20);
        List<Phone> inside =
                IntStream.range(0, 100).mapToObj(n -> all.get(2 * n)).toList();
        show.run(3000);
        shareLink(show, inside, new double[] {0.33}, 1000);
        show.run(6000);

        inside.forEach(Phone::startCounting);
        show.run(4000);
        assertThat(inside.stream().mapToLong(phone -> phone.played).sum() / inside.size())
                .isGreaterThan(30);
    }

    /** The link carries the first element's share of what they need at one frame a datagram. */
    static void shareLink(Show show, List<Phone> inside, double[] share, int queueMs) {
        double need = inside.size() * 50 * 139;
        long[] freeNs = {0};
        int[] length = {0};
        show.loses = (_, _, datagram) -> {
            length[0] = datagram.length + 28;
            return false;
        };
        show.accessNs = (_, to) -> {
            long queuedNs = Math.max(0, freeNs[0] - show.world.nowNs());
            if (!inside.contains(show.byAddress.get(to))) {
                return 0;
            } else if (Bottleneck.drops(queuedNs, queueMs * Timing.MS, show.world.random())) {
                return Bottleneck.DROPPED;
            }
            freeNs[0] = show.world.nowNs() + queuedNs + (long) (length[0] * 1e9 / (share[0] * need));
            return queuedNs;
        };
    }

    /** Five times, it all but stops for 300 ms, and then catches up. At first that looks just like a link that is full. */
    @Test
    @Slow
    void aListenersHostThatIsHeldUpLosesNoFrame() {
        assertAHostLosesNoFrame(LongStream.range(0, 50)
                .mapToObj(n ->
                        new Stall(0, 30 * Timing.MS).laterBy(n / 10 * 4 * Timing.SECOND + n % 10 * 34 * Timing.MS)));
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 21})
    @Slow
    void norDoesOneWhoseTimeIsStolen(int hostOfTrace) {
        assertAHostLosesNoFrame(new StolenTime(hostOfTrace, 0, 1, 20 * Timing.SECOND).stalls(0));
    }

    private static void assertAHostLosesNoFrame(Stream<Stall> stalls) {
        Show show = new Show(1, 4, 1);
        show.fixBundle(3);
        List<Phone> all = show.seat(200, 12);
        Set<Phone> onHost = IntStream.range(0, 50).mapToObj(n -> all.get(4 * n)).collect(Collectors.toSet());
        show.run(8000);

        SlowHost host = new SlowHost(show.world, 360_000, stalls);
        show.accessNs = (_, to) -> onHost.contains(show.byAddress.get(to)) ? host.admit() : 0;
        show.run(22_000);

        assertThat(show.mostMissed()).isZero();
    }

    /** As a cloud's allowance does, the limiter drops at once what is beyond it, after a short burst. */
    @ParameterizedTest
    @CsvSource({"6000, 1", "3000, 2", "1900, 3"})
    void aBudgetOfPacketsSetsTheLeastBundle(int perSecond, int frames) {
        Show show = new Show(1, 1, 1);
        var node = show.cluster.nodes(Role.VOICE).getFirst();
        node.process().run(new VoiceServer(node.context(), new VoiceOptions(0, 1, perSecond)));
        show.run(3000);
        show.seat(100, 20);
        show.run(1000);
        Bottleneck limiter = Bottleneck.ofDatagrams(show.world, perSecond, 200);
        show.loses =
                (_, to, datagram) -> show.byAddress.containsKey(to) && limiter.admit(datagram) == Bottleneck.DROPPED;

        show.run(5000);

        assertThat(show.count("frames_per_datagram")).isEqualTo(frames);
        assertThat(show.count("resends_total")).isZero();
        assertThat(show.mostMissed()).isZero();
    }

    /** Their delay is made up, so sending them less changes nothing. */
    @ParameterizedTest
    @ValueSource(ints = {20, 90})
    void listenersWhoOnlyClaimAQueueThinNobodyElseAndShutNoDoor(int ofAHundred) {
        Show show = new Show(1, 1, 1);
        List<Phone> crowd = show.seat(100, 20);
        show.run(6000);
        for (int step = 0; step < 100; step++) {
            crowd.subList(0, ofAHundred).forEach(phone -> phone.downlinkNs += 8 * Timing.MS);
            show.run(20);
        }
        show.run(2000);

        assertThat(show.count("dropped_total:network_full")).isPositive();
        assertThat(show.phone(show.token("ann"), ListenerOptions.DEFAULT, 20).awaitFirstFrameMs())
                .isLessThan(500);
        assertThat(crowd.subList(ofAHundred, 100)).allMatch(phone -> phone.missed == 0 && phone.gapMs() < 60);
    }

    @Test
    void aLoneListenerWhoseWayGetsLongerKeepsEveryFrame() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.seat(1, 20).getFirst();
        show.run(3000);

        phone.downlinkNs += 150 * Timing.MS;
        show.run(8000);

        assertThat(phone.missed).isZero();
    }
}
