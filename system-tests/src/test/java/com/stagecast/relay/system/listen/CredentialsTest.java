package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule of docs/tokens.md, as a listener with the SDK meets it. */
class CredentialsTest {
    private static final long MINUTE_MS = 60_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 5000, 30_000, 60_000})
    @Slow
    void aRemovalBarsATokenFromAClockThatIsAhead(long aheadMs) {
        Show show = new Show(1, 2, 1);
        String token = token(show, "ann", aheadMs, 60 * MINUTE_MS);
        Phone phone = join(show, token);
        assertThat(phone.played).isPositive();

        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "ann"));
        show.run(1000);
        assertThat(phone.machine.cause()).isEqualTo(Cause.REMOVED);

        pass(show, aheadMs + 2000);
        assertThat(join(show, token).machine.cause()).isEqualTo(Cause.REMOVED);
        assertThat(resume(show, token, phone).machine.cause()).isEqualTo(Cause.REMOVED);
        assertThat(join(show, token(show, "ann", Claims.LEEWAY_MS - aheadMs, 60 * MINUTE_MS)).played)
                .isPositive();
    }

    @Test
    @Slow
    void aReceiptResumesSomebodyWhoWasJustInterruptedAndNobodyLater() {
        Show show = new Show(1, 2, 2);
        String token = token(show, "ann", 0, 0);
        Phone first = join(show, token);
        pass(show, 6 * MINUTE_MS);
        first.leave();
        pass(show, 170_000);

        Phone second = resume(show, token, first);
        assertThat(second.played).isPositive();
        second.leave();
        pass(show, 5 * MINUTE_MS);

        Phone third = resume(show, token, second);
        assertThat(third.machine.cause()).isEqualTo(Cause.TOKEN_EXPIRED);
        assertThat(third.receivedAudio).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Slow
    void aTicketThatLapsedInATunnelLeavesItToTheToken(boolean tokenLasts) {
        Show show = new Show(1, 2, 3);
        Phone phone = join(show, token(show, "ann", 0, tokenLasts ? 60 * MINUTE_MS : 0));
        phone.offline = true;
        pass(show, 5 * MINUTE_MS);
        phone.offline = false;
        phone.startCounting();
        show.run(10_000);

        assertThat(phone.machine.cause()).isEqualTo(tokenLasts ? Cause.NONE : Cause.TOKEN_EXPIRED);
        assertThat(phone.played > 0).isEqualTo(tokenLasts);
    }

    @Test
    void aListenerOfACutOffCellIsNotLetIntoTheRoomThatTookItsRoomsName() {
        Show show = new Show(3, 2, 4);
        Phone phone = show.seat(1, 20).getFirst();
        for (Role role : List.of(Role.VOICE, Role.BRIDGE, Role.DIRECTORY)) {
            show.nodes(role, 0).forEach(node -> show.cluster.fleet().pause(node.node()));
        }
        phone.offline = true;
        show.cluster.ok(new Write.EndRoom(Show.ROOM));
        show.cluster.ok(new Write.CreateRoom(Show.ROOM));
        show.run(1000);
        phone.offline = false;
        show.run(10_000);

        assertThat(phone.machine.cause()).isEqualTo(Cause.ROOM_ENDED);
        assertThat(resume(show, token(show, "fan0", 1000, MINUTE_MS), phone)
                        .machine
                        .state())
                .as("a new token, with the old receipt")
                .isEqualTo(ListenerState.LISTENING);
    }

    @Test
    @Slow
    void aShowOutlastsItsTokensKeyThroughBothBrokersAndACell() {
        Show show = new Show(3, 2, 5);
        List<Phone> crowd = show.seat(5, 20);
        String unused = show.token("late");
        show.cluster.replaceTokenKey();
        pass(show, 6 * MINUTE_MS);

        for (SimNode broker : show.cluster.nodes(Role.BROKER)) {
            show.kill(broker);
            show.run(1000);
            show.cluster.fleet().start(broker.node());
            show.run(5000);
        }
        show.nodes(Role.VOICE, 0).forEach(show::kill);
        show.run(5000);

        assertAllHear(show, crowd);
        assertThat(join(show, unused).machine.cause()).isEqualTo(Cause.BAD_TOKEN);
    }

    @Test
    void aCellThatIsBrokenIntoCannotVouchForAForgedTokenInAnother() {
        Show show = new Show(2, 2, 9);
        Phone victim = show.seat(1, 20).getFirst();
        long nowMs = show.cluster.wallMs();
        String forged = new Minter(SigningKey.generate(show.world.random()))
                .mint(new Claims("fan0", Show.ROOM, Claims.Access.LISTENER, nowMs, nowMs + MINUTE_MS));
        Receipt receipt = Receipt.sign(
                show.nodes(Role.VOICE, 1).getFirst().context().identity(),
                Receipt.read(new Reader(victim.machine.receipt())).room(),
                "fan0",
                1,
                Receipt.Stamp.at(nowMs, Receipt.digest(forged)));
        show.nodes(Role.VOICE, 1).forEach(show::kill);

        Phone thief = start(show, forged, ListenerOptions.DEFAULT.resuming(receipt.toBytes()));
        show.run(5000);

        assertThat(thief.receivedAudio).isZero();
        assertThat(thief.machine.cause()).isEqualTo(Cause.BAD_TOKEN);
        assertAllHear(show, List.of(victim));
    }

    @Test
    @Slow
    void afterAnHourWithNoControlNodeExpiredTokensStillFailOverAndResume() {
        Show show = new Show(1, 4, 6);
        List<Phone> crowd = crowdWithExpiringTokens(show, 8);
        show.cluster.nodes(Role.REGISTRY).forEach(show::kill);
        show.cluster.nodes(Role.DIRECTORY).forEach(show::kill);
        pass(show, 60 * MINUTE_MS);
        assertThat(show.count("ended_total:token_expired")).isZero();
        assertThat(show.count("renewals_total")).isBetween(8 * 30L, 8 * 60L);

        show.run(1000);
        crowd.forEach(Phone::startCounting);
        show.kill(show.serverOf(crowd.getFirst()));
        show.run(5000);
        assertThat(show.worstGapMs()).isLessThan(500);

        // With its server and its standby gone together, only the ticket is left.
        Phone phone = crowd.getFirst();
        show.kill(show.cluster.node(phone.machine.standby()));
        show.kill(show.serverOf(phone));
        SimNode broker = show.cluster.nodes(Role.BROKER).getFirst();
        long heardBefore = broker.counter("speakers");
        show.cluster.fleet().pause(broker.node());
        show.run(8000);
        show.cluster.fleet().resume(broker.node());
        show.run(3000);

        assertAllHear(show, crowd);
        assertThat(broker.counter("speakers")).isEqualTo(heardBefore);
    }

    @ParameterizedTest
    @ValueSource(longs = {-60 * MINUTE_MS, 60 * MINUTE_MS})
    @Slow
    void oneServersWrongClockCostsNobodyTheirStandby(long stepMs) {
        Show show = new Show(1, 3, 7);
        List<Phone> crowd = crowdWithExpiringTokens(show, 12);
        SimNode wrong = show.serverOf(crowd.getFirst());
        wrong.process().stepWallClock(stepMs);
        pass(show, 6 * MINUTE_MS);
        assertThat(show.count("ended_total:token_expired")).isZero();

        show.run(1000);
        crowd.forEach(Phone::startCounting);
        show.kill(wrong);
        show.run(5000);

        assertThat(show.worstGapMs()).isLessThan(500);
        assertThat(crowd).allMatch(phone -> phone.machine.standby() != null);
    }

    @Test
    @Slow
    void aCrowdThatJoinedTogetherRenewsApart() {
        Show show = new Show(1, 2, 8);
        show.seat(200, 20);
        long most = 0;
        for (int step = 0; step < 25; step++) {
            long before = show.count("renewals_total");
            pass(show, 5000);
            most = Math.max(most, show.count("renewals_total") - before);
        }

        assertThat(show.count("renewals_total")).isBetween(200L, 205L);
        assertThat(most).isLessThan(35);
    }

    private static List<Phone> crowdWithExpiringTokens(Show show, int count) {
        List<Phone> crowd = IntStream.range(0, count)
                .mapToObj(n -> show.phone(token(show, "fan" + n, 0, 0), ListenerOptions.DEFAULT, 20))
                .toList();
        show.run(3000);
        return crowd;
    }

    private static void assertAllHear(Show show, List<Phone> crowd) {
        crowd.forEach(Phone::startCounting);
        show.run(1000);
        assertThat(crowd).allSatisfy(phone -> assertThat(phone.played).isGreaterThan(45));
    }

    /** In silence, which is quicker to simulate. */
    private static void pass(Show show, long ms) {
        show.talking = false;
        show.run(ms);
        show.talking = true;
    }

    private static String token(Show show, String name, long issuedInMs, long expiresInMs) {
        long nowMs = show.cluster.wallMs();
        return show.cluster.token(
                new Claims(name, Show.ROOM, Claims.Access.LISTENER, nowMs + issuedInMs, nowMs + expiresInMs));
    }

    private static Phone join(Show show, String token) {
        return start(show, token, ListenerOptions.DEFAULT);
    }

    private static Phone resume(Show show, String token, Phone earlier) {
        return start(show, token, ListenerOptions.DEFAULT.resuming(earlier.machine.receipt()));
    }

    private static Phone start(Show show, String token, ListenerOptions options) {
        Phone phone = show.phone(token, options, 20);
        show.run(3000);
        return phone;
    }
}
