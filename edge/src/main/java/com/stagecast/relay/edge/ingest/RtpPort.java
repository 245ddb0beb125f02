package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Plain RTP from a trusted network. Nothing in a packet proves who sent it, so a speaker first registers its SSRC with
 * a token, and packets count only if they come from an allowed address.
 */
public final class RtpPort implements Machine {
    /** How far above a node's first port this one is. */
    public static final int OFFSET = 6;

    private static final long FORGET_AFTER_NS = 3600 * Timing.SECOND;
    private static final long SWEEP_INTERVAL_NS = 60 * Timing.SECOND;

    private final Env env;
    private final Ingest ingest;
    private final Predicate<Address> trusted;
    private final Map<Integer, Input> bySsrc = new LinkedHashMap<>();
    private long sweepAtNs;

    private static final class Input {
        final Source source;
        final OpusFilter filter;
        long heardNs;

        Input(Source source, Env env) {
            this.source = source;
            filter = new OpusFilter(source::send, source::skip, env.counters().dropped("ingest_not_audio"));
            heardNs = env.nowNs();
        }
    }

    public RtpPort(Env env, Ingest ingest, Predicate<Address> trusted) {
        this.env = env;
        this.ingest = ingest;
        this.trusted = trusted;
    }

    /** Takes packets with this SSRC as the token's speaker. An SSRC that is somebody else's gives {@code REPLACED}. */
    public void register(int ssrc, String token, Client client) {
        ingest.open(token, (1L << 32) | Integer.toUnsignedLong(ssrc), client, source -> {
            Input former = bySsrc.get(ssrc);
            if (former != null && !former.source.isSameSpeaker(source)) {
                source.end(Reason.REPLACED, 0);
                return;
            }
            Input input = new Input(source, env);
            bySsrc.put(ssrc, input);
            source.whenEnded(() -> bySsrc.remove(ssrc, input));
            if (former != null) {
                former.source.close();
            }
            client.onOpened(source, "");
        });
    }

    @Override
    public void onDatagram(Address from, Reader packet) {
        if (!trusted.test(from)) {
            env.counters().dropped("rtp_untrusted_address").increment();
            return;
        }
        try {
            RtpHeader header = RtpHeader.read(packet);
            Input input = bySsrc.get(header.ssrc());
            if (input != null && !header.isRtcp()) {
                input.heardNs = env.nowNs();
                byte[] payload = header.withoutPadding(packet.raw(packet.remaining()));
                input.filter.offer(new RtpPacket(header, payload, input.heardNs));
            } else if (!header.isRtcp()) {
                env.counters().dropped("rtp_unregistered_ssrc").increment();
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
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
        return sweepAtNs;
    }
}
