package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The answering side of the one handshake that listeners, speakers and nodes all use. It keeps nothing and computes
 * nothing costly for an address until that address has echoed a cookie, and no answer is longer than its question.
 *
 * <pre>
 * PROBE | session (8) | version | caller | displaced | has a receipt | zeros, to 400 bytes
 * OFFER | session (8) | version | cookie (16) | certificate | exchange key (32) | its signature (64)
 * HELLO | session (8) | cookie (16) | caller | key share or ticket | encrypted body | tag (16)
 * BUSY  | session (8) | milliseconds to stay away (2) | queued
 * </pre>
 *
 * A ticket's hello can make its cookie from a {@link Voucher}, and needs no probe. It is then as long as one, and is
 * taken for one if the cookie is no good.
 *
 * <p>The exchange key and the cookie key last as long as the process, so no hello is good after a restart.
 */
public final class Acceptor {
    /** A cookie is good for at least one period and at most two. */
    public static final long COOKIE_PERIOD_NS = 10 * Timing.SECOND;

    /** The longest body that a hello with a key share can carry. */
    public static final int MAX_BODY_BYTES = Datagram.MAX_BYTES - (1 + 8 + 16 + 1 + 33 + Aead.TAG_BYTES);

    static final int PROBE_BYTES = 400;
    static final int COOKIE_BYTES = 16;

    private final Env env;

    private final byte[] cookieKey;
    private final Exchange exchange;

    private final Writer out = new Writer();
    private Showcase showcase;
    private volatile List<byte[]> cellKeys;
    private long period;
    private byte[] voucherKey;
    private byte[] voucherKeyBefore;
    private Set<Long> claimed = new HashSet<>();
    private Set<Long> claimedBefore = new HashSet<>();

    /**
     * A hello that has opened. Its ticket's contents are empty unless the caller is {@link Caller#TICKET}.
     *
     * @param offeredNs when we made the offer that it answers, however long it has been queued since
     * @param arrivedNs when it first came
     */
    public record Hello(
            Caller caller,
            Session session,
            byte[] body,
            byte[] ticket,
            byte[] binding,
            long offeredNs,
            long arrivedNs) {}

    /** Who calls, and whether it says that it has lost a seat, or has a receipt of this cell. */
    public record Probe(Caller caller, boolean isDisplaced, boolean hasReceipt) {
        public Probe(Caller caller) {
            this(caller, false, false);
        }

        private static Probe of(Caller caller, int flags) {
            return new Probe(caller, (flags & 1) != 0, (flags & 2) != 0);
        }

        private int flags() {
            return (isDisplaced ? 1 : 0) | (hasReceipt ? 2 : 0);
        }
    }

    public Acceptor(Env env, Identity identity, byte[] cellKey) {
        this(env, identity, List.of(cellKey), Keys.random(env.random(), Keys.BYTES));
    }

    private Acceptor(Env env, Identity identity, List<byte[]> cellKeys, byte[] cookieKey) {
        this.env = env;
        this.cellKeys = cellKeys;
        this.cookieKey = cookieKey;
        voucherKey = voucherKeyOf(period);
        voucherKeyBefore = voucherKey;
        exchange = new Exchange(env.random());
        showcase = new Showcase(List.of(identity), exchange.publicKey());
    }

    /** One for another thread, which takes the same vouchers. No session's hello may be able to reach both. */
    public Acceptor on(Env thread, Identity identity) {
        return new Acceptor(thread, identity, cellKeys, cookieKey);
    }

    /** From now on, offers one or two identities, the first by preference, and takes the tickets of any of these keys. */
    public void rekey(List<Identity> identities, List<byte[]> newCellKeys) {
        showcase = new Showcase(identities, exchange.publicKey());
        cellKeys = List.copyOf(newCellKeys);
    }

    /** Reads a probe past its type and session. */
    public static Probe readProbe(Reader in) {
        if (in.limit() < PROBE_BYTES) {
            throw new MalformedException("a probe is not padded");
        }
        in.u8(); // The offer states our version, whatever the caller's is.
        return new Probe(in.choice(Caller.values()), in.bool(), in.bool());
    }

    public void offer(Address to, long id, Caller caller) {
        offer(to, id, new Probe(caller));
    }

    public void offer(Address to, long id, Probe probe) {
        out.clear().u8(Datagram.OFFER).u64(id).u8(probe.caller().version());
        out.raw(cookie(to, id, Math.floorDiv(env.nowNs(), Timing.MS), probe.flags()))
                .raw(showcase.forProbe(id));
        env.send(to, out.array(), out.length());
    }

    /** Tells a caller to wait. A hello that is queued will be answered unasked. */
    public void busy(Address to, long id, long forNs, boolean isQueued) {
        out.clear()
                .u8(Datagram.BUSY)
                .u64(id)
                .u16((int) Math.min(0xffff, forNs / Timing.MS))
                .bool(isQueued);
        env.send(to, out.array(), out.length());
    }

