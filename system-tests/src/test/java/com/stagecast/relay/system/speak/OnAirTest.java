package com.stagecast.relay.system.speak;

import static com.stagecast.relay.control.ops.Event.Type.SPEAKER_CONNECTED;
import static com.stagecast.relay.control.ops.Event.Type.SPEAKER_LOST;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.speak.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the people who run a show are told of its speakers. */
class OnAirTest {
    private final Stage stage = new Stage(1);

    @Test
    void tellsOfASpeakerWhoConnectsDiesAndComesBack() {
        assertThat(speakers().air()).isEqualTo(Read.Air.LOST);
        assertThat(told()).isEmpty();

        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        assertThat(speakers().air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(overview().deadAir()).isEmpty();
        assertThat(deadAir("speaker_lost")).isZero();

        ann.device.kill();
        stage.run(3 * SECOND);
        assertThat(told()).containsExactly("ann SPEAKER_CONNECTED", "ann SPEAKER_LOST");
        assertThat(speakers().speakers()).isEmpty();
        assertThat(deadAir("speaker_lost")).isEqualTo(1);
        assertThat(overview().deadAir())
                .extracting(now -> now.room().name(), Read.RoomNow::air, Read.RoomNow::listeners)
                .containsExactly(tuple(ROOM, Read.Air.LOST, 1L));

        stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        assertThat(told()).hasSize(3).endsWith("ann SPEAKER_CONNECTED");

        stage.cluster.ok(new Write.GrantFloor(ROOM, "absent"));
        stage.run(3 * SECOND);
        assertThat(deadAir("speaker_lost")).isEqualTo(1);
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        stage.run(2 * SECOND);
        assertThat(deadAir("speaker_lost")).isZero();
    }

    @Test
    void givesTheBitrateThatReallyComesWhileTheRoomIsOnAir() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(10 * SECOND);
        assertThat(overview().rooms().getFirst().bitrateKbit())
                .as("80 bytes, 50 times a second")
                .isBetween(31, 33);

        ann.device.kill();
        stage.run(3 * SECOND);
        assertThat(overview().rooms().getFirst().bitrateKbit()).isZero();
    }

    @Test
    void listsThoseWhoWaitForTheFloorAndLosesNobodyToAHandOff() {
        stage.ann(SpeakerOptions.DEFAULT);
        waiting("ben");
        stage.run(2 * SECOND);
        assertThat(speakers().speakers())
                .extracting(Read.Speaker::participant, Read.Speaker::hasFloor)
                .containsExactly(tuple("ann", true), tuple("ben", false));
        Read.SpeakerPage first = stage.cluster.ok(new Read.ListSpeakers(ROOM, "", 1));
        assertThat(stage.cluster
                        .ok(new Read.ListSpeakers(ROOM, first.next(), 1))
                        .speakers())
                .extracting(Read.Speaker::participant)
                .containsExactly("ben");

        stage.cluster.ok(new Write.GrantFloor(ROOM, "ben"));
        stage.run(3 * SECOND);

        assertThat(speakers().speakers()).extracting(Read.Speaker::hasFloor).containsExactly(false, true);
        assertThat(told()).hasSize(2);
        assertThat(events()).extracting(Event::id).isSorted().doesNotHaveDuplicates();
        assertThat(events().getLast().type()).isEqualTo(Event.Type.FLOOR_GRANTED);
    }

