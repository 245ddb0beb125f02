package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A WHEP player whose server's shards stand still, while its hub goes on. */
@Slow
class WhepShardsTest {
    private Show show;
    private List<SimProcess> shards;

    @ParameterizedTest
    @CsvSource({"1, 300", "1, 1500", "1, 5000", "3, 300", "3, 1500", "3, 5000"})
    void theStandbyPlaysForAsLongAsTheShardsStandStill(int framesPerPacket, int stallMs) throws Exception {
        start(1, framesPerPacket);

        stall(shards, stallMs);
        show.run(2000);

        assertThat(show.gapMs()).isLessThan(250);
        List<Show.Packet> played = show.played();
        for (int i = 1; i < played.size(); i++) {
            Show.Packet before = played.get(i - 1);
            assertThat(played.get(i).captureNs() - before.captureNs())
                    .as("no frame is missing")
                    .isLessThanOrEqualTo(before.frames() * 20L * Timing.MS);
        }
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noIndexIsUsedTwiceWhenTheShardsOfBothServersStallInTurn(long seed) throws Exception {
        start(seed, 1);
        List<SimProcess> standbys =
                show.cluster.node(show.standby.name()).process().branches();
        Random random = new Random(seed);

        for (int i = 0; i < 20; i++) {
            stall(random.nextBoolean() ? shards : standbys, random.nextInt(1200));
            show.run(random.nextInt(400));
        }
        show.run(2000);

        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noShardThatWakesAfterAHandOffSendsTheLastHolder(long seed) throws Exception {
        start(seed, seed % 2 == 0 ? 1 : 3);
        Random random = new Random(seed);

        for (int i = 0; i < 8; i++) {
            int from = show.packets.size();
            String next = i % 2 == 0 ? "ben" : "ana";
            long inNs = random.nextLong(150 * Timing.MS);
            show.cluster.world().after(inNs, () -> shards.forEach(SimProcess::pause));
            show.cluster
                    .world()
                    .after(inNs + random.nextLong(600 * Timing.MS), () -> shards.forEach(SimProcess::resume));
            show.run(80);
            show.cluster.ok(new Write.GrantFloor(Show.ROOM, next));
            show.run(1500);

            String initial = next.substring(0, 1);
            assertThat(show.packets.stream()
                            .skip(from)
                            .map(Show.Packet::speakers)
                            .dropWhile(who -> !who.equals(initial)))
                    .containsOnly(initial);
        }
        show.assertSafe();
    }

    @Test
    void aShardThatWakesAfterARemovalSendsTheRemovedPlayerNothing() throws Exception {
        start(1, 1);
        shards.forEach(SimProcess::pause);
        show.run(25);
        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan"));
        show.run(200);
        assertThat(show.ended).isTrue();
        long sent = show.counter(show.owner, "whep_packets_total");

        shards.forEach(SimProcess::resume);
        show.run(1000);

        assertThat(show.counter(show.owner, "whep_packets_total")).isEqualTo(sent);
    }

    /** A browser takes packets that are counted, and do not arrive, for a sign that its UDP is blocked. */
    @Test
    void aStatusCountsOnlyThePacketsThatHaveLeft() throws Exception {
        start(1, 1);
        show.edges.sendQueueNs = Timing.MAX_AGE_NS;
        show.run(100);
        int sent = show.session.status().packets();

        show.run(2000);

        assertThat(show.session.status().packets()).isPositive().isEqualTo(sent);
    }

    private void start(long seed, int framesPerPacket) throws Exception {
        show = new Show(seed, new Servers(List.of(), framesPerPacket, 0, 3), "");
        shards = show.cluster.node(show.owner.name()).process().branches();
        assertThat(shards).isNotEmpty();
    }

    private void stall(List<SimProcess> threads, int forMs) {
        threads.forEach(SimProcess::pause);
        show.run(forMs);
        threads.forEach(SimProcess::resume);
    }
}
