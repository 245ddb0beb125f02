package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sdk.Relay;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Nat64Test {
    private static final Address SERVER = Address.ipv4(0xc6120102, 7400);

    private final Nat64 nat64 = new Nat64();

    @ParameterizedTest
    @CsvSource({
        "64:ff9b::c000:aa, 64:ff9b::c612:102",
        "2001:db8:1:2:c0:0:ab00:0, 2001:db8:1:2:c6:1201:200:0",
        "2001:db8:1:2c0:0:aa::, 2001:db8:1:2c6:12:102::",
        "2001:db8:1:c000:0:aa00::, 2001:db8:1:c612:1:200::",
        "2001:db8:1c0:0:aa::, 2001:db8:1c6:1201:2::",
        "2001:db8:c000:aa::, 2001:db8:c612:102::"
    })
    void findsAPrefixOfEachLength(String answer, String translated) throws UnknownHostException {
        nat64.discover(name -> new InetAddress[] {InetAddress.getByName("192.0.0.170"), InetAddress.getByName(answer)});

        assertThat(nat64.translate(SERVER))
                .isEqualTo(Address.of(new InetSocketAddress(InetAddress.getByName(translated), 7400)));
    }

    @Test
    void forgetsThePrefixOnANetworkWhoseResolverMakesUpAnAnswer() {
        nat64.discover(name -> InetAddress.getAllByName("64:ff9b::c000:aa"));
        nat64.discover(name -> InetAddress.getAllByName("2001:db8::80"));

        assertThat(nat64.translate(SERVER)).isNull();
    }

    @Test
    void keepsThePrefixThroughALookUpThatFails() {
        nat64.discover(name -> InetAddress.getAllByName("64:ff9b::c000:aa"));

        nat64.discover(name -> {
            throw new UnknownHostException(name);
        });

        assertThat(nat64.translate(SERVER)).isNotNull();
    }

    @Test
    void aNewNetworkIsAskedAtOnceThoughTheOldOneHasNotAnswered() {
        PlayedNetwork network = new PlayedNetwork();
        Relay relay = new Relay(
                List.of(SERVER), new Trust(SigningKey.generate(new Random(1)).publicKey()));
        Transport transport = new Transport(relay, new Counters(), new Random(1), network);
        transport.send(SERVER, new byte[] {Datagram.SEALED}, 1, 0);

        transport.forgetNetwork();
        transport.send(SERVER, new byte[] {Datagram.SEALED}, 1, 1);

        assertThat(network.lookedUp).containsExactly(Nat64.WELL_KNOWN_NAME, Nat64.WELL_KNOWN_NAME);
    }
}
