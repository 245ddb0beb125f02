package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.Aired;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plain RTP from a trusted network. Nothing in a packet proves who sent it, so a speaker first registers its SSRC with
 * a token, and packets count only if they come from an allowed address.
 */
public final class RtpPort implements Machine {
    /** How far above a node's first port this one is. */
    public static final int OFFSET = 6;

    static final long FORGET_AFTER_NS = 3600 * Timing.SECOND;
    private static final long SWEEP_INTERVAL_NS = 60 * Timing.SECOND;
    private static final long LOOK_EVERY_NS = 10 * Timing.MS;
    private static final long LONGEST_WATCH_NS = Timing.SECOND;
    private static final long TWINS = 1;

    private final Env env;
    private final long run;
    private final Ingest ingest;
    private final Timers timers;
    private final Predicate<Address> trusted;
    private final Map<Integer, Input> bySsrc = new LinkedHashMap<>();
    private long sweepAtNs;

    /** A registration. A repeat gives it a new source, with the new token, and it stays the same session. */
    private static final class Input implements Session, Senders.Air {
        final Senders senders;
        Source source;
        Caller caller;
        long heardNs;

        Input(Source first, Caller caller, Env env) {
            source = first;
            this.caller = caller;
            OpusFilter filter =
                    new OpusFilter(this::send, this::skip, env.counters().dropped("ingest_not_audio"));
            senders = new Senders(filter::offer, this);
        }

        void replaceSource(Source next, Caller itsCaller) {
            Source former = source;
            caller.answer(this);
            caller.superseded = true;
            caller = itsCaller;
            source = next;
            next.succeed(former);
        }

        private void send(RtpPacket packet) {
            source.send(packet);
        }

        private void skip(RtpPacket packet) {
            source.skip(packet);
        }

        @Override
        public boolean turnsTo(RtpPacket packet) {
            return source.turnsTo(packet);
        }

        @Override
        public void onNewEncoder() {
            source.onNewEncoder();
        }

        @Override
        public boolean isKnownSince(long timeNs) {
            return source.hasWordSince(timeNs);
        }

        @Override
        public Status status() {
            return source.status();
        }

        @Override
        public void renew(Renewed done) {
            source.renew(done);
        }

        @Override
        public void close() {
            source.close();
        }
    }

    /** Whoever made one request to register. A later request hears the rest in its place. */
    private static final class Caller implements Client {
        private final Client client;
        private boolean answered;
        boolean superseded;

        Caller(Client client) {
            this.client = client;
        }

        void answer(Input input) {
            if (!answered) {
                onOpened(input, "");
            }
        }

        @Override
        public void onOpened(Session session, String answer) {
            answered = true;
            client.onOpened(session, answer);
        }

        @Override
        public void onChanged() {
            client.onChanged();
        }

        @Override
        public void onEnded(@Nullable Reason reason, int retryMs) {
            answered = true;
            if (!superseded) {
                client.onEnded(reason, retryMs);
            }
        }
    }

    public RtpPort(Env env, Ingest ingest, Predicate<Address> trusted) {
        this.env = env;
        this.ingest = ingest;
        this.trusted = trusted;
        timers = new Timers(env);
        run = env.random().nextLong(TWINS + 1, 1L << 32);
    }

    /**
     * Takes packets with this SSRC as the token's speaker. An SSRC that is somebody else's gives {@code REPLACED}.
     *
     * @param twin whether the same packets go to the other nodes at which the SSRC is registered as a twin
     */
    public void register(int ssrc, boolean twin, String token, Client client) {
        Caller caller = new Caller(client);
        ingest.open(token, sourceOf(ssrc, twin), Declaration.NONE, caller, source -> {
            Input former = bySsrc.get(ssrc);
            if (former != null && !former.source.isSameSpeaker(source)) {
                source.end(Reason.REPLACED, 0);
            } else {
                Input input = take(ssrc, source, caller);
                answerOnceWatched(caller, input, source.aired(), env.nowNs() + LONGEST_WATCH_NS);
            }
        });
    }

