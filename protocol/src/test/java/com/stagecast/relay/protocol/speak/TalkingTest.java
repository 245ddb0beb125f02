package com.stagecast.relay.protocol.speak;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.name.Names;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TalkingTest {
    private static final byte[] PACKET = {0x78, 1, 2, 3};

    @Test
    void namesOfEveryLengthComeBack() {
        for (int length = 1; length <= Names.MAX_BYTES; length++) {
            for (int voices = 0; voices <= 4; voices++) {
                List<String> names = Collections.nCopies(voices, "x".repeat(length));
                assertThat(Talking.read(Talking.add(PACKET, names))).isEqualTo(names);
            }
        }
    }

    @Test
    void otherPacketsNameNobodyWhateverTheirPadding() {
        assertThat(Talking.read(PACKET)).isNull();
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            byte[] packet = new byte[2 + random.nextInt(300)];
            random.nextBytes(packet);
            packet[0] |= 3;
            packet[1] = 0x41;
            assertThat(Talking.read(packet)).isNull();
        }
    }
}
