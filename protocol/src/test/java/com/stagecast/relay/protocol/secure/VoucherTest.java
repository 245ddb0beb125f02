package com.stagecast.relay.protocol.secure;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VoucherTest implements Env {
    private static final Address PHONE = Address.ipv4(1, 5000);
    private static final Address SERVER = Address.ipv4(2, 7000);

    private final Random random = new Random(1);
    private final Counters counters = new Counters();
    private final SigningKey key = SigningKey.generate(random);
    private final Identity identity = new Identity(
            key,
            Certificate.issue(key, "node", List.of(Role.VOICE), "cell", key.publicKey()),
            new Trust(key.publicKey()));
    private final byte[] cellKey = Keys.random(random, Keys.BYTES);
    private final Acceptor acceptor = new Acceptor(this, identity, cellKey);
    private long nowNs = 100 * Acceptor.COOKIE_PERIOD_NS;
    private byte[] sent;

    @Test
    void aVouchedHelloOpensOnceWithNoOffer() {
        Dialer dialer = dial(Voucher.issue(acceptor.voucherKey(), PHONE));

        Acceptor.Knock knock = acceptor.readHello(PHONE, dialer.id(), received());
        knock.claim();
        assertThat(knock.open().ticket()).containsExactly(1, 2, 3);
        assertThat(knock.open().binding()).isEqualTo(dialer.binding());

        nowNs += 2 * Acceptor.COOKIE_PERIOD_NS - 1;
        assertThat(acceptor.readHello(PHONE, dialer.id(), received()).isRepeat())
                .isTrue();
        nowNs++;
        assertThat(acceptor.readHello(PHONE, dialer.id(), received())).isNull();
    }

    @Test
    void aVoucherServesOneAddressAtOneProcessAndItsCookieOneSession() {
        Dialer dialer = dial(Voucher.issue(acceptor.voucherKey(), PHONE));

        assertThat(acceptor.readHello(Address.ipv4(1, 5001), dialer.id(), received()))
                .isNull();
        assertThat(acceptor.readHello(PHONE, dialer.id() + 1, received())).isNull();
        assertThat(new Acceptor(this, identity, cellKey).readHello(PHONE, dialer.id(), received()))
                .isNull();
    }

    @Test
    void aHelloWithABadVoucherIsNoShorterThanTheOfferThatItGoesOnFrom() {
        Dialer dialer = dial(new byte[Voucher.BYTES]);
        int helloBytes = sent.length;
        assertThat(Acceptor.mayBeProbe(received())).isTrue();

        acceptor.offer(PHONE, dialer.id(), Caller.TICKET);
        assertThat(sent.length).isLessThanOrEqualTo(helloBytes);
        dialer.onDatagram(Datagram.OFFER, received());
        dialer.onTick();

        assertThat(acceptor.readHello(PHONE, dialer.id(), received()).open().binding())
                .isEqualTo(dialer.binding());
    }

    private Dialer dial(byte[] voucher) {
        Ticket ticket = Ticket.issue(cellKey, random, new byte[] {1, 2, 3});
        Dialer dialer = new Dialer(
                this, identity.trust(), SERVER, any -> true, Dialer.Greeting.withTicket(ticket, new byte[1]));
        dialer.skipProbe(voucher);
        dialer.onTick();
        return dialer;
    }

    private Reader received() {
        Reader in = new Reader(sent);
        in.skip(1 + Long.BYTES);
        return in;
    }

    @Override
    public long nowNs() {
        return nowNs;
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
        sent = Arrays.copyOf(datagram, length);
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