    @Test
    void tellsAConnectedSpeakersLongSilenceFromAPause() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);

        ann.talking = false;
        stage.run(8 * SECOND);
        assertThat(speakers().air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(deadAir("speaker_silent")).isZero();
        stage.run(6 * SECOND);
        assertThat(deadAir("speaker_silent")).isEqualTo(1);
        assertThat(overview().deadAir()).extracting(Read.RoomNow::air).containsExactly(Read.Air.SILENT);

        ann.talking = true;
        stage.run(SECOND);
        assertThat(speakers().air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(told()).containsExactly("ann SPEAKER_CONNECTED");
    }

    @Test
    void takesNoSilentHolderToBeOnAirForANewBrokerOrANewGrant() {
        stage.ann(SpeakerOptions.DEFAULT).talking = false;
        stage.new Caster(stage.cluster.token("ben", ROOM, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT).talking =
                false;
        stage.run(14 * SECOND);

        stage.cluster.fleet().kill(stage.broker(Lane.A));
        stage.run(5 * SECOND);
        assertThat(speakers().air()).isEqualTo(Read.Air.SILENT);

        stage.cluster.ok(new Write.GrantFloor(ROOM, "ben"));
        stage.run(3 * SECOND);
        assertThat(speakers().air()).isEqualTo(Read.Air.SILENT);
    }

    @Test
    void losesNoSpeakerWithABrokerOrTheLeaderAndStillNoticesTheirDeath() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);

        SimProcess first = stage.cluster.node(stage.broker(Lane.A).name()).process();
        first.pause();
        stage.run(5 * SECOND);
        first.resume();
        stage.run(5 * SECOND);
        stage.cluster.fleet().kill(leader().node());
        stage.run(5 * SECOND);
        assertThat(told()).containsExactly("ann SPEAKER_CONNECTED");

        ann.device.kill();
        stage.run(3 * SECOND);
        assertThat(told()).containsExactly("ann SPEAKER_CONNECTED", "ann SPEAKER_LOST");
    }

    @Test
    void saysThatItDoesNotKnowWhileTheRegistryIsCutFromTheBrokers() {
        stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        List<Address> brokers = addresses(Role.BROKER);
        List<Address> members = addresses(Role.REGISTRY);

        stage.lost = (from, to) -> brokers.contains(from) && members.contains(to);
        stage.run(4 * SECOND);
        assertThat(speakers())
                .extracting(Read.SpeakerPage::air, Read.SpeakerPage::current)
                .containsExactly(Read.Air.UNKNOWN, false);

        stage.lost = (_, _) -> false;
        stage.run(5 * SECOND);
        assertThat(speakers().air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(told()).containsExactly("ann SPEAKER_CONNECTED");
    }

    /** Each wakes with a roll call due, and reads the pings of the last half second only after it. */
    @Test
    void reportsNobodyLostWhileTheBrokersAreShortOfCpu() {
        Address guest = stage
                .new Caster(stage.cluster.token("guest", ROOM, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT)
                .device.address();
        stage.run(2 * SECOND);
        List<SimProcess> brokers = stage.cluster.nodes(Role.BROKER).stream()
                .map(node -> node.process())
                .toList();

        for (int i = 0; i < 10; i++) {
            long readAtNs = stage.cluster.world().nowNs() + 510 * MS;
            stage.delayNs = (from, _) -> from.equals(guest)
                    ? Math.max(MS, readAtNs - stage.cluster.world().nowNs())
                    : MS;
            brokers.forEach(SimProcess::pause);
            stage.run(500 * MS);
            brokers.forEach(SimProcess::resume);
            stage.run(20 * MS);
        }
        stage.run(2 * SECOND);

        assertThat(told()).containsExactly("guest SPEAKER_CONNECTED");
    }

    @Test
    void takesNoOneBrokersWordWhileTheOtherIsUnheard() {
        stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        List<Address> island = new ArrayList<>(addresses(Role.REGISTRY));
        island.add(stage.broker(Lane.B).addressOf(Role.BROKER));
        stage.lost = (from, to) -> island.contains(from) != island.contains(to);
        stage.run(6 * SECOND);

        assertThat(speakers().air()).isEqualTo(Read.Air.UNKNOWN);
        assertThat(told()).containsExactly("ann SPEAKER_CONNECTED");
    }

    @Test
    void saysThatAHolderIsLateWhoseFramesExpireOnTheirWayToTheBrokers() {
        Address ann = stage.ann(SpeakerOptions.DEFAULT).device.address();
        stage.run(2 * SECOND);

        stage.delayNs = (from, _) -> from.equals(ann) ? 450 * MS : MS;
        stage.run(2500 * MS);

        assertThat(speakers().air()).isEqualTo(Read.Air.LATE);
    }

    @Test
    void tellsOfEachDepartureWithinFiveSecondsAndOfNoOtherWhileAFifthOfTheCensusIsLost() {
        List<Stage.Caster> guests = IntStream.range(0, 80)
                .mapToObj(i -> stage.cluster.token("a-long-name-".repeat(4) + i, ROOM, Claims.Access.SPEAKER))
                .map(token -> stage.new Caster(token, SpeakerOptions.DEFAULT))
                .toList();
        stage.run(3 * SECOND);
        List<Address> brokers = addresses(Role.BROKER);
        List<Address> members = addresses(Role.REGISTRY);
        Random random = new Random(1);
        stage.lost = (from, to) ->
                ((brokers.contains(from) && members.contains(to)) || (members.contains(from) && brokers.contains(to)))
                        && random.nextInt(5) == 0;
        long lastId = events().getLast().id();

        for (int left = 5; left <= 30; left += 5) {
            guests.subList(left - 5, left).forEach(guest -> guest.device.kill());
            stage.run(5 * SECOND);
            assertThat(stage.cluster.ok(new Read.ListEvents(ROOM, lastId, 100)).events())
                    .extracting(Event::type)
                    .hasSize(left)
                    .containsOnly(SPEAKER_LOST);
        }
    }

    @Test
    void countsTowardsAPageOnlyThoseWhoWaitInAMainRoom() {
        stage.run(3 * SECOND);
        assertThat(deadAir("speaker_lost")).isEqualTo(1);
        assertThat(summed("speaker_lost_main_room_listeners")).isZero();

        stage.cluster.ok(new Write.CreateRoom("arena", List.of(), RoomInfo.Handoff.BARRIER, "", Tier.MAIN));
        stage.cluster.ok(new Write.GrantFloor("arena", "absent"));
        for (String fan : List.of("bo", "cy")) {
            SimProcess phone = stage.cluster.client();
            String token = stage.cluster.token(fan, "arena", Claims.Access.LISTENER);
            phone.run(new ListenerMachine(phone, stage.cluster.relay(), token, ListenerOptions.DEFAULT, _ -> {}));
        }
        stage.run(4 * SECOND);

        assertThat(summed("speaker_lost_main_room_listeners")).isEqualTo(2);
    }

    @Test
    void ordersRoomsByHowLiveTheyAreAndFindsOneByName() {
        IntStream.range(10, 40).forEach(i -> stage.cluster.ok(new Write.CreateRoom("a" + i)));
        stage.cluster.ok(new Write.CreateRoom("Final rehearsal"));
        stage.cluster.ok(new Write.CreateRoom("fin"));
        stage.new Caster(stage.cluster.token("cy", "a33", Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);

        assertThat(names("", 0, 4)).containsExactly(ROOM, "a33", "Final rehearsal", "a10");
        assertThat(names("", 31, 4)).containsExactly("a39", "fin");
        assertThat(names("fin", 0, 4)).containsExactly("fin", ROOM, "Final rehearsal");
        assertThat(stage.cluster.ok(new Read.GetOverview("", 20, 10)).next()).isEqualTo(30);
        assertThat(stage.cluster.ok(new Read.GetOverview("", 23, 10)).next()).isZero();
    }

    private long deadAir(String kind) {
        return summed("dead_air_listeners:" + kind);
    }

    private long summed(String gauge) {
        return stage.cluster.nodes(Role.VOICE).stream()
                .mapToLong(node -> node.counter(gauge))
                .sum();
    }

    private void waiting(String name) {
        stage.new Caster(stage.cluster.token(name, ROOM, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
    }

    private SimNode leader() {
        return stage.cluster.nodes(Role.REGISTRY).stream()
                .filter(node -> node.isRunning() && node.machine(Registry.class).isLeader())
                .findFirst()
                .orElseThrow();
    }

    private List<Address> addresses(Role role) {
        return stage.cluster.nodes(role).stream()
                .map(each -> each.node().addressOf(role))
                .toList();
    }

    private List<String> names(String search, int offset, int limit) {
        return stage.cluster.ok(new Read.GetOverview(search, offset, limit)).rooms().stream()
                .map(now -> now.room().name())
                .toList();
    }

    private Read.SpeakerPage speakers() {
        return stage.cluster.ok(new Read.ListSpeakers(ROOM, "", 100));
    }

    private Read.Overview overview() {
        return stage.cluster.ok(new Read.GetOverview("", 0, 10));
    }

    private List<Event> events() {
        return stage.cluster.ok(new Read.ListEvents(ROOM, 0, 100)).events();
    }

    private List<String> told() {
        return events().stream()
                .filter(event -> List.of(SPEAKER_CONNECTED, SPEAKER_LOST).contains(event.type()))
                .map(event -> event.participant() + " " + event.type())
                .toList();
    }
}
