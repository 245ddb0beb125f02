package com.stagecast.relay.host.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SendDropsTest {
    @Test
    void addsUpBothFamiliesAndNothingElse() {
        List<String> ipv4 = List.of(
                "Udp: InDatagrams RcvbufErrors SndbufErrors MemErrors",
                "Udp: 900 80 7 1",
                "UdpLite: InDatagrams RcvbufErrors SndbufErrors MemErrors",
                "UdpLite: 0 0 500 0");
        List<String> ipv6 = List.of("Udp6RcvbufErrors \t60", "Udp6SndbufErrors \t30", "UdpLite6SndbufErrors \t400");

        assertThat(SendDrops.count(ipv4, ipv6)).isEqualTo(37);
    }
}
