package com.stagecast.relay.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.protocol.env.Address;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class WriterTest {
    @Property(seed = "1", tries = 200)
    void readsBackWhatWasWrittenAndRefusesEveryShorterPrefix(
            @ForAll @LongRange(min = 0) long number,
            @ForAll long bits,
            @ForAll byte[] bytes,
            @ForAll @IntRange(max = 65535) int port) {
        Address v4 = Address.ipv4((int) bits, port);
        Address v6 = new Address(bits | 1, number, port);
        byte[] message = new Writer()
                .varint(number)
                .u64(bits)
                .bytes(bytes)
                .text("決勝 é")
                .address(v4)
                .address(v6)
                .toBytes();

        assertThat(readAll(message)).containsExactly(number, bits, bytes, "決勝 é", v4, v6);
        for (int length = 0; length < message.length; length++) {
            byte[] cut = Arrays.copyOf(message, length);
            assertThatThrownBy(() -> readAll(cut)).isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void refusesAnOversizePacketByName() {
        assertThatThrownBy(() -> Frame.checkFits(new byte[1275], 20_000)).hasMessageContaining("1275 bytes is over");
    }

    private static Object[] readAll(byte[] message) {
        Reader in = new Reader(message);
        return new Object[] {in.varint(), in.u64(), in.bytes(), in.text(), in.address(), in.address()};
    }
}
