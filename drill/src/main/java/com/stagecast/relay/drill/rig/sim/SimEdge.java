package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.Stall;
import com.stagecast.relay.sim.World;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ways in for browsers during one life of a simulated voice server: its WebRTC port, and a thread for WebSockets. As in a node, the
 * edge runs in the hub's turns and the shards send its RTP.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows a close
final class SimEdge {
    /** Further back than this is a leap forward. */
    private static final int NEAR_SEQUENCES = 64;

    /** What a new connection costs, in datagrams: TLS and HTTP on their thread, and the seat, the answer and ICE on the hub. */
    private static final int DATAGRAMS_TO_ACCEPT = 150;

    private static final int DATAGRAMS_TO_SEAT = 70;

    private final long datagramCostNs;
    private final World world;
    private final SimProcess hub;
    private final SimProcess udp;
    private final SimProcess http;
    private final SimLoop loop;
    private final Build.WebSockets webSockets;
    private final Set<SimSocket> clients = new LinkedHashSet<>();
    private final Map<Address, Integer> lastSequences = new HashMap<>();
    private @Nullable Machine webRtc;

    SimEdge(World world, SimNode node, SimProcess http, DtlsIdentity identity) {
        this.world = world;
        this.http = http;
        hub = node.process();
        datagramCostNs = node.datagramCostNs();
        udp = world.spawn(WebRtcPort.of(node.node().address()));
        loop = new SimLoop(http);
        List<Env> onShards = hub.branches().stream().<Env>map(Sender::new).toList();
        webSockets = node.openEdge(
                identity, new Ports.Opened(new Sender(hub), machine -> webRtc = machine, udp::kill, onShards));
        udp.run(new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                byte[] bytes = datagram.raw(datagram.remaining());
                hub.post(() -> {
                    hub.spend(datagramCostNs);
                    Objects.requireNonNull(webRtc).onDatagram(from, new Reader(bytes));
                });
            }

            @Override
            public long onTick() {
                return Long.MAX_VALUE;
            }
        });
    }

    /** What the hub runs from now on. */
    Machine beside(Machine voice) {
        return new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                voice.onDatagram(from, datagram);
            }

            @Override
            public long onTick() {
                return Math.min(voice.onTick(), Objects.requireNonNull(webRtc).onTick());
            }
        };
    }

    /** Runs {@code onOpen} on its thread, once that has taken the connection. */
    void accept(SimSocket client, Address from, String path, Runnable onOpen) {
        SimSocket own = new SimSocket(loop);
        own.connectTo(client);
        clients.add(client);
        client.closeFuture().addListener(_ -> clients.remove(client));
        loop.execute(() -> {
            if (own.isOpen()) {
                http.spend(DATAGRAMS_TO_ACCEPT * datagramCostNs);
                hub.post(() -> hub.spend(DATAGRAMS_TO_SEAT * datagramCostNs));
                ChannelHandler handler;
                try {
                    handler = (ChannelHandler) webSockets.openTarget(path, from.toSocketAddress());
                } catch (IllegalArgumentException refused) { // as an earlier build answers 404 to a new path
                    own.close();
                    return;
                }
                own.pipeline().addLast(new WebSocket13FrameEncoder(false), handler);
                onOpen.run();
            }
        });
    }

    void setStalls(Stream<Stall> stalls) {
        http.setStalls(stalls);
    }

    void setPaused(boolean paused) {
        if (paused) {
            http.pause();
        } else {
            http.resume();
        }
    }

    /** The kernel resets its connections. */
    void kill() {
        udp.kill();
        http.kill();
        List.copyOf(clients).forEach(SimSocket::close);
    }

    /** A player has no marks by which to drop what was overtaken, so its packets must leave in order, whichever thread sends them. */
    private void requireOrder(Address to, Reader datagram) {
        if (datagram.array()[0] < 0 && !RtpHeader.isRtcp(datagram)) {
            int sequence = RtpHeader.read(datagram).sequence();
            Integer last = lastSequences.put(to, sequence);
            if (last != null && (short) (last - sequence) > 0 && (short) (last - sequence) < NEAR_SEQUENCES) {
                throw new AssertionError("RTP packet " + sequence + " left for " + to + " after " + last);
            }
        }
    }

    /** The WebRTC port as one thread has it. A datagram leaves when the world has caught up with that thread's work and stalls. */
    private final class Sender implements Env {
        private final SimProcess thread;

        Sender(SimProcess thread) {
            this.thread = thread;
        }

        @Override
        public void send(Address to, byte[] datagram, int length) {
            byte[] copy = Arrays.copyOf(datagram, length);
            world.after(thread.aheadNs(), () -> {
                requireOrder(to, new Reader(copy));
                udp.send(to, copy, length);
            });
            thread.spend(datagramCostNs); // Afterwards, since the fault model has no stall after the last check.
        }

        @Override
        public long nowNs() {
            return thread.nowNs();
        }

        @Override
        public long wallMs() {
            return thread.wallMs();
        }

        @Override
        public Random random() {
            return thread.random();
        }

        @Override
        public void post(Runnable task) {
            thread.post(task);
        }

        @Override
        public <T> void offload(Supplier<T> work, Consumer<T> done) {
            thread.offload(work, done);
        }

        @Override
        public Counters counters() {
            return thread.counters();
        }
    }
}
