package com.stagecast.relay.sdk.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.door.SignedTime;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ServerTimeTest {
    private static final Address NEAR = Address.ipv4(1, 1);
    private static final Address FAR = Address.ipv4(2, 1);

    private final World world = new World(1);
    private final SimProcess device = world.spawn(Address.ipv4(3, 1));
    private final SigningKey cluster = SigningKey.generate(world.random());
    private final ServerTime time = new ServerTime(device, new Trust(cluster.publicKey()), () -> List.of(NEAR, FAR));
    private final Map<Address, Long> nonces = new HashMap<>();

    @BeforeEach
    void ask() {
        world.setNetwork((from, to, datagram, arrive) ->
                nonces.put(to, ByteBuffer.wrap(datagram).getLong(1)));
        time.refresh(true);
    }

    @Test
    void goesByTheQuickestDoorThoughASlowerOneTellsALaterTime() {
        world.runFor(10 * MS);
        answer(NEAR, cluster, 1000);
        world.runFor(200 * MS);
        answer(FAR, cluster, 6000);

        assertThat(time.atLeastMs(device.nowNs())).isEqualTo(1199);
    }

    @Test
    void takesNoTimeFromAnotherCluster() {
        answer(NEAR, SigningKey.generate(world.random()), 1000);

        assertThat(time.atLeastMs(device.nowNs())).isZero();
    }

    @Test
    void takesNoTimeThatWasChangedOnTheWay() {
        SignedTime signed = sign(cluster, 1000);
        deliver(NEAR, new SignedTime(1100, signed.signer(), signed.signature()));

        assertThat(time.atLeastMs(device.nowNs())).isZero();
    }

    private void answer(Address door, SigningKey clusterKey, long wallMs) {
        deliver(door, sign(clusterKey, wallMs));
    }

    private SignedTime sign(SigningKey clusterKey, long wallMs) {
        SigningKey key = SigningKey.generate(world.random());
        Certificate certificate = Certificate.issue(clusterKey, "door", List.of(Role.VOICE), "cell", key.publicKey());
        return SignedTime.sign(new Identity(key, certificate, new Trust(clusterKey.publicKey())), wallMs);
    }

    private void deliver(Address door, SignedTime signed) {
        Reader in = new Reader(signed.write(new Writer(), nonces.get(door)).toBytes());
        in.u8();
        time.onTime(in.u64(), in);
    }
}
