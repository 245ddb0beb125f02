package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnknownHostException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsNameTest {
    @ParameterizedTest
    @CsvSource({
        "relay.test, relay.test",
        "192.0.2.1, 192.0.2.1",
        "[2001:db8:0:0:0:0:0:7], 2001:db8::7",
        "[2001:DB8:0:0:1:0:0:1], 2001:db8::1:0:0:1",
        "[2001:db8:0:1:1:1:1:1], 2001:db8:0:1:1:1:1:1",
        "[0:0:0:0:0:0:0:1], ::1"
    })
    void anAddressIsGivenInItsShortForm(String host, String name) throws UnknownHostException {
        assertThat(TlsName.of(host)).isEqualTo(name);
    }
}
