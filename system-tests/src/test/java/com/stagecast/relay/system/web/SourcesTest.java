package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of the holder's sources is heard, and that one is. */
class SourcesTest {
    private static final long HOUR_MS = 3_600_000;

    private final Studio studio;

    SourcesTest() throws IOException {
        studio = new Studio(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCasterStaysOnAirWhenANewBrokerMeetsTheBackupFirst(boolean comesBack) {
        Studio.App caster = studio.new App('S', SpeakerOptions.DEFAULT);
        studio.run(1000);
        studio.new Encoder('B', 1, 2);
        long sinceNs = studio.now();
        studio.run(2000);
        Node broker = studio.broker(Lane.A);
        studio.cluster.fleet().kill(broker);
        if (comesBack) {
            studio.cluster.fleet().start(broker);
        }
        studio.run(6000);

        assertThat(caster.ended).isNull();
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("S");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(100);
    }

    @Test
    void encodersMayTakeTurnsForEver() {
        List<Studio.Encoder> encoders = List.of(studio.new Encoder('A', 1, 1), studio.new Encoder('B', 2, 2));
        studio.run(1000);
        long sinceNs = studio.now();
        for (int turn = 0; turn < 60; turn++) {
            encoders.get(turn % 2).on = false;
            studio.run(600);
            encoders.get(turn % 2).on = true;
            studio.run(600);
        }

        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHolderIsHeardAtNewBrokersAfterOneWithAFastClock(boolean bridgesToo) {
        speakThroughAFastClock();
        studio.restart(studio.nodes(Role.BROKER));
        studio.restart(bridgesToo ? studio.nodes(Role.BRIDGE) : List.of());
        studio.run(4000);

        assertANewSourceIsHeard();
    }

    @Test
    void theHolderIsHeardAfterAFastClockAndARestartOfEveryNodeInTurn() {
        speakThroughAFastClock();
        for (Node node : studio.cluster.layout().nodes()) {
            studio.restart(List.of(node));
            studio.run(3000);
        }

        assertANewSourceIsHeard();
    }

    @Test
    void theHolderIsHeardAfterAFastClockAndARestartOfEveryNodeAtOnce() {
        speakThroughAFastClock();
        studio.restart(studio.cluster.layout().nodes());
        studio.run(15_000);

        assertANewSourceIsHeard();
    }

    @Test
    void theHolderIsHeardEvenIfTheRegistryWasDownWhileTheClockWasFast() {
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        speakThroughAFastClock(SpeakerOptions.DEFAULT);
        restartTheRestAndThenTheRegistry();

        assertANewSourceIsHeard();
    }

    @Test
    void theHolderIsHeardThoughABrokerStartedWithAFastClockWhileTheRegistryWasDown() {
        Node broker = studio.broker(Lane.A);
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        studio.restart(List.of(broker));
        studio.cluster.node(broker.name()).process().stepWallClock(HOUR_MS / 2);
        studio.run(3000);
        Studio.App before = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(2000);
        before.device.kill();
        studio.cluster.node(broker.name()).process().stepWallClock(-HOUR_MS / 2);
        restartTheRestAndThenTheRegistry();

        assertANewSourceIsHeard();
    }

    @Test
    void theHolderIsHeardThoughItsLastSourcesCountRanAheadWhileTheRegistryWasDown() {
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        speakThroughAFastClock();
        restartTheRestAndThenTheRegistry();

        assertANewSourceIsHeard();
    }

    @Test
    void aNewDeviceThatAtFirstReachesOnlyARestartedBrokerIsHeard() {
        assertThat(endOfANewDeviceAfterTheClockWentBack(0)).isNull();
        assertThat(studio.sourcesSince(0)).isEqualTo("N");
    }

    @Test
    void aNewDeviceIsNotEndedThoughTheClustersClockWentBackSinceTheLastOneCame() {
        assertThat(endOfANewDeviceAfterTheClockWentBack(HOUR_MS / 60))
                .as("the new device's end")
                .isNull();
    }

    @Test
    void aReplacedDeviceIsNotTakenForNewWhenItsFirstHelloArrivesLate() {
        Address far = studio.broker(Lane.B).addressOf(Role.BROKER);
        Studio.App old = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.lost = (from, to) -> from.equals(old.device.address()) && to.equals(far);
        studio.run(500);
        Studio.App current = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(500);
        long sinceNs = studio.now();

        studio.lost = (_, _) -> false;
        studio.run(4000);

        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("N");
        assertThat(current.ended).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokerThatNeverHearsTheNewDeviceLearnsOfItFromTheRegistry(boolean onlyAtTheNextGrant) {
        Address brokerA = studio.broker(Lane.A).addressOf(Role.BROKER);
        Address brokerB = studio.broker(Lane.B).addressOf(Role.BROKER);
        List<Address> members = studio.nodes(Role.REGISTRY).stream()
                .map(node -> node.addressOf(Role.REGISTRY))
                .toList();
        studio.cluster.ok(new Write.RevokeFloor("final"));
        Studio.App old = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(1000);
        Studio.App current = studio.new App('N', SpeakerOptions.DEFAULT);
        long deafUntilNs = onlyAtTheNextGrant ? studio.now() + 500 * MS : 0;
        studio.lost = (from, to) -> (from.equals(old.device.address()) && to.equals(brokerA))
                || (from.equals(brokerA) && to.equals(old.device.address()))
                || (from.equals(current.device.address()) && to.equals(brokerB))
                || (members.contains(from) && to.equals(brokerB) && studio.now() < deafUntilNs);
        studio.run(1000);

        if (onlyAtTheNextGrant) {
            studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        }
        studio.run(4000);

        assertThat(old.ended).isEqualTo(Reason.REPLACED);
        assertThat(current.ended).isNull();
    }

    @Test
    void aBackupTakesOverWithTheRegistryDownThoughBothBrokersHaveRestartedSince() {
        Studio.Encoder main = studio.new Encoder('A', 1, 1);
        studio.run(1000);
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        long sinceNs = studio.now();
        studio.new Encoder('B', 2, 2);
        for (Lane lane : Lane.values()) {
            studio.run(3000);
            studio.restart(List.of(studio.broker(lane)));
        }
        studio.run(3000);

        main.on = false;
        studio.run(1000);
        studio.new App('S', SpeakerOptions.DEFAULT);
        studio.run(1000);

        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("ABS");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    @Test
    void repeatingARegistrationLetsNoBackupIn() {
        Studio.Encoder main = studio.new Encoder('A', 1, 1);
        studio.run(1000);
        studio.new Encoder('B', 2, 2);
        long sinceNs = studio.now();

        for (int i = 0; i < 40; i++) {
            studio.run(i < 20 ? 313 : 7);
            main.register();
        }
        studio.run(1000);

        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("A");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(100);
        assertThat(main.ended).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aBackupWithTheSameSsrcWaitsAndThenTakesOverAndSoDoesTheFirstAgain(int backupsServer) {
        Studio.Encoder main = studio.new Encoder('A', 1, 1234);
        studio.run(1000);
        long sinceNs = studio.now();
        Studio.Encoder backup = studio.new Encoder('B', backupsServer, 1234);
        studio.run(2000);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("A");

        main.on = false;
        studio.run(2000);
        main.restart();
        main.on = true;
        long backNs = studio.now();
        studio.run(2000);
        assertThat(studio.sourcesSince(backNs)).isEqualTo("B");

        backup.on = false;
        studio.run(2000);
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    @Test
    void aNodeThatHeardTheBackupFirstIsStillTheTwinOfTheEncoderOnAir() {
        studio.declaresTwins = true;
        Studio.Encoder main = studio.new Encoder('A', 1, 1234);
        studio.run(1000);
        Studio.Encoder backup = studio.new Encoder('B', 2, 1234);
        studio.run(1000);
        main.alsoSendTo(backup.node);
        studio.run(1000);
        long sinceNs = studio.now();

        studio.edges.kill(main.node);
        studio.run(2000);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("A");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(100);

        main.on = false;
        studio.run(1000);
        assertThat(studio.sourcesSince(studio.now() - 500 * MS)).isEqualTo("B");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false"})
    void anEncoderThatStopsRegistersAgainAndRestartsLosesNothing(int server, boolean deletes) {
        studio.declaresTwins = server == 2;
        Studio.Encoder first = studio.new Encoder('A', 1, 1234);
        studio.run(1000);
        first.on = false;
        if (deletes) {
            first.registration.close();
        }

        assertHeardWhole(register(server));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEncoderThatRegistersAgainAfterBothBrokersRestartedInABreakIsHeard(int server) {
        studio.declaresTwins = server == 2;
        Studio.Encoder first = studio.new Encoder('A', 1, 1234, false);
        first.countFrom(1000);
        first.on = true;
        studio.run(4000);
        first.on = false;
        for (Node broker : List.of(studio.broker(Lane.A), studio.broker(Lane.B))) {
            studio.restart(List.of(broker));
            studio.run(3000);
        }
        Studio.Encoder second = register(server);
        second.countFrom(1000);

        assertHeardWhole(second);
    }

    @Test
    void anEncoderThatRegistersAgainJustBeforeItRestartsLosesNothing() {
        Studio.Encoder first = studio.new Encoder('A', 1, 1234);
        studio.run(1000);
        Studio.Encoder second = register(1);
        first.on = false;

        assertHeardWhole(second);
    }

    @ParameterizedTest
    @ValueSource(strings = {"floor", "pause", "restart"})
    void encodersWithOneSsrcKeepTheirPlacesThroughASilenceThatIsNotTheirs(String away) {
        studio.new Encoder('A', 1, 1234);
        studio.run(1007);
        studio.new Encoder('B', 2, 1234);
        List<Node> brokers = studio.nodes(Role.BROKER);

        for (int round = 0; round < 4; round++) {
            studio.run(3003);
            if (away.equals("floor")) {
                studio.cluster.ok(new Write.GrantFloor("final", "guest"));
                studio.run(1000);
                studio.cluster.ok(new Write.GrantFloor("final", "cy"));
            } else if (away.equals("pause")) {
                brokers.forEach(studio.cluster.fleet()::pause);
                studio.run(300 + 250 * round);
                brokers.forEach(studio.cluster.fleet()::resume);
            } else {
                studio.restart(brokers);
            }
        }
        studio.run(4000);

        assertThat(studio.sourcesSince(0)).isEqualTo("A");
        assertThat(studio.gapMsSince(studio.now() - 500 * MS)).isLessThan(100);
    }

    @Test
    void aBackupThatKeepsCrashingDoesNotPushOutTheSourceOnAir() {
        Studio.Encoder main = studio.new Encoder('A', 1, 1);
        studio.run(1000);
        long sinceNs = studio.now();
        for (int run = 0; run < 12; run++) {
            studio.new Encoder('B', 1, 2 + run).on = false;
            studio.run(100);
        }
        studio.run(1000);

        assertThat(main.ended).isNull();
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(100);
    }

    @Test
    void anOldRunThatWakesWhileTheNewOneStallsDoesNotEndIt() {
        Studio.App old = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(1000);
        old.device.pause();
        Studio.App current = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(1000);
        long sinceNs = studio.now();
        current.device.pause();
        studio.run(350);
        old.device.resume();
        studio.run(100);
        current.device.resume();
        studio.run(4000);

        assertThat(current.ended).isNull();
        assertThat(old.ended).isEqualTo(Reason.REPLACED);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("N");
    }

    @Test
    void aDeviceThatSleptWithoutTheFloorStaysOutWhileItsSuccessorIsAway() {
        studio.cluster.ok(new Write.RevokeFloor("final"));
        Studio.App old = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(1000);
        old.device.pause();
        studio.run(7000);
        Studio.App current = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(1000);
        current.device.pause();
        studio.run(7000);
        old.device.resume();
        studio.run(3000);
        current.device.resume();
        studio.run(3000);

        assertThat(current.ended).isNull();
        assertThat(old.ended).isEqualTo(Reason.REPLACED);
        assertThat(studio.sourcesSince(0)).isEqualTo("N");
    }

    @Test
    void aCasterWhoStallsIsCoveredByTheBackupAndThenHeardAgain() {
        Studio.App caster = studio.new App('S', SpeakerOptions.DEFAULT);
        studio.run(1000);
        studio.new Encoder('B', 1, 2);
        studio.run(1000);
        long sinceNs = studio.now();
        caster.device.pause();
        studio.run(1000);
        caster.device.resume();
        studio.run(3000);

        assertThat(caster.ended).isNull();
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("SB");
        assertThat(studio.sourcesSince(studio.now() - 2500 * MS)).isEqualTo("S");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(500);
    }

    /** An encoder that has yet to send, and whose registration has just been answered. */
    private Studio.Encoder register(int server) {
        Studio.Encoder encoder = studio.new Encoder('B', server, 1234, false);
        assertThat(studio.cluster.world().runUntil(() -> encoder.registration != null, 500 * MS))
                .isTrue();
        return encoder;
    }

    private void assertHeardWhole(Studio.Encoder encoder) {
        encoder.on = true;
        studio.run(1000);
        encoder.on = false;
        studio.run(500);
        assertThat(studio.framesOf(encoder.name)).isEqualTo(encoder.sent);
    }

    /** The last device never had the floor, so no cell knows of it. */
    private Reason endOfANewDeviceAfterTheClockWentBack(long byMs) {
        studio.cluster.ok(new Write.GrantFloor("final", "guest"));
        stepEveryClock(byMs);
        Studio.App before = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(1000);
        before.device.kill();
        stepEveryClock(-byMs);
        studio.restart(List.of(studio.broker(Lane.A)));
        studio.run(3000);

        Address other = studio.broker(Lane.B).addressOf(Role.BROKER);
        Studio.App next = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.lost = (from, to) -> from.equals(next.device.address()) && to.equals(other);
        studio.run(3000); // until its hello, which had no base, is made anew
        studio.lost = (_, _) -> false;
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(5000);
        return next.ended;
    }

    private void stepEveryClock(long byMs) {
        studio.cluster
                .layout()
                .nodes()
                .forEach(node -> studio.cluster.node(node.name()).process().stepWallClock(byMs));
        studio.run(3000);
    }

    private void restartTheRestAndThenTheRegistry() {
        studio.cluster.layout().nodes().stream()
                .filter(node -> !node.has(Role.REGISTRY))
                .forEach(studio.cluster.fleet()::kill);
        studio.cluster.layout().nodes().forEach(studio.cluster.fleet()::start);
        studio.run(15_000);
    }

    /** Its count is far ahead of its base too. */
    private void speakThroughAFastClock() {
        speakThroughAFastClock(SpeakerOptions.startingNearWrap());
    }

    private void speakThroughAFastClock(SpeakerOptions options) {
        studio.cluster.node(studio.broker(Lane.A).name()).process().stepWallClock(HOUR_MS / 2);
        Studio.App before = studio.new App('O', options);
        studio.run(2000);
        before.device.kill();
        studio.cluster.node(studio.broker(Lane.A).name()).process().stepWallClock(-HOUR_MS / 2);
        assertThat(studio.sourcesSince(0)).isEqualTo("O");
    }

    private void assertANewSourceIsHeard() {
        long sinceNs = studio.now();
        studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(2000);
        assertThat(studio.gapMsSince(sinceNs)).as("the new source's gap").isLessThan(500);
    }
}
