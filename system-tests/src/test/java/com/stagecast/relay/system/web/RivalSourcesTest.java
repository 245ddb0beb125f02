package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.edge.socket.SimSockets;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One speaker's sources, when the two brokers do not hear the same ones. */
class RivalSourcesTest {
    private static final SpeakerOptions YIELDING =
            new SpeakerOptions(0, true, 0, Origin.DIRECT, SpeakerOptions.ANY_GRANT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSourceWithTheLowerNumbersIsHeardWhenTheOthersBrokerDies(boolean registryIsDown) throws IOException {
        Studio studio = new Studio(1);
        Pair pair = Pair.in(studio);
        if (registryIsDown) {
            studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        }
        studio.lost = pair.split(studio);
        studio.run(1000);
        assertThat(studio.sourcesSince(studio.now() - 200 * MS)).isEqualTo("b");

        long sinceNs = studio.now();
        studio.cluster.fleet().kill(studio.broker(Lane.B));
        studio.run(3000);

        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aBrokerThatIsCutOffWithABackupAndAVoiceServerDoesNotAirTheBackup(int server) throws IOException {
        Studio studio = new Studio(1);
        Pair pair = Pair.in(studio);
        Set<Address> host = Set.of(
                pair.backup(),
                studio.broker(Lane.B).addressOf(Role.BROKER),
                bridge(studio, Lane.B),
                studio.nodes(Role.VOICE).get(server).addressOf(Role.VOICE));
        Set<Address> all =
                new HashSet<>(Harness.ports(studio.cluster.layout().nodes()).keySet());
        all.addAll(List.of(pair.main(), pair.backup()));
        Node voice = studio.nodes(Role.VOICE).get(server);
        boolean keepsItsLease = studio.cluster
                .node(voice.name())
                .machine(VoiceServer.class)
                .mesh()
                .catalog()
                .cell(voice.cell())
                .seconds(Lane.B)
                .contains(voice.name());

        long sinceNs = studio.now();
        studio.lost = (from, to) -> all.contains(from) && all.contains(to) && host.contains(from) != host.contains(to);
        studio.run(1500);
        studio.cluster.fleet().kill(studio.nodes(Role.VOICE).get(server));
        studio.run(3000);

        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
        assertThat(studio.sourcesSince(sinceNs)).isIn("m", keepsItsLease ? "mb" : "m");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aListenerWhoseMarkNoLivingServerHasSeenHearsAgain(int server) throws IOException {
        Studio studio = new Studio(1);
        Pair pair = Pair.in(studio);
        Node hearsBoth = studio.nodes(Role.VOICE).get(server);
        Address bridge = bridge(studio, Lane.B);
        List<Address> others = studio.nodes(Role.VOICE).stream()
                .filter(node -> !node.equals(hearsBoth))
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        studio.lost = pair.split(studio).or((from, to) -> from.equals(bridge) && others.contains(to));
        studio.run(2000);

        long sinceNs = studio.now();
        studio.cluster.fleet().kill(hearsBoth);
        studio.run(3000);

        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    @Test
    void anApplicationIsHeardWhenItsBackupDiesWithTheBrokerThatItCannotReach() throws IOException {
        Studio studio = new Studio(1);
        Studio.App app = studio.new App('a', SpeakerOptions.DEFAULT);
        studio.run(1000);
        Studio.App backup = studio.new App('b', YIELDING);
        studio.run(2000);
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        studio.lost = new Pair(app.device.address(), backup.device.address()).split(studio);
        studio.run(1500);
        assertThat(studio.sourcesSince(studio.now() - 200 * MS)).isEqualTo("b");
        long sinceNs = studio.now();
        studio.cluster.fleet().kill(studio.broker(Lane.B));
        studio.run(3000);

        assertThat(studio.gapMsSince(sinceNs)).as("the gap after the backup").isLessThan(500);
    }

    /** The mark is the later device's, or that of a backup which followed it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotOneThatAnotherDeviceHasReplacedThere(boolean aBackupFollows) throws IOException {
        Studio studio = new Studio(1);
        Address first = studio.new App('a', SpeakerOptions.DEFAULT).device.address();
        studio.run(1000);
        Address backup = studio.new App('b', YIELDING).device.address();
        studio.run(2000);
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        Address later = studio.new App('c', SpeakerOptions.DEFAULT).device.address();
        studio.lost = new Pair(first, later).split(studio).or(new Pair(first, backup).split(studio));
        studio.run(4000);
        if (aBackupFollows) {
            studio.lost = studio.lost.or((from, to) -> from.equals(later) || to.equals(later));
            studio.run(2000);
        }
        assertThat(studio.sourcesSince(studio.now() - 200 * MS)).isEqualTo(aBackupFollows ? "b" : "c");
        long sinceNs = studio.now();

        studio.cluster.fleet().kill(studio.broker(Lane.B));
        studio.run(3000);

        assertThat(studio.sourcesSince(sinceNs)).doesNotContain("a");
    }

    @Test
    void soDoesABrowserThatTellsOfItsMark() throws IOException {
        Studio studio = new Studio(1);
        Pair pair = Pair.in(studio);
        Browser browser = new Browser(studio);
        studio.lost = pair.split(studio);
        studio.run(1000);
        studio.cluster.fleet().kill(studio.broker(Lane.B));
        studio.run(600);
        long mark = browser.sequence + 2 * Checkpoint.STEP; // as if the lost broker had given it out

        browser.line.say("!stuck " + browser.grant + " " + mark);
        studio.run(200);

        assertThat(browser.sequence).isGreaterThan(mark);
    }

    @Test
    void aListenerHearsANewDeviceThoughEveryNodeForgotHowFarTheLastHadCounted() throws IOException {
        Studio studio = new Studio(1);
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        studio.run(3000);
        Studio.App first = studio.new App('a', countingFrom(30_000 * Checkpoint.STEP));
        studio.run(3000);
        assertThat(studio.framesOf('a')).isPositive();
        first.device.kill();
        studio.restart(studio.cluster.layout().nodes());

        studio.new App('b', SpeakerOptions.DEFAULT);
        studio.run(15_000);

        assertThat(studio.sourcesSince(studio.now() - 200 * MS)).isEqualTo("b");
    }

    @Test
    void aFrameNearTheTopOfTheSequencesLeavesItsSpeakerNumbersForLaterSources() throws IOException {
        Studio studio = new Studio(1);
        Studio.App odd = studio.new App('a', countingFrom(Frame.MAX_SEQUENCE - 4 * Checkpoint.STEP));
        studio.run(1000);
        odd.device.kill();

        studio.new Encoder('e', 0, 7);
        studio.run(2000);

        assertThat(studio.sourcesSince(0)).isEqualTo("e");
    }

    private static SpeakerOptions countingFrom(long count) {
        return new SpeakerOptions(0, false, count, Origin.DIRECT, SpeakerOptions.ANY_GRANT);
    }

    private static Address bridge(Studio studio, Lane lane) {
        return studio.nodes(Role.BRIDGE).stream()
                .filter(node -> node.lane() == lane)
                .findFirst()
                .orElseThrow()
                .addressOf(Role.BRIDGE);
    }

    private static final class Browser implements SimSockets.Events {
        final SimSockets.Line line;
        long grant;
        long sequence;

        Browser(Studio studio) {
            String token = studio.cluster.token("fan", "final", Claims.Access.LISTENER);
            line = new SimSockets(studio.cluster)
                    .listen(studio.nodes(Role.VOICE).getFirst().name(), token, this);
        }

        @Override
        public void onText(SimSockets.Line from, JsonNode message) {
            grant = message.path("grant").asLong(grant);
        }

        @Override
        public void onAudio(long newest) {
            sequence = newest;
        }
    }

    /** A source on air, and one that waits. */
    private record Pair(Address main, Address backup) {
        static Pair in(Studio studio) {
            Address main = studio.new App('m', YIELDING).device.address();
            studio.run(1500);
            Address backup = studio.new App('b', YIELDING).device.address();
            studio.run(1500);
            return new Pair(main, backup);
        }

        /** Each reaches only one broker. */
        BiPredicate<Address, Address> split(Studio studio) {
            Set<Address> one = Set.of(main, studio.broker(Lane.B).addressOf(Role.BROKER));
            Set<Address> other = Set.of(backup, studio.broker(Lane.A).addressOf(Role.BROKER));
            return (from, to) -> one.containsAll(List.of(from, to)) || other.containsAll(List.of(from, to));
        }
    }
}
