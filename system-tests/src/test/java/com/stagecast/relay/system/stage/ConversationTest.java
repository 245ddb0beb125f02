package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.system.stage.TalkShow.QUIET_DBFS;
import static com.stagecast.relay.system.stage.TalkShow.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.player.sound.Loudness;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.stage.TalkShow.Guest;
import com.stagecast.relay.system.stage.TalkShow.Heard;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What the players of a stage's voices hear, from the microphone to the device. */
class ConversationTest {
    private TalkShow show;
    private Guest ann;
    private Guest bo;
    private Guest cy;

    enum Fault {
        SERVER_KILLED,
        SERVER_PAUSED,
        BROKER_KILLED,
        BRIDGE_KILLED
    }

    @Test
    void ofTwelveVoicesTheThreeLoudestAreHeardAndTheSilentSendNothing() {
        show = new TalkShow(1);
        Guest[] all =
                IntStream.range(0, 12).mapToObj(i -> show.new Guest("g" + i)).toArray(Guest[]::new);
        show.stage(all);
        show.run(4000);
        IntStream.range(0, 5).forEach(i -> all[i].dbfs = -40 + 7 * i);
        show.run(2000);
        long sinceNs = show.now();
        int sent = all[11].sent;

        show.run(3000);

        assertThat(all[11].sent).isEqualTo(sent);
        assertThat(all[11].buffer.talking()).containsExactly("g2", "g3", "g4");
        assertThat(all[11].heardOf(all[1], sinceNs)).isEmpty();
        for (int loud = 2; loud < 5; loud++) {
            assertHearsEveryFrame(all[11], all[loud], sinceNs);
        }
    }

    @Test
    void aVoiceHearsTheOthersWithTheirGainsAndNotItself() {
        begin(2);
        ann.dbfs = -6;
        bo.dbfs = -20;
        show.cluster.ok(new Write.SetStage(
                ROOM, List.of(new StageVoice("ann"), new StageVoice("bo", -10, false), new StageVoice("cy", 0, true))));

        show.run(2000);

        assertThat(Loudness.dbfs(ann.block)).isEqualTo(-30);
        assertThat(Loudness.dbfs(bo.block)).isEqualTo(-6);
        assertThat(ann.buffer.talking()).containsExactly("ann", "bo");
        assertThat(cy.buffer.talking()).containsExactly("ann", "bo");
    }

    @Test
    void goingOnStageAndOffLeavesNoHoleAndWhoeverIsOffIsNotHeard() {
        begin(3);
        show.stage(ann, bo);
        show.run(1000);
        long sinceNs = show.now();

        show.stage(ann, bo, cy);
        show.run(2000);
        assertThat(ann.heardOf(cy, sinceNs)).hasSizeGreaterThan(70);
        show.stage(ann, bo);
        long offNs = show.now();
        show.run(2000);

        assertHearsEveryFrame(cy, ann, sinceNs);
        assertHearsEveryFrame(cy, bo, sinceNs);
        assertThat(ann.heardOf(cy, sinceNs)).allMatch(each -> each.atNs() <= offNs);
    }

    @Test
    void aLoneHolderAndAStageFollowEachOtherAndNeverOverlap() {
        begin(4);
        Guest host = show.new Guest("host");
        host.dbfs = -20;
        show.run(1000);
        long sinceNs = show.now();

        show.cluster.ok(new Write.GrantFloor(ROOM, "host", Write.ANY_GRANT, 0));
        show.run(2000);
        long againNs = show.now();
        show.stage(ann, bo);
        show.run(2000);

        List<Heard> alone = cy.heardOf(host, sinceNs);
        assertThat(alone).hasSizeGreaterThan(90);
        assertThat(cy.heardOf(ann, sinceNs))
                .noneMatch(each -> each.atNs() >= alone.getFirst().atNs()
                        && each.atNs() <= alone.getLast().atNs());
        assertThat(cy.heardOf(ann, againNs)).hasSizeGreaterThan(90);
        assertThat(host.heardOf(host, sinceNs)).isEmpty();
    }

