package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers with so many speakers that each is named only every three seconds, unless there is news of them. */
@Slow
class CrowdedCensusTest {
    private final Stage stage = new Stage(6);
    private final List<Stage.Caster> guests =
            IntStream.range(0, 1300).mapToObj(this::guest).toList();

    @Test
    void speakersOfWhomThereIsNoNewsCostTheRegistryLittleAndStayConnected() {
        stage.run(6 * SECOND);
        Address broker = stage.broker(Lane.A).addressOf(Role.BROKER);
        Address member = stage.cluster.nodes(Role.REGISTRY).getFirst().node().addressOf(Role.REGISTRY);
        long[] bytes = {0};
        stage.cluster.world().setNetwork((from, to, datagram, arriveAfterNs) -> {
            bytes[0] += from.equals(broker) && to.equals(member) ? datagram.length : 0;
            arriveAfterNs.accept(MS);
        });
        stage.run(12 * SECOND);

        assertThat(bytes[0] / 12 / guests.size())
                .as("bytes a second for each speaker")
                .isLessThan(9);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aHoldersComingAndGoingAreKnownAsSoonAsWithFewSpeakers() {
        stage.run(4 * SECOND);
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        assertThat(air()).isEqualTo(Read.Air.ON_AIR);

        ann.device.kill();
        stage.run(3500 * MS);
        assertThat(air()).isEqualTo(Read.Air.LOST);
        assertThat(lost()).containsExactly("ann");
    }

    @Test
    void whatBrokersSaidBeforeTheyRestartedLapsesLongBeforeTheSpeakersTurn() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(8 * SECOND);
        ann.device.kill();
        for (Lane lane : Lane.values()) {
            stage.cluster.fleet().kill(stage.broker(lane));
            stage.cluster.fleet().start(stage.broker(lane));
        }
        stage.run(4 * SECOND);

        assertThat(air()).isEqualTo(Read.Air.LOST);
    }

    @Test
    void aHolderWhoCameWhileTheRegistryHeardNoBrokerIsKnownSoonAfterTheCut() {
        stage.run(4 * SECOND);
        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "guest-late"));
        List<Address> members = stage.cluster.nodes(Role.REGISTRY).stream()
                .map(member -> member.node().addressOf(Role.REGISTRY))
                .toList();
        stage.lost = (_, to) -> members.contains(to);
        guest("-late").talking = true;
        stage.run(3600 * MS);
        stage.lost = (_, _) -> false;
        stage.run(1200 * MS);

        assertThat(air()).isEqualTo(Read.Air.ON_AIR);
    }

    @Test
    void aMemberThatKeepsMissingCallsCostsTheOthersNothing() {
        stage.run(6 * SECOND);
        Address broker = stage.broker(Lane.A).addressOf(Role.BROKER);
        Address well = stage.cluster.nodes(Role.REGISTRY).getFirst().node().addressOf(Role.REGISTRY);
        Address ill = stage.cluster.nodes(Role.REGISTRY).getLast().node().addressOf(Role.REGISTRY);
        long[] bytes = {0};
        stage.lost = (_, to) -> to.equals(ill) && stage.now() % (3 * SECOND) < 1700 * MS;
        stage.cluster.world().setNetwork((from, to, datagram, arriveAfterNs) -> {
            bytes[0] += from.equals(broker) && to.equals(well) ? datagram.length : 0;
            if (!stage.lost.test(from, to)) {
                arriveAfterNs.accept(MS);
            }
        });

        stage.run(12 * SECOND);

        assertThat(bytes[0] / 12 / guests.size())
                .as("bytes a second for each speaker")
                .isLessThan(9);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aRecountOverALossyLinkLeavesNobodyOut() {
        stage.run(4 * SECOND);
        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "guest-late"));
        List<Address> members = stage.cluster.nodes(Role.REGISTRY).stream()
                .map(member -> member.node().addressOf(Role.REGISTRY))
                .toList();
        stage.lost = (_, to) -> members.contains(to);
        guest("-late").talking = true;
        stage.run(3600 * MS);

        stage.lost = (_, to) ->
                members.contains(to) && stage.cluster.world().random().nextInt(4) == 0;
        List<Read.Air> told = new ArrayList<>();
        for (long untilNs = stage.now() + 4 * SECOND; stage.now() < untilNs; stage.run(20 * MS)) {
            told.add(air());
        }

        assertThat(told).doesNotContain(Read.Air.LOST).endsWith(Read.Air.ON_AIR);
        assertThat(lost()).isEmpty();
    }

    private Read.Air air() {
        return stage.cluster.ok(new Read.ListSpeakers(Stage.ROOM, "", 1)).air();
    }

    private List<String> lost() {
        List<Event> events = new ArrayList<>();
        for (Read.EventPage page = stage.cluster.ok(new Read.ListEvents(Stage.ROOM, 0, 1000));
                !page.events().isEmpty();
                page = stage.cluster.ok(new Read.ListEvents(Stage.ROOM, page.next(), 1000))) {
            events.addAll(page.events());
        }
        assertThat(events).hasSizeGreaterThan(guests.size());
        return events.stream()
                .filter(event -> event.type() == Event.Type.SPEAKER_LOST)
                .map(Event::participant)
                .toList();
    }

    private Stage.Caster guest(Object suffix) {
        String token = stage.cluster.token("guest" + suffix, Stage.ROOM, Claims.Access.SPEAKER);
        Stage.Caster guest = stage.new Caster(token, SpeakerOptions.DEFAULT);
        guest.talking = false;
        return guest;
    }
}
