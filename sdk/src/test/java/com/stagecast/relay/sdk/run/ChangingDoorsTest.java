package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sdk.Relay;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangingDoorsTest {
    private static final Address SERVER = Address.ipv4(0x7f000001, 1);

    /** As if a look-up on another thread ended between any two readings. */
    private static final class EverNew extends AbstractMap<Address, String> {
        private int port = 100;

        @Override
        public Set<Map.Entry<Address, String>> entrySet() {
            return Set.of(Map.entry(SERVER.withPort(port++), "https://door"));
        }
    }

    @Test
    void aTunnelOpensThoughTheDoorsChangeMeanwhile() {
        PlayedNetwork network = new PlayedNetwork();
        Trust trust = new Trust(SigningKey.generate(new Random(1)).publicKey());
        Fallback fallback =
                new Fallback(new Relay(List.of(SERVER), trust, new EverNew()), new Counters(), new Random(1), network);
        fallback.reachability.onSent(SERVER, false);

        fallback.send(SERVER, new byte[] {Datagram.SEALED}, 1, 0);

        assertThat(network.tunnels).map(tunnel -> tunnel.uri().getHost()).containsExactly("door");
    }
}
