package com.stagecast.relay.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The packets begin as libopus's do: CELT, hybrid and SILK, mono and stereo, with a constant bit rate, and of 60 ms. */
class OpusSilenceTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "78",
                "f8fffe",
                "7807c979c8c957c0",
                "fcfffe0000000000",
                "5801f25e7236921f",
                "fb03fffefffefffe",
                "7c07fd32cca63a25"
            })
    void silenceIsFoundInEveryMode(String packet) {
        assertThat(isSilent(HexFormat.of().parseHex(packet))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7897992f33678ce9",
                "fc000e1d2ddebdab",
                "580ff266f46490a8",
                "fb839d9d04170f30",
                "7c08036ae888472b"
            })
    void loudNoiseIsNotSilenceEvenWithNoVoiceInIt(String packet) {
        assertThat(isSilent(HexFormat.of().parseHex(packet))).isFalse();
    }

    @Test
    void anyBytesAreTaken() {
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            byte[] packet = new byte[random.nextInt(12)];
            random.nextBytes(packet);
            assertThatCode(() -> isSilent(packet)).doesNotThrowAnyException();
        }
    }

    private static boolean isSilent(byte[] packet) {
        return OpusSilence.isSilent(packet, packet.length);
    }
}
