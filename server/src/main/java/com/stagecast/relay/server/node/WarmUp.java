package com.stagecast.relay.server.node;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/**
 * Takes a voice server or a broker through the cryptography of a join until the JVM has compiled it. A server that replaces another
 * in a stampede meets its whole crowd in its first seconds. The keys are throw-away, and nothing leaves the process.
 */
final class WarmUp implements Env {
    private static final int JOINS = 1500;
    private static final int ENOUGH_REAL_JOINS = 20;
    private static final long LONGEST_NS = 2 * Timing.SECOND;
    private static final Address NOWHERE = Address.ipv4(0, 0);

    private final Random random = new Random(0);
    private final Counters counters = new Counters();
    private final SigningKey key = SigningKey.generate(random);
    private final Identity identity = new Identity(
            key,
            Certificate.issue(key, "node", List.of(Role.VOICE), "cell", key.publicKey()),
            new Trust(key.publicKey()));
    private final byte[] cellKey = Keys.random(random, Keys.BYTES);
    private final Acceptor acceptor = new Acceptor(this, identity, cellKey);
    private final Minter minter = new Minter(key);
    private final Tokens tokens = new JwksTokens(minter.jwks());
    private final AudioCipher cipher = new AudioCipher();
    private byte[] lastSent = new byte[0];

    private WarmUp() {}

    /** Real joins teach the compiler as well and need the core, so it stops once they come. */
    static void run(Counter realJoins) {
        BoringSsl.install();
        long untilNs = System.nanoTime() + LONGEST_NS;
        WarmUp warmUp = new WarmUp();
        for (int i = 0; i < JOINS && realJoins.value() < ENOUGH_REAL_JOINS && System.nanoTime() - untilNs < 0; i++) {
            warmUp.join("listener-" + i);
        }
    }

    private void join(String participant) {
        byte[] body = new byte[300];
        shakeHands(Dialer.Greeting.withToken(body));
        shakeHands(Dialer.Greeting.withTicket(Ticket.issue(cellKey, random, cellKey), cellKey));
        try {
            tokens.verify(minter.mint(new Claims(participant, "room", Claims.Access.LISTENER, 1000, 2000)), 1000);
        } catch (Tokens.BadTokenException e) {
            throw new AssertionError("the token was minted with this very key", e);
        }
        Receipt.sign(identity, 1, participant, 1, new Receipt.Stamp(Receipt.digest(participant), 1));
        cipher.seal(cellKey, 1, new Writer().raw(body));
        for (int listener = 0; listener < 32; listener++) {
            cipher.copyFor(listener, 1, 2);
        }
    }

    private void shakeHands(Dialer.Greeting greeting) {
        Dialer dialer = new Dialer(this, identity.trust(), NOWHERE, _ -> true, greeting);
        acceptor.offer(NOWHERE, dialer.id(), greeting.caller());
        dialer.onDatagram(lastSent[0], received());
        dialer.onTick();
        Acceptor.Knock knock = Objects.requireNonNull(acceptor.readHello(NOWHERE, dialer.id(), received()));
        Session session = Objects.requireNonNull(knock.open()).session();
        session.send(this, new Writer().raw(cellKey));
        Objects.requireNonNull(dialer.session()).open(received());
    }

    private Reader received() {
        Reader in = new Reader(lastSent);
        in.skip(1 + Long.BYTES);
        return in;
    }

    @Override
    public long nowNs() {
        return Timing.SECOND;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        lastSent = Arrays.copyOf(datagram, length);
    }

    @Override
    public void post(Runnable task) {
        task.run();
    }

    @Override
    public Counters counters() {
        return counters;
    }
}
