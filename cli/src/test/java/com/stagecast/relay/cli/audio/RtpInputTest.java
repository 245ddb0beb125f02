package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RtpInputTest {
    @Test
    void aBarePortIsOnLoopback() {
        assertThat(RtpInput.parse("5004")).hasToString("/127.0.0.1:5004");
        assertThat(RtpInput.parse("[::1]:5004")).hasToString("/[0:0:0:0:0:0:0:1]:5004");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "-1", "65536", "port", ":5004", "127.0.0.1:", "5004/x", "rtp://127.0.0.1:5004"})
    void anythingElseIsRefused(String where) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RtpInput.parse(where))
                .withMessageContaining("HOST:PORT");
    }
}
