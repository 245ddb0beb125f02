package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RtpInputTest {
    @Test
    void aBarePortIsOnLoopback() {
        assertThat(RtpInput.parse("5004")).isEqualTo(new InetSocketAddress("127.0.0.1", 5004));
        assertThat(RtpInput.parse("[::1]:5004")).isEqualTo(new InetSocketAddress("::1", 5004));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "-1", "65536", "port", ":5004", "127.0.0.1:", "5004/x", "rtp://127.0.0.1:5004"})
    void anythingElseIsRefused(String where) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RtpInput.parse(where))
                .withMessageContaining("HOST:PORT");
    }
}