    @Test
    void aWordAfterASilenceIsWholeAndNoLaterThanALoneHoldersByTenMilliseconds() {
        begin(5);
        double onStageMs = sayWords();
        show.cluster.ok(new Write.GrantFloor(ROOM, "ann", Write.ANY_GRANT, 0));
        show.run(3000);

        assertThat(onStageMs).isCloseTo(sayWords(), within(10.0));
    }

    @ParameterizedTest
    @EnumSource
    void eachVoiceGoesOnThroughAFault(Fault fault) {
        begin(6 + fault.ordinal());
        long sinceNs = show.now();
        Node server = show.cluster.node(cy.listener.seating().server()).node();

        switch (fault) {
            case SERVER_KILLED -> show.cluster.fleet().kill(server);
            case SERVER_PAUSED -> show.cluster.fleet().pause(server);
            case BROKER_KILLED ->
                show.cluster
                        .fleet()
                        .kill(show.cluster.nodes(Role.BROKER).getFirst().node());
            case BRIDGE_KILLED ->
                show.cluster
                        .fleet()
                        .kill(show.cluster.nodes(Role.BRIDGE).getFirst().node());
        }
        show.run(5000);

        for (Guest voice : List.of(ann, bo, cy)) {
            assertThat(cy.longestGapMs(voice, sinceNs)).isLessThan(100);
            assertThat(cy.heardOf(voice, sinceNs)).hasSizeGreaterThan(240);
        }
    }

    @ParameterizedTest
    @CsvSource({"10, 5", "50, 5"})
    void lostDatagramsAreMadeGoodForEachVoice(int oneWayMs, int lossPercent) {
        begin(oneWayMs);
        Random random = new Random(1);
        cy.setLinkNs(() -> random.nextInt(100) < lossPercent ? -1 : oneWayMs * MS);
        show.run(5000);
        long sinceNs = show.now();

        show.run(20_000);

        for (Guest voice : List.of(ann, bo, cy)) {
            assertThat(cy.heardOf(voice, sinceNs)).hasSizeGreaterThan(980);
        }
    }

    /** The times of decoding would not show that, since a player decodes ahead when it shortens its delay. */
    private void assertHearsEveryFrame(Guest guest, Guest voice, long sinceNs) {
        long untilNs = show.now() - 120 * MS;
        assertThat(guest.heardOf(voice, sinceNs))
                .filteredOn(each -> each.capturedNs() < sinceNs + (untilNs - sinceNs) / (20 * MS) * (20 * MS))
                .hasSize((int) ((untilNs - sinceNs) / (20 * MS)));
        assertThat(guest.buffer.stats().concealedNs()).isZero();
    }

    /** Three voices are talking. */
    private void begin(long seed) {
        show = new TalkShow(seed);
        ann = show.new Guest("ann");
        bo = show.new Guest("bo");
        cy = show.new Guest("cy");
        ann.dbfs = bo.dbfs = cy.dbfs = -20;
        show.stage(ann, bo, cy);
        show.run(4000);
    }

    /** Returns the mean time from Ann's microphone to Bo's decoder. */
    private double sayWords() {
        long sinceNs = show.now() + 1000 * MS;
        for (int word = 0; word < 10; word++) {
            ann.dbfs = QUIET_DBFS;
            show.run(word == 0 ? 4000 : 1000);
            long startNs = show.now();
            ann.dbfs = QUIET_DBFS + 1; // too soft to open the gate
            show.run(40);
            ann.dbfs = -20;
            show.run(400);
            ann.dbfs = QUIET_DBFS;
            show.run(200);
            assertThat(bo.heardOf(ann, startNs)).hasSize(22);
        }
        return bo.heardOf(ann, sinceNs).stream()
                        .mapToLong(each -> each.atNs() - each.capturedNs())
                        .average()
                        .orElseThrow()
                / MS;
    }
}
