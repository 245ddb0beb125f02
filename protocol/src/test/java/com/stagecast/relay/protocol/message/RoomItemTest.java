package com.stagecast.relay.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoomItemTest {
    private static final long STAMP_NS = 9 * Timing.SECOND;
    private static final MessageSender ANN = new MessageSender(5, 6, "ann");

    @Test
    void aSectionHasTheBytesThatTheManualGives() {
        Writer items = new Writer();
        new Manifest(ANN, 7, 8, 8, List.of(3L), 5, STAMP_NS + 100 * Timing.MS).write(items, STAMP_NS);
        new RoomMessage(ANN, 8, STAMP_NS - 9000, STAMP_NS - 11_000, "t", new byte[] {1}, true).write(items, STAMP_NS);
        RoomValue.ofListeners(300).write(items, STAMP_NS);

        byte[] bytes =
                ItemSection.write(new Writer(), ItemSection.GREETING, items).toBytes();

        assertThat(HexFormat.of().formatHex(bytes))
                .isEqualTo("80011e" + "0205060802000105" + "03616e6e0564" + "0105060803090201740101" + "030202ac02");
    }

    @Test
    void timesAreRestatedFromTheReadersStamp() {
        RoomMessage sent =
                new RoomMessage(ANN, 1, STAMP_NS - Timing.SECOND, STAMP_NS + Timing.MS, "t", new byte[0], false);
        Manifest manifest = new Manifest(ANN, 1, 1, 0, List.of(), 5, STAMP_NS + 100 * Timing.MS);

        RoomMessage got = (RoomMessage) carry(sent, 0);

        assertThat(List.of(got.sentNs(), got.captureNs())).containsExactly(-Timing.SECOND, Timing.MS);
        assertThat(((Manifest) carry(manifest, 0)).vouchedUntilNs()).isEqualTo(100 * Timing.MS);
        assertThat(((Manifest) carry(manifest.earlierBy(Timing.SECOND), 0)).vouches(-Timing.SECOND))
                .isFalse();
    }

    @Test
    void theLongestMessageIsWithinTheBoundThatDatagramsCountOn() {
        RoomMessage longest = new RoomMessage(
                new MessageSender(Long.MAX_VALUE, Long.MAX_VALUE, ""),
                RoomMessage.MAX_NUMBER,
                0,
                Long.MAX_VALUE,
                "t".repeat(RoomMessage.MAX_TOPIC_BYTES),
                new byte[RoomMessage.MAX_DATA_BYTES],
                true);

        assertThat(longest.write(new Writer(), Long.MAX_VALUE).length()).isLessThanOrEqualTo(RoomItem.MAX_BYTES);
    }

    @Test
    void aSenderIsRefusedTheRelaysTopicsAndWhatDoesNotFit() {
        for (String topic : List.of("", "stagecast.listeners", "é".repeat(33), "\ud800")) {
            assertThatThrownBy(() -> RoomMessage.check(topic, new byte[0])).hasMessageContaining("topic");
        }
        assertThatThrownBy(() -> RoomMessage.check("t", new byte[1025])).hasMessageContaining("1024 bytes");
    }

    @Test
    void aHelloWithNoInterestsIsAsShortAsItWas() {
        assertThat(new JoinRequest("t", new byte[0]).toBytes()).containsExactly(1, 't', 0);
        assertThat(new JoinRequest("t", new byte[0], Takes.ONE_STREAM, Interests.MESSAGES).toBytes())
                .containsExactly(1, 't', 0, 0, 1);
    }

    private static RoomItem carry(RoomItem item, long readersStampNs) {
        return RoomItem.read(new Reader(item.write(new Writer(), STAMP_NS).toBytes()), readersStampNs);
    }
}
