package com.stagecast.relay.clib;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Role;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A simulated cluster with a room, whose caster hums through the core. All devices share one core, as an app's clients do. */
final class Show {
    static final String ROOM = "finale-é";

    final Trace trace = new Trace();
    final SimCluster cluster;
    final SimDevice caster;
    List<SimDevice> humming;
    private final List<SimDevice> devices = new ArrayList<>();
    private long samples;

    Show(long seed) {
        cluster = SimCluster.start(Scale.of(1, 3, 100), seed);
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "zoë"));
        caster = device(Role.SPEAKER, url(List.of()));
        humming = List.of(caster);
        caster.join(cluster.token("zoë", ROOM, Claims.Access.SPEAKER), "");
    }

    static String nameOf(Address door) {
        return "door-" + (door.low() & 0xff) + ".test";
    }

    String url(List<byte[]> revoked) {
        List<InetSocketAddress> doors = cluster.layout().doors().stream()
                .map(door -> InetSocketAddress.createUnresolved(nameOf(door), door.port()))
                .toList();
        return new RelayUrl(doors, cluster.relay().trust().clusterKey(), revoked).toString();
    }

    String token(String participant) {
        return cluster.token(participant, ROOM, Claims.Access.LISTENER);
    }

    SimDevice device(Role role, String url) {
        SimDevice device = new SimDevice(trace, cluster);
        assertThat(device.open(role, url)).isTrue();
        devices.add(device);
        return device;
    }

    SimDevice player(String token) {
        SimDevice player = device(Role.PLAYER, url(List.of()));
        assertThat(player.join(token, "")).isTrue();
        return player;
    }

    /** The speakers hum for this long. Returns the player's longest silence, in milliseconds. */
    int humTo(SimDevice player, int ms) {
        int longestMs = 0;
        for (int atMs = 0, silentMs = 0; atMs < ms; atMs += 10) {
            if (atMs % 20 == 0) {
                byte[] block = hum();
                humming.forEach(speaker -> speaker.call(Call.WRITE, block));
            }
            cluster.world().runFor(10 * Timing.MS);
            short[] sound = player.read();
            silentMs = IntStream.range(0, sound.length).anyMatch(i -> sound[i] > 4000) ? 0 : silentMs + 10;
            longestMs = Math.max(longestMs, silentMs);
        }
        return longestMs;
    }

    void assertNothingFailedAndCDoesTheSame(Path folder) throws Exception {
        assertThat(devices).flatMap(device -> device.events).noneMatch(event -> event.contains("the library failed"));
        trace.assertTheSameInC(folder);
    }

    private byte[] hum() {
        ByteBuffer sound = ByteBuffer.allocate(1920).order(ByteOrder.LITTLE_ENDIAN);
        while (sound.hasRemaining()) {
            double seconds = samples++ / 48_000.0;
            double phase = 2 * Math.PI * 200 * seconds + 30 * Math.sin(9 * seconds);
            sound.putShort((short) (9000 * Math.sin(phase) + 3000 * Math.sin(3 * phase)));
        }
        return sound.array();
    }
}
