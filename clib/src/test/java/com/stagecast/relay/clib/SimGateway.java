package com.stagecast.relay.clib;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.bouncycastle.crypto.digests.SHA1Digest;

/** The doors' HTTP servers, as one simulated device meets them. Their bytes come in pieces of any size. */
final class SimGateway {
    /** Why the device's TLS refuses them, if it does. */
    String distrust = "";

    UnaryOperator<byte[]> tamper = bytes -> bytes;

    private final SimCluster cluster;
    private final SimDevice device;
    private final Map<Long, Connection> open = new HashMap<>();

    SimGateway(SimCluster cluster, SimDevice device) {
        this.cluster = cluster;
        this.device = device;
    }

    int connections() {
        return open.size();
    }

    void connect(long stream, Address door) {
        Connection connection = new Connection(stream, door);
        open.put(stream, connection);
        connection.tell(cluster.layout().doors().contains(door) ? Call.CONNECTED : Call.BROKEN, new byte[0]);
    }

    void secure(long stream, String name) {
        assertThat(name).isEqualTo(Show.nameOf(open.get(stream).door));
        if (!distrust.isEmpty()) {
            open.get(stream).tell(Call.BROKEN, distrust.getBytes(UTF_8));
        }
    }

    void put(long stream, byte[] bytes) {
        open.get(stream).onBytes(bytes);
    }

    /** The C half relies on being given only streams that it has. */
    void hangUp(long stream) {
        assertThat(open.remove(stream)).isNotNull();
    }

    private final class Connection implements Machine {
        private final long stream;
        private final Address door;
        private final SimProcess socket = cluster.client();
        private Address farEnd;

        Connection(long stream, Address door) {
            this.stream = stream;
            this.door = door;
            socket.run(this);
        }

        void onBytes(byte[] bytes) {
            if (farEnd == null) {
                upgrade(new String(bytes, UTF_8));
                return;
            }
            int start = (bytes[1] & 0x7f) == 126 ? 8 : 6;
            byte[] datagram = Arrays.copyOfRange(bytes, start, bytes.length);
            for (int i = 0; i < datagram.length; i++) {
                datagram[i] ^= bytes[start - 4 + i % 4];
            }
            socket.send(farEnd, datagram, datagram.length);
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            sendMessage(0x82, Arrays.copyOf(datagram.array(), datagram.limit()));
        }

        @Override
        public long onTick() {
            return Long.MAX_VALUE;
        }

        void tell(Call news, byte[] bytes) {
            cluster.world().after(Timing.MS, () -> {
                if ((news == Call.BROKEN ? open.remove(stream) : open.get(stream)) != null) {
                    device.call(news, bytes, stream);
                }
            });
        }

        private void upgrade(String request) {
            String target = request.replaceAll("(?s).*/tunnel/([^ ?]+).*", "$1");
            URI named = URI.create("//" + (target.equals("door") ? door : target));
            farEnd = Address.of(new InetSocketAddress(named.getHost(), named.getPort()));
            byte[] key = (request.replaceAll("(?s).*Key: (\\S+).*", "$1") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")
                    .getBytes(UTF_8);
            SHA1Digest sha1 = new SHA1Digest();
            byte[] hash = new byte[sha1.getDigestSize()];
            sha1.update(key, 0, key.length);
            sha1.doFinal(hash, 0);
            send(("HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: "
                            + Base64.getEncoder().encodeToString(hash) + "\r\n\r\n")
                    .getBytes(UTF_8));
            boolean passesOn = !farEnd.equals(door) && cluster.layout().doors().contains(farEnd);
            String greeting = passesOn
                    ? "https://" + Show.nameOf(farEnd) + ":" + farEnd.port()
                    : "@" + door + "@" + farEnd + "@" + new Address(0x20010db8_00000000L, 7, 1);
            sendMessage(0x81, greeting.getBytes(UTF_8));
        }

        private void sendMessage(int first, byte[] payload) {
            Writer head = new Writer().u8(first).u8(Math.min(payload.length, 126));
            send((payload.length < 126 ? head : head.u16(payload.length))
                    .raw(payload)
                    .toBytes());
        }

        private void send(byte[] whole) {
            byte[] bytes = tamper.apply(whole);
            int split = cluster.world().random().nextInt(bytes.length + 1);
            tell(Call.RECEIVED, Arrays.copyOf(bytes, split));
            tell(Call.RECEIVED, Arrays.copyOfRange(bytes, split, bytes.length));
        }
    }
}
