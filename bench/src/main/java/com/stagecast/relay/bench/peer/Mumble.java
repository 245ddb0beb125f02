package com.stagecast.relay.bench.peer;

import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;

/** Mumble 1.3's server, and as little of a client as hears it: a login over TLS, then voice over UDP. */
final class Mumble implements Peer {
    private static final int VERSION = 0;
    private static final int AUTHENTICATE = 2;
    private static final int SERVER_SYNC = 5;
    private static final int CRYPT_SETUP = 15;
    private static final int VERSION_1_3_4 = 0x010304;
    private static final int VOICE_PING = 1 << 5;
    private static final int VOICE_OPUS = 4 << 5;
    private static final int LOGINS_AT_ONCE = 8;

    private final Executor logins = Executors.newFixedThreadPool(LOGINS_AT_ONCE);
    private final AtomicInteger users = new AtomicInteger();
    private final SocketFactory tls = trustingAnyServer();
    private final Address server;
    private final int payloadBytes;

    Mumble(Address server, int payloadBytes) {
        this.server = server;
        this.payloadBytes = payloadBytes;
    }

    @Override
    public List<String> command(Path folder) throws IOException {
        String settings = """
                host=%s
                port=%d
                database=murmur.sqlite
                logfile=
                logdays=-1
                bonjour=false
                allowping=false
                users=20000
                bandwidth=558000
                timeout=3600
                autobanAttempts=0
                """.formatted(server.toSocketAddress().getAddress().getHostAddress(), server.port());
        Path file = Files.writeString(folder.resolve("murmur.ini"), settings);
        // Started as root, it would change to a user of its own choice, who cannot use the folder.
        Files.setOwner(
                folder, folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        List<String> asNobody = List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups");
        List<String> inFolder =
                List.of("env", "--chdir=" + folder, "HOME=" + folder, "murmurd", "-fg", "-ini", file.toString());
        return Stream.concat(asNobody.stream(), inFolder.stream()).toList();
    }

    @Override
    public void listen(SwarmClient client, Consumer<byte[]> ear) {
        var _ = join(client)
                .thenAccept(cipher -> client.post(() -> {
                    client.start(new Listener(cipher, ear));
                    send(client, cipher, new Writer().u8(VOICE_PING).u8(1)); // shows the server where to send
                }));
    }

    @Override
    public CompletableFuture<Consumer<byte[]>> speak(SwarmClient client) {
        AtomicInteger sequence = new AtomicInteger();
        return join(client).thenApply(cipher -> payload -> {
            int twoByteNumber = 0x8000 | (sequence.addAndGet(2) & 0x3fff);
            send(
                    client,
                    cipher,
                    new Writer()
                            .u8(VOICE_OPUS)
                            .u16(twoByteNumber)
                            .u8(payload.length)
                            .raw(payload));
        });
    }

    private void send(SwarmClient client, MumbleCipher cipher, Writer plain) {
        byte[] datagram = cipher.seal(plain.toBytes());
        client.send(server, datagram, datagram.length);
    }

    /** The server takes datagrams only from the address that logged in. */
    private CompletableFuture<MumbleCipher> join(SwarmClient client) {
        InetAddress from = client.address().toSocketAddress().getAddress();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        InetSocketAddress to = server.toSocketAddress();
                        return logIn(tls.createSocket(to.getAddress(), to.getPort(), from, 0));
                    } catch (IOException e) {
                        throw new UncheckedIOException("cannot log in to Mumble: " + e.getMessage(), e);
                    }
                },
                logins);
    }

    /** The messages are Protocol Buffers, in which a field starts with its number times 8, plus 2 if it has a length. */
    private MumbleCipher logIn(Socket socket) throws IOException {
        Writer version = new Writer().u8(1 << 3).varint(VERSION_1_3_4);
        Writer nameAndOpus = new Writer()
                .u8(1 << 3 | 2)
                .text("user" + users.incrementAndGet())
                .u8(5 << 3)
                .bool(true);
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        write(out, VERSION, version);
        write(out, AUTHENTICATE, nameAndOpus);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        MumbleCipher cipher = null;
        for (int type = -1; type != SERVER_SYNC; ) {
            type = in.readUnsignedShort();
            Reader message = new Reader(in.readNBytes(in.readInt()));
            if (type == CRYPT_SETUP) {
                cipher = new MumbleCipher(nextField(message), nextField(message), nextField(message));
            }
        }
        Thread.startVirtualThread(() -> discard(in)); // every later join is told to everybody
        return Objects.requireNonNull(cipher, "Mumble sent no key");
    }

    private static void write(DataOutputStream out, int type, Writer message) throws IOException {
        out.writeShort(type);
        out.writeInt(message.length());
        out.write(message.array(), 0, message.length());
    }

    private static byte[] nextField(Reader message) {
        message.skip(1);
        return message.bytes();
    }

    private static void discard(InputStream in) {
        try (in) {
            in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException ended) {
            // The server has gone, which its listeners' silence shows.
        }
    }

    /** The server is one that the benchmark has just started, with a certificate that it made up. */
    private static SocketFactory trustingAnyServer() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java platform has TLS", e);
        }
    }

    private final class Listener implements Machine {
        private final MumbleCipher cipher;
        private final Consumer<byte[]> ear;

        Listener(MumbleCipher cipher, Consumer<byte[]> ear) {
            this.cipher = cipher;
            this.ear = ear;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            byte[] plain = cipher.open(datagram.raw(datagram.remaining()));
            if (plain != null && plain.length > payloadBytes) {
                ear.accept(Arrays.copyOfRange(plain, plain.length - payloadBytes, plain.length));
            }
        }

        @Override
        public long onTick() {
            return Long.MAX_VALUE;
        }
    }
}
