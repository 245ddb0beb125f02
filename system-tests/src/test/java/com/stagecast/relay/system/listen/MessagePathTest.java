package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The backend's messages on their way from the brokers to listeners. */
class MessagePathTest {
    private Show show;
    private long sent;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theyRideInDatagramsThatGoAnywayAndNobodyAcknowledgesThem(boolean isTalking) {
        start(1, 2, 1).talking = isTalking;
        Phone reader = show.seat(1, 20).getFirst();
        show.interests = Interests.NONE;
        Phone other = show.seat(1, 20).getFirst();
        show.run(2000);
        show.phones.forEach(Phone::startCounting);
        show.run(6000);
        long bytesBefore = other.receivedBytes;

        show.phones.forEach(Phone::startCounting);
        sendFiveASecond(6);

        assertAllTold(List.of(reader));
        assertThat(reader.receivedAudio).isBetween(other.receivedAudio - 2, other.receivedAudio + 2);
        assertThat(reader.sent).isLessThanOrEqualTo(other.sent + 2);
        assertThat(other.told).isEmpty();
        assertThat(other.receivedBytes).isBetween(bytesBefore * 97 / 100, bytesBefore * 103 / 100);
    }

    @Test
    void theLargestMessageGoesBesideTheLargestFramesAndCostsThemNothing() {
        start(1, 2, 2).frameBytes = Frame.MAX_PAYLOAD_BYTES;
        List<Phone> crowd = show.seat(4, 20);
        int[] longest = {0};
        show.loses = (_, _, datagram) -> (longest[0] = Math.max(longest[0], datagram.length)) < 0;

        for (int i = 0; i < 6; i++) {
            send(new Write.SendMessage(
                    Show.ROOM, "t".repeat(RoomMessage.MAX_TOPIC_BYTES), new byte[RoomMessage.MAX_DATA_BYTES]));
        }
        show.run(500);

        assertAllTold(crowd);
        assertThat(longest[0]).isLessThanOrEqualTo(Datagram.MAX_BYTES);
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(21);
        assertThat(show.count("message_repairs_total")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void noneIsLostWithAVoiceServer(FailoverTest.Loss loss) {
        List<Phone> crowd = start(1, 3, 3 + loss.ordinal()).seat(9, 60);
        sendFiveASecond(1);

        loss.strike.accept(show, show.serverOf(crowd.getFirst()));
        sendFiveASecond(3);
        show.run(2000);

        assertAllTold(crowd);
    }

    @ParameterizedTest
    @EnumSource(names = {"BROKER", "BRIDGE"})
    void noneIsLostWithOneLaneThoughTheOtherLosesAFifth(Role role) {
        List<Phone> crowd = start(1, 2, 4).seat(4, 20);
        sendFiveASecond(1);

        show.kill(show.nodes(role, Lane.A).getFirst());
        Set<Address> bridges = Set.copyOf(show.nodes(Role.BRIDGE, Lane.B).stream()
                .map(bridge -> bridge.process().address())
                .toList());
        show.loses = (from, to, datagram) -> datagram.length > 200
                && (bridges.contains(from) || bridges.contains(to))
                && show.world.random().nextInt(5) == 0;
        sendFiveASecond(6);
        show.run(3000);

        assertAllTold(crowd);
    }

    @ParameterizedTest
    @CsvSource({"0.05, 1, 40", "0.2, 1, 40", "0.1, 5, 200"})
    void noneIsLostOnALossyLink(double loss, double burstPackets, long rttMs) {
        List<Phone> crowd = start(1, 2, 5).seat(24, rttMs);
        for (Phone phone : crowd.subList(0, 4)) {
            phone.loss = loss;
            phone.burstPackets = burstPackets;
            phone.jitterNs = 10 * Timing.MS;
        }

        sendFiveASecond(20);
        show.run(5000);

        assertAllTold(crowd);
    }

    /** It takes the loss for a full network, and for some seconds repairs nothing. */
    @Test
    void noneIsLostWithAServerThatLosesAFifthOfWhatItSends() {
        List<Phone> crowd = start(1, 3, 14).seat(72, 60);
        Address lossy = show.serverOf(crowd.getFirst()).process().address();

        show.loses = (from, to, _) -> from.equals(lossy)
                && show.byAddress.containsKey(to)
                && show.world.random().nextInt(5) == 0;
        sendFiveASecond(6);
        show.loses = (_, _, _) -> false;
        show.run(5000);

        assertThat(show.count("network_overruns_total")).isPositive();
        assertAllTold(crowd);
    }

    @Test
    void aLostLastMessageIsFoundInASilentRoom() {
        start(1, 2, 6).talking = false;
        Phone phone = show.seat(1, 20).getFirst();
        show.loses = (_, to, datagram) -> to.equals(phone.process.address()) && datagram.length > 200;
        send(message("caption"));
        show.run(1000);
        assertThat(phone.told).isEmpty();

        show.loses = (_, _, _) -> false;
        show.run(500);

        assertThat(phone.told).containsExactly(1L);
    }

    @Test
    void oneThatGrowsOldWhileItsDeviceStandsStillIsReportedAsMissed() {
        Phone phone = start(1, 2, 16).seat(1, 20).getFirst();
        show.loses = (_, to, datagram) -> to.equals(phone.process.address()) && datagram.length > 500;
        send(new Write.SendMessage(Show.ROOM, "lost", new byte[500]));
        send(message("waits"));
        show.run(200);

        phone.process.pause();
        show.run(6000);
        phone.process.resume();
        show.run(500);

        assertThat(phone.messages).isEmpty();
        assertThat(phone.told.stream().mapToLong(each -> -each).sum()).isEqualTo(2);
    }

    @Test
    void whatAnOutageOutlastsIsReportedAsMissedAndTheRetainedValueStillComes() {
        Phone phone = start(1, 2, 7).seat(1, 20).getFirst();
        send(message("caption"));
        show.run(200);

        phone.offline = true;
        send(message("caption"));
        send(message("score").retained());
        send(message("caption"));
        send(message("caption"));
        show.run(8000);
        send(message("caption"));
        phone.offline = false;
        show.run(7000);

        assertThat(phone.told).containsExactly(1L, -1L, 3L, -2L, 6L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewcomerGetsTheLatestRetainedValuesAtOnceAndMissesNothingFromBefore(boolean isTalking) {
        start(2, 2, 8).talking = isTalking;
        show.seat(4, 20);
        send(message("score").retained());
        send(message("period").retained());
        send(message("weather").retained());
        send(message("caption"));
        send(message("score").retained());
        send(new Write.SendMessage(Show.ROOM, "weather", new byte[0]).retained());
        show.run(1000);

        for (int cell = 0; cell < 2; cell++) { // the second has not carried the room yet
            Phone late = show.phone(show.token("late" + cell), ListenerOptions.DEFAULT.preferring(show.cell(cell)), 20);
            show.world.runUntil(() -> late.machine.seating() != null, Timing.SECOND);
            show.run(isTalking ? 25 : cell == 0 ? 1 : 170);
            assertThat(late.told).containsExactly(2L, 5L);
        }
        send(message("caption"));
        show.run(7000);

        assertThat(show.phones.subList(4, 6)).allMatch(late -> late.told.equals(List.of(2L, 5L, 7L)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewcomerWhoseGreetingIsLostDoesNotWaitForAllThatCameBefore(boolean isTalking) {
        start(1, 2, 15).talking = isTalking;
        show.seat(4, 20);
        for (int i = 1; i <= 7; i++) {
            Write.SendMessage large = new Write.SendMessage(Show.ROOM, "topic", new byte[1000]);
            send(i == 6 ? large.retained() : large);
        }
        show.run(1000);
        Phone late = show.phone(show.token("late"), ListenerOptions.DEFAULT, 200);
        show.loses = (_, to, datagram) ->
                to.equals(late.process.address()) && datagram[0] == Datagram.AUDIO && late.machine.seating() == null;

        show.world.runUntil(() -> late.machine.seating() != null, 2 * Timing.SECOND);
        show.run(900);
        assertThat(late.told).containsExactly(6L);
        show.run(6000);
        assertThat(late.told).containsExactly(6L);
    }

    @Test
    void aServerThatMissedTheClearingOfATopicDropsItsValue() {
        Phone first = start(1, 1, 9).seat(1, 20).getFirst();
        send(message("score").retained());
        show.run(500);
        Address server = show.serverOf(first).process().address();

        show.loses = (from, to, _) -> to.equals(server) && !show.byAddress.containsKey(from);
        send(new Write.SendMessage(Show.ROOM, "score", new byte[0]).retained());
        show.run(5500);
        show.loses = (_, _, _) -> false;
        show.run(3000);

        assertThat(show.seat(1, 20).getFirst().told).isEmpty();
    }

    @Test
    void aBridgeWhoseBrokerIsSilentGivesANewServerNoOldValue() {
        SimNode first = start(1, 1, 17).serverOf(show.seat(1, 20).getFirst());
        send(message("banner").retained());
        show.run(500);
        Address cutOff = show.nodes(Role.BRIDGE, Lane.B).getFirst().process().address();
        Address slow = show.nodes(Role.BRIDGE, Lane.A).getFirst().process().address();
        List<Address> brokers = show.cluster.nodes(Role.BROKER).stream()
                .map(each -> each.process().address())
                .toList();
        show.loses = (from, to, _) -> to.equals(cutOff) && brokers.contains(from);
        send(new Write.SendMessage(Show.ROOM, "banner", new byte[0]).retained());
        show.run(7000);

        show.phones.getFirst().process.kill();
        show.kill(first);
        show.cluster.fleet().start(first.node());
        show.run(1500);
        show.delayNs = (_, to) -> to.equals(slow) ? 200 * Timing.MS : Timing.MS / 10;
        Phone late = show.phone(show.token("late"), ListenerOptions.DEFAULT, 2);
        show.run(7000);

        assertThat(late.played).isPositive();
        assertThat(late.told).isEmpty();
    }

    @Test
    void retainedValuesOutliveEveryBrokerBridgeAndVoiceServer() {
        start(1, 2, 10);
        send(message("score").retained());
        show.run(6000);

        for (Role role : List.of(Role.BROKER, Role.BRIDGE, Role.VOICE)) {
            for (SimNode node : show.cluster.nodes(role)) {
                show.kill(node);
                show.cluster.fleet().start(node.node());
            }
        }
        show.run(6000);

        assertThat(show.seat(1, 20).getFirst().told).containsExactly(1L);
    }

    @Test
    void aRemovedListenerGetsNothingMoreFromAnyShard() {
        show = new Show(Scale.of(1, 2, 500).with(new Servers(List.of(), 0, 0, 3)), 11);
        show.interests = Interests.MESSAGES;
        List<Phone> crowd = show.seat(12, 20);
        sendFiveASecond(1);
        Phone removed = crowd.getFirst();
        show.loses = (_, to, datagram) -> to.equals(removed.process.address()) && datagram[0] == Datagram.SEALED;

        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan0"));
        sendFiveASecond(2);

        assertThat(removed.told).containsExactly(1L, 2L, 3L, 4L, 5L);
        assertAllTold(crowd.subList(1, 12));
    }

    /** The larger share has room for all frames in bundles, and for nothing else. */
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.85})
    void aSlowLinkIsSentNoMessagesInPlaceOfItsAudioAndIsToldThatItMissedThem(double shareOfNeed) {
        List<Phone> crowd = start(1, 2, 12).seat(24, 20);
        Phone slow = crowd.getFirst();
        double[] share = {shareOfNeed};
        SharedLinkTest.shareLink(show, new ArrayList<>(List.of(slow)), share, 200);
        show.run(8000);
        slow.startCounting();
        show.run(8000);
        long playedBefore = slow.played;

        slow.startCounting();
        sendFiveASecond(8);
        assertThat(slow.played).isGreaterThan(playedBefore * 9 / 10);
        share[0] = 10;
        show.run(8000);

        assertThat(slow.told.stream().mapToLong(each -> each < 0 ? -each : 1).sum())
                .isEqualTo(sent);
        assertAllTold(crowd.subList(1, 24));
    }

    @Test
    void theCountOfListenersLeavesOutStandbysAndReachesOnlyThoseWhoAsk() {
        start(2, 2, 13).interests = Interests.LISTENER_COUNT;
        Phone asks = show.seat(1, 20).getFirst();
        show.interests = Interests.MESSAGES;
        List<Phone> others = IntStream.range(0, 9)
                .mapToObj(i -> show.phone(show.token("far" + i), ListenerOptions.DEFAULT.preferring(show.cell(1)), 20))
                .toList();
        show.run(5000);
        assertThat(asks.counts).endsWith(10).isSorted().doesNotHaveDuplicates();

        show.kill(show.nodes(Role.BROKER, Lane.A).getFirst());
        others.subList(0, 3).forEach(Phone::leave);
        send(message("caption"));
        show.run(8000);

        assertThat(asks.counts).endsWith(10, 7);
        assertThat(asks.told).isEmpty();
        assertThat(others).allMatch(phone -> phone.counts.isEmpty());
    }

    private Show start(int cells, int servers, long seed) {
        show = new Show(cells, servers, seed);
        show.interests = Interests.MESSAGES;
        return show;
    }

    private static Write.SendMessage message(String topic) {
        return new Write.SendMessage(Show.ROOM, topic, new byte[200]);
    }

    private void send(Write.SendMessage message) {
        assertThat(show.cluster.ok(message).number()).isEqualTo(++sent);
    }

    private void sendFiveASecond(int seconds) {
        for (int i = 0; i < 5 * seconds; i++) {
            long nextNs = show.world.nowNs() + 200 * Timing.MS;
            send(message("caption"));
            show.world.runFor(Math.max(0, nextNs - show.world.nowNs()));
        }
    }

    private void assertAllTold(List<Phone> phones) {
        List<Long> all = LongStream.rangeClosed(1, sent).boxed().toList();
        assertThat(phones).allSatisfy(phone -> assertThat(phone.told).isEqualTo(all));
    }
}