    /**
     * The same for a registration of the node's former run. Any request is newer than that, so it gets {@code UNAVAILABLE}
     * if one has taken the SSRC or withdrawn it by the time that the brokers answer.
     */
    void restore(int ssrc, boolean twin, String token, BooleanSupplier withdrawn, Client client) {
        Caller caller = new Caller(client);
        ingest.open(token, sourceOf(ssrc, twin), Declaration.NONE, caller, source -> {
            if (withdrawn.getAsBoolean() || bySsrc.containsKey(ssrc)) {
                source.end(Reason.UNAVAILABLE, 0);
            } else {
                caller.answer(take(ssrc, source, caller));
            }
        });
    }

    static boolean isOfTwins(long source) {
        return source >>> 32 == TWINS;
    }

    /** Twins have one source at every node. Any other registration's is this run's own, and its repeats share it. */
    private long sourceOf(int ssrc, boolean twin) {
        return ((twin ? TWINS : run) << 32) | Integer.toUnsignedLong(ssrc);
    }

    private Input take(int ssrc, Source source, Caller caller) {
        Input former = bySsrc.get(ssrc);
        Input input = former != null ? former : new Input(source, caller, env);
        if (former != null) {
            // Until the brokers hear that the new source has audio, the old one must keep a backup out.
            timers.after(RtpStream.STOPPED_NS, former.source::close);
            former.replaceSource(source, caller);
        }
        input.heardNs = env.nowNs();
        bySsrc.put(ssrc, input);
        source.whenEnded(() -> {
            if (input.source.equals(source)) {
                bySsrc.remove(ssrc, input);
            }
        });
        return input;
    }

    /**
     * Whether an encoder with this SSRC is still on air takes a moment to see. The answer waits for that, so that one
     * which starts upon it need not.
     */
    private void answerOnceWatched(Caller caller, Input input, @Nullable Aired first, long untilNs) {
        Aired aired = input.source.aired();
        if (first == null
                || aired == null
                || aired.count() != first.count()
                || aired.stillNs() >= RtpStream.STOPPED_NS
                || env.nowNs() >= untilNs) {
            caller.answer(input);
        } else {
            timers.after(LOOK_EVERY_NS, () -> answerOnceWatched(caller, input, first, untilNs));
        }
    }

    @Override
    public void onDatagram(Address from, Reader packet) {
        if (!trusted.test(from)) {
            env.counters().dropped("rtp_untrusted_address").increment();
            return;
        }
        try {
            if (RtpHeader.isRtcp(packet)) {
                Rtcp.read(packet.raw(packet.remaining())).forEach(this::onReport);
                return;
            }
            RtpHeader header = RtpHeader.read(packet);
            Input input = bySsrc.get(header.ssrc());
            if (input != null) {
                input.heardNs = env.nowNs();
                byte[] payload = header.withoutPadding(packet.raw(packet.remaining()));
                input.senders.offer(from, new RtpPacket(header, payload, input.heardNs - env.waitedNs()));
            } else {
                env.counters().dropped("rtp_unregistered_ssrc").increment();
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        }
    }

    private void onReport(Rtcp report) {
        Input input = bySsrc.get(report.ssrc());
        Rtcp.Sent sent = report.sent();
        if (input != null && sent != null) {
            input.source.stream().onReport(sent, env.nowNs() - env.waitedNs());
        }
    }

    @Override
    public long onTick() {
        long now = env.nowNs();
        if (now >= sweepAtNs) {
            sweepAtNs = now + SWEEP_INTERVAL_NS;
            List.copyOf(bySsrc.values()).stream()
                    .filter(input -> now - input.heardNs > FORGET_AFTER_NS)
                    .forEach(input -> input.source.close());
        }
        return Math.min(sweepAtNs, timers.onTick(now));
    }
}
