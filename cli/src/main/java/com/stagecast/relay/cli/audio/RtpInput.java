package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.edge.ingest.RtpSpeaker;
import com.stagecast.relay.player.sound.PacketMeter;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.run.ClientLoop;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.URI;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Speaks the RTP that comes to a port of this machine into a room until that ends, and says what becomes of it. */
final class RtpInput implements SpeakerEvents {
    private static final int LARGEST_DATAGRAM = 65_535;

    /** Each is said once, when this many datagrams have been dropped for it. A stray one is no news. */
    private static final int DROPS_TO_TELL = 25;

    private static final Map<String, String> DROPS = Map.of(
            "malformed", "Datagrams that are not RTP are dropped.",
            "ingest_not_audio", "RTP that is not Opus is dropped. Give ffmpeg -c:a libopus.",
            "ingest_not_opus", "Damaged Opus packets are dropped.",
            "ingest_oversize", "Packets of over 1,100 bytes are dropped. Lower the encoder's bit rate.",
            "rtp_second_encoder", "A second encoder sends to this port. It is dropped until the first stops.");

    private final PrintWriter progress;
    private final DatagramSocket socket;
    private final Set<String> told = new HashSet<>();
    private volatile @Nullable Reason ended;
    private boolean wasLate;

    /** @param where a port on the loopback address, or {@code HOST:PORT} */
    RtpInput(String where, PrintWriter progress) {
        this.progress = progress;
        InetSocketAddress address = parse(where);
        try {
            socket = new DatagramSocket(address);
        } catch (SocketException e) {
            throw new Failure("cannot take RTP at " + where + ": " + e.getMessage());
        }
    }

    static InetSocketAddress parse(String where) {
        try {
            URI uri = URI.create("rtp://" + (where.contains(":") ? where : "127.0.0.1:" + where));
            if (uri.getHost() != null && uri.getPort() > 0 && uri.getPath().isEmpty() && uri.getQuery() == null) {
                return new InetSocketAddress(uri.getHost(), uri.getPort());
            }
        } catch (IllegalArgumentException e) {
            // It is refused below.
        }
        throw new IllegalArgumentException("--rtp takes a port from 1 to 65535, or HOST:PORT, and not '" + where + "'");
    }

    void run(String url, String token) throws IOException {
        try (socket) {
            Relay relay = Relay.named(url, InetAddress::getAllByName);
            PacketMeter meter = new PacketMeter();
            ClientLoop<RtpSpeaker> loop = new ClientLoop<>(
                    "stagecast-speaker",
                    relay,
                    env -> new RtpSpeaker(env, relay, token, opus -> Track.level(meter.dbfs(opus)), this),
                    _ -> onEnded(Reason.UNAVAILABLE));
            Runnable leave = () -> loop.stopAfter(loop.machine()::close);
            Runtime.getRuntime().addShutdownHook(new Thread(leave));
            progress.println("Taking RTP at " + Address.of((InetSocketAddress) socket.getLocalSocketAddress()) + ".");
            try {
                receive(loop);
            } catch (SocketException e) {
                Reason reason = ended;
                if (reason != Reason.ROOM_ENDED) {
                    throw reason == null
                            ? new Failure(String.valueOf(e.getMessage()))
                            : new Failure(Causes.explain(reason));
                }
            } finally {
                leave.run();
            }
        }
    }

    /** Until the socket is closed. */
    private void receive(ClientLoop<RtpSpeaker> loop) throws IOException {
        byte[] buffer = new byte[LARGEST_DATAGRAM];
        while (true) {
            DatagramPacket datagram = new DatagramPacket(buffer, buffer.length);
            socket.receive(datagram);
            long arrivalNs = System.nanoTime();
            Address from = Address.of((InetSocketAddress) datagram.getSocketAddress());
            byte[] bytes = Arrays.copyOf(buffer, datagram.getLength());
            loop.post(() -> {
                loop.machine().onRtp(from, bytes, arrivalNs);
                tell(loop.machine().isLate(), loop.counters());
            });
        }
    }

    private void tell(boolean isLate, Counters counters) {
        if (isLate != wasLate) {
            wasLate = isLate;
            progress.println(isLate ? "The encoder is behind, so its audio is dropped." : "The encoder is in time.");
        }
        DROPS.forEach((reason, text) -> {
            if (counters.dropped(reason).value() >= DROPS_TO_TELL && told.add(reason)) {
                progress.println(text);
            }
        });
    }

    @Override
    public void onFloor(long grant) {
        progress.println(grant == 0 ? "Off air." : "On air.");
    }

    @Override
    public void onLanes(int connected) {
        progress.println("Connected to " + connected + " of 2 brokers.");
    }

    @Override
    public void onEnded(Reason reason) {
        ended = reason;
        socket.close();
    }
}
