package com.stagecast.relay.protocol.secure;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SessionTest implements Env {
    private static final Address PEER = Address.ipv4(1, 1);
    private static final int COUNTER_AT = 1 + Long.BYTES;

    private final SessionKeys keys = SessionKeys.derive(new byte[] {1}, 7, new byte[16]);
    private final Session dialer = keys.atDialer(PEER);
    private final Session acceptor = keys.atAcceptor(PEER);
    private final Writer message = new Writer().padTo(120);
    private final Writer wire = new Writer();
    private final Reader in = new Reader(new byte[0]);

    @Test
    void opensEachDatagramOnceInAnyOrderAndNeverItsOwn() {
        byte[] first = send();
        byte[] second = send();

        assertThat(opens(dialer, first)).isFalse();
        assertThat(opens(acceptor, second)).isTrue();
        assertThat(opens(acceptor, first)).isTrue();
        assertThat(opens(acceptor, first)).isFalse();
        assertThat(opens(acceptor, second)).isFalse();
    }

    @Test
    void aForgedCounterDoesNotMoveTheWindow() {
        byte[] genuine = send();
        byte[] forged = genuine.clone();
        forged[COUNTER_AT + 1] = 1;

        assertThat(opens(acceptor, forged)).isFalse();
        assertThat(opens(acceptor, genuine)).isTrue();
    }

    @Test
    void theHellosCounterIsSpent() {
        Writer sealed = new Writer().u8(Datagram.SEALED).u64(keys.id()).u64(0);
        Aead.seal(keys.dialerKey(), 0, sealed, message.array(), message.length());

        assertThat(opens(acceptor, sealed.toBytes())).isFalse();
    }

    @Test
    void sealingAndOpeningAllocateNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(opens(acceptor, send())).isTrue();
        int messages = 20_000;
        int opened = 0;

        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < messages; i++) {
            dialer.send(this, message);
            in.wrap(wire.array(), wire.length()).skip(COUNTER_AT);
            opened += acceptor.open(in) == null ? 0 : 1;
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / messages)
                .isZero();
        assertThat(opened).isEqualTo(messages);
    }

    private byte[] send() {
        dialer.send(this, message);
        return wire.toBytes();
    }

    private boolean opens(Session session, byte[] datagram) {
        in.wrap(datagram, datagram.length).skip(COUNTER_AT);
        return session.open(in) != null;
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        wire.clear().raw(datagram, 0, length);
    }

    @Override
    public long nowNs() {
        return 1;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Override
    public Random random() {
        return new Random(1);
    }

    @Override
    public void post(Runnable task) {
        task.run();
    }

    @Override
    public Counters counters() {
        return new Counters();
    }
}
