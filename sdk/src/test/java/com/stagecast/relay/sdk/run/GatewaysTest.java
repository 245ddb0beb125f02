package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Two doors with an address in each IP family, of which only the second has been heard, by IPv6. */
class GatewaysTest {
    private final Map<Address, String> urls = new LinkedHashMap<>();
    private final Address firstByIpv4 = door("a.test", "192.0.2.1");
    private final Address firstByIpv6 = door("a.test", "2001:db8::1");
    private final Address secondByIpv4 = door("b.test", "192.0.2.2");
    private final Address secondByIpv6 = door("b.test", "2001:db8::2");
    private final Trust trust = new Trust(SigningKey.generate(new Random(1)).publicKey());
    private final Reachability reachability = new Reachability();
    private final Gateways gateways = new Gateways(new Relay(List.copyOf(urls.keySet()), trust, urls), reachability);

    GatewaysTest() {
        gateways.onHeard(secondByIpv6, secondByIpv6, 0);
    }

    @Test
    void aServerIsTriedAtItsOwnNodeInTheFamilyThatWorksAndThenInTheOther() {
        assertThat(gateways.choose(firstByIpv4, urls, 0)).isEqualTo(firstByIpv6);
        assertThat(gateways.choose(firstByIpv4, urls, 0)).isEqualTo(firstByIpv4);
    }

    @Test
    void twoBrokersGetDifferentGatewaysOfTheFamilyThatWorks() {
        assertThat(gateways.choose(firstByIpv4.withPort(7402), urls, 0)).isEqualTo(firstByIpv6);
        assertThat(gateways.choose(secondByIpv4.withPort(7402), urls, 0)).isEqualTo(secondByIpv6);
    }

    @Test
    void aFamilyThatHasFallenSilentIsNoLongerPreferred() {
        assertThat(gateways.choose(firstByIpv4, urls, Timing.SECOND)).isEqualTo(firstByIpv4);
    }

    @Test
    void aServerOrABrokerThatHasNoRouteIsFirstTriedInTheOtherFamily() {
        Address broker = firstByIpv4.withPort(7402);
        reachability.onSent(broker, false);
        reachability.onSent(firstByIpv4, false);

        assertThat(gateways.choose(broker, urls, Timing.SECOND)).isIn(firstByIpv6, secondByIpv6);
        assertThat(gateways.choose(firstByIpv4, urls, Timing.SECOND)).isEqualTo(firstByIpv6);
    }

    @Test
    void aServerThatStaysSilentIsTriedAtEachOfItsAddressesInTurn() {
        for (Address expected : List.of(firstByIpv4, firstByIpv6, firstByIpv4, firstByIpv6)) {
            assertThat(gateways.choose(firstByIpv4, urls, Timing.SECOND)).isEqualTo(expected);
        }
    }

    private Address door(String name, String ip) {
        Address address = Address.of(new InetSocketAddress(ip, 443));
        urls.put(address, "https://" + name);
        return address;
    }
}
