package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.system.hostile.Mutator;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@Slow
class HostileWebRtcTest {
    /** What a session may send before anything has been proved or earned. */
    private static final int FIRST_CREDIT_BYTES = 2048;

    @Test
    void anAddressThatNeverAnswersGetsNoMoreThanWasSentFromIt() throws Exception {
        Show show = new Show(1);
        Encoder victim = new Encoder(show, "rogue");
        victim.deaf = true;

        victim.check();
        victim.shakeHands();
        show.edges.shakeHandsUntil(() -> victim.receivedBytes > 1000);
        for (int i = 0; i < 100; i++) {
            victim.process.moveTo(show.cluster.freshAddress());
            victim.check();
            show.run(50);
        }

        assertThat(victim.receivedBytes).isBetween(1000L, victim.sentBytes + FIRST_CREDIT_BYTES);
    }

    @Test
    void replayedChecksDoNotKeepAudioFlowingToAPlayerThatHasGone() throws Exception {
        Show show = new Show(2);
        byte[] check = show.player.check().toBytes();
        show.phone.kill();

        for (int second = 0; second < 10; second++) {
            show.cluster.world().send(show.phone.address(), Show.portOf(show.owner), check);
            show.run(1000);
        }

        assertThat(show.ended).isTrue();
    }

    @Test
    void replayedAndDamagedDatagramsFromAnyAddressCostAPlayerNothing() throws Exception {
        Show show = new Show(3);
        Mutator mutator = new Mutator(1);
        byte[] check = show.player.check().toBytes();
        // An alert, one with a reserved version, and a piece of a handshake in the clear.
        List<byte[]> records = Stream.of(
                        "15fefd000100000000000900020228",
                        "15fefe000100000000000900020228",
                        "16fefd0000000000000020000e100000020002000000000002abcd")
                .map(HexFormat.of()::parseHex)
                .toList();

        for (int round = 0; round < Mutator.rounds(3000); round++) {
            Address from = mutator.any(List.of(show.phone.address(), show.cluster.freshAddress()));
            byte[] record = mutator.any(records);
            byte[] datagram = mutator.any(List.of(check, mutator.damage(check), record, mutator.damage(record)));
            show.cluster.world().send(from, Show.portOf(show.owner), datagram);
            show.run(5);
        }

        assertThat(show.ended).isFalse();
        assertThat(show.gapMs()).isLessThan(25);
    }

    @Test
    void anEncodersPacketsCountOnceInWhateverOrderTheyCome() throws Exception {
        Show show = new Show(4);
        Encoder encoder = new Encoder(show, "cleo");
        encoder.check();
        long handshakes = show.counter(show.owner, "dtls_handshakes_total");
        encoder.shakeHands();
        // Each end finishes on a real thread, and the server's keys are handed over only while this waits.
        show.edges.shakeHandsUntil(
                () -> encoder.isSecured() && show.counter(show.owner, "dtls_handshakes_total") > handshakes);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cleo"));
        show.run(500);
        show.packets.clear();

        Map<Integer, byte[]> sealed = new HashMap<>(); // the JDK's cipher refuses to seal one packet twice in a row
        for (int sequence : List.of(1, 2, 4, 3, 3, 5, 1, 5, 6)) {
            encoder.send(sealed.computeIfAbsent(sequence, encoder::packet).clone());
            show.run(5);
        }
        show.run(500);

        // 3 and 4 leave the server together, and the network may swap them.
        assertThat(show.packets.stream().sorted(Comparator.comparingLong(Show.Packet::index)))
                .extracting(packet -> packet.captureNs() & 0xff)
                .containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(show.counter(show.owner, "dropped_total:forged_or_replayed")).isEqualTo(3);
    }

    @Test
    void aParticipantsNinthSourceReplacesItsFirst() throws Exception {
        Show show = new Show(5);
        List<Encoder> encoders = new ArrayList<>(List.of(new Encoder(show, "cleo")));
        for (int i = 0; i < 9; i++) {
            encoders.add(new Encoder(show, "greedy"));
        }

        assertThat(encoders).filteredOn(encoder -> encoder.ended != null).containsExactly(encoders.get(1));
    }
}