    /** Reads a hello past its type and session, cheaply. Null if its address has not proved itself. */
    public @Nullable Knock readHello(Address from, long id, Reader in) {
        byte[] cookie = in.raw(COOKIE_BYTES);
        long nowMs = Math.floorDiv(env.nowNs(), Timing.MS);
        Reader stated = new Reader(cookie);
        long offeredMs = nowMs - ((nowMs - stated.u16()) & 0xffff);
        int flags = stated.u8();
        Caller caller = in.choice(Caller.values());
        boolean offered = offeredMs * Timing.MS / COOKIE_PERIOD_NS >= currentPeriod() - 1
                && MessageDigest.isEqual(cookie, cookie(from, id, offeredMs, flags));
        if (!offered && !(caller == Caller.TICKET && isVouched(from, id, cookie))) {
            return null;
        }
        byte[] share = in.bytes();
        Reader copy = new Reader(Arrays.copyOf(in.array(), in.limit()));
        copy.skip(in.position());
        return new Knock(
                from,
                id,
                cookie,
                (offered ? offeredMs : nowMs) * Timing.MS,
                Probe.of(caller, offered ? flags : 0),
                share,
                copy);
    }

    /** Whether a hello that was turned down is long enough to be answered as a probe. */
    public static boolean mayBeProbe(Reader hello) {
        return hello.limit() >= PROBE_BYTES;
    }

    /** What the cell's other servers make vouchers with. It changes in each period, and is good for one more. */
    public byte[] voucherKey() {
        currentPeriod();
        return voucherKey;
    }

    /** Forgets claims whose cookies have expired, and returns the current period. */
    public long currentPeriod() {
        long now = env.nowNs() / COOKIE_PERIOD_NS;
        if (now != period) {
            claimedBefore = now == period + 1 ? claimed : new HashSet<>();
            claimed = new HashSet<>();
            period = now;
            voucherKey = voucherKeyOf(now);
            voucherKeyBefore = voucherKeyOf(now - 1);
        }
        return now;
    }

    private byte[] voucherKeyOf(long itsPeriod) {
        return Keys.derive(cookieKey, "voucher key", new Writer().u64(itsPeriod).toBytes());
    }

    private boolean isVouched(Address from, long id, byte[] cookie) {
        return MessageDigest.isEqual(cookie, Voucher.cookie(Voucher.issue(voucherKey, from), id))
                || MessageDigest.isEqual(cookie, Voucher.cookie(Voucher.issue(voucherKeyBefore, from), id));
    }

    /** The low 16 bits of its time, which span more than its life, the probe's flags, and a tag over that and all of the time. */
    private byte[] cookie(Address address, long id, long offeredMs, int flags) {
        byte[] context =
                new Writer().address(address).u64(id).u64(offeredMs).u8(flags).toBytes();
        Writer cookie =
                new Writer().u16((int) (offeredMs & 0xffff)).u8(flags).raw(Keys.derive(cookieKey, "cookie", context));
        return Arrays.copyOf(cookie.array(), COOKIE_BYTES);
    }

    /** A hello from a proved address, not yet decrypted. */
    public final class Knock {
        private final Address from;
        private final long id;
        private final byte[] cookie;
        private final long offeredNs;
        private final long arrivedNs = env.nowNs();
        private final Probe probe;
        private final byte[] share;
        private final Reader sealedBody;

        private Knock(
                Address from, long id, byte[] cookie, long offeredNs, Probe probe, byte[] share, Reader sealedBody) {
            this.from = from;
            this.id = id;
            this.cookie = cookie;
            this.offeredNs = offeredNs;
            this.probe = probe;
            this.share = share;
            this.sealedBody = sealedBody;
        }

        public Caller caller() {
            return probe.caller();
        }

        public Probe probe() {
            return probe;
        }

        /** Whether it was claimed before. Opening a hello twice would use its keys' counters twice. */
        public boolean isRepeat() {
            return claimed.contains(id) || claimedBefore.contains(id);
        }

        public void claim() {
            claimed.add(id);
        }

        /** The costly step, for after {@link #claim()} and safe on any thread. Null if the hello is not authentic. */
        public @Nullable Hello open() {
            Caller caller = caller();
            Ticket.Opened ticket = caller == Caller.TICKET ? Ticket.open(cellKeys, share) : null;
            byte[] secret = ticket != null ? ticket.secret() : caller == Caller.TICKET ? null : exchange.recover(share);
            if (secret == null) {
                return null;
            }
            SessionKeys keys = SessionKeys.derive(secret, id, cookie);
            Writer body = new Writer();
            if (!Aead.open(keys.dialerKey(), 0, sealedBody, body)) {
                return null;
            }
            byte[] contents = ticket == null ? new byte[0] : ticket.contents();
            return new Hello(
                    caller, keys.atAcceptor(from), body.toBytes(), contents, keys.binding(), offeredNs, arrivedNs);
        }
    }
}
