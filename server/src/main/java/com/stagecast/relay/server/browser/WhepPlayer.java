package com.stagecast.relay.server.browser;

import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.dtls.DtlsSession;
import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.ice.Stun;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.OpusFrames;
import com.stagecast.relay.edge.rtp.Reception;
import com.stagecast.relay.edge.rtp.Red;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.rtp.Srtp;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A WebRTC player that behaves on the wire as Chromium does, at a small part of the cost. It checks every candidate
 * until one answers, then only that one, and it opens and authenticates every packet from any of them. It
 * reports what it receives.
 */
public final class WhepPlayer implements Machine, DtlsSession.Events {
    /** Added to an offer, it asks for redundant audio, as Chromium's does. */
    public static final String TAKES_RED = "a=rtpmap:63 red/48000/2\na=fmtp:63 111/111\n";

    /** Added to an offer, it asks for padding in silences, as the browser client's does. */
    public static final String TAKES_BEACONS = "a=stagecast-beacons:padding\n";

    private static final int RED_TYPE = 63;
    private static final Pattern CANDIDATE = Pattern.compile("a=candidate:\\S+ 1 udp \\d+ (\\S+) (\\d+)");
    private static final String PASSWORD = "thepasswordofatestplayer";
    private static final long CONNECT_CHECK_NS = 50 * Timing.MS;
    private static final long CONSENT_CHECK_NS = 2500 * Timing.MS;
    private static final long REPLAY_WINDOW = 1024;

    private final Env env;
    private final DtlsIdentity identity;
    private final Packets packets;
    private final Description answer;
    private final IceCredentials ice;
    private final List<Address> candidates;
    private final DtlsSession dtls;
    private final BitSet taken = new BitSet();
    private final Reception reception = new Reception();
    private @Nullable Address selected;
    private @Nullable Srtp srtp;
    private @Nullable Reports reports;
    private long checkAtNs;
    private long highest = -1;
    private long packetNs;
    private boolean answered;

    /** Gets each authentic packet that is more than padding. {@code accepted} is false for one that a browser's replay window shuts out. */
    public interface Packets {
        void onPacket(Address from, long index, RtpHeader header, byte[] payload, boolean accepted);
    }

    /** Starts from the answer to {@link #offer} with the same id. */
    public WhepPlayer(Env env, DtlsIdentity identity, long id, String answerText, Packets packets) throws SdpException {
        this.env = env;
        this.identity = identity;
        this.packets = packets;
        answer = new Description(answerText);
        ice = new IceCredentials(id, PASSWORD, answer.iceFragment(), answer.icePassword());
        candidates = CANDIDATE
                .matcher(answerText)
                .results()
                .map(found -> Address.of(
                        new InetSocketAddress(InetAddress.ofLiteral(found.group(1)), Integer.parseInt(found.group(2)))))
                .toList();
        dtls = new DtlsSession(env, this);
    }

    /** Passes on each Opus frame of a packet as if it had come alone, with its own timestamp. */
    public static Packets inFrames(Packets frames) {
        return (from, index, header, payload, accepted) -> {
            for (Red.Block block : blocksOf(header, payload)) {
                int timestamp = header.timestamp() - block.ticksAgo();
                for (byte[] frame : OpusFrames.read(block.payload()).toPackets()) {
                    boolean marked = header.marker() && timestamp == header.timestamp();
                    var own = new RtpHeader(
                            false, marked, header.payloadType(), header.sequence(), timestamp, header.ssrc());
                    frames.onPacket(from, index, own, frame, accepted);
                    timestamp += (int) Opus.ticksOf(Opus.durationUs(frame));
                }
            }
        };
    }

    /** The packet's own audio comes last. */
    public static List<Red.Block> blocksOf(RtpHeader header, byte[] payload) {
        return header.payloadType() == RED_TYPE ? Red.read(payload) : List.of(new Red.Block(0, payload));
    }

    public static String offer(DtlsIdentity identity, long id) {
        return """
                v=0
                o=- 1 1 IN IP4 0.0.0.0
                s=-
                t=0 0
                a=group:BUNDLE 0
                m=audio 9 UDP/TLS/RTP/SAVPF 111
                c=IN IP4 0.0.0.0
                a=mid:0
                a=recvonly
                a=rtcp-mux
                a=ice-ufrag:%016x
                a=ice-pwd:%s
                a=fingerprint:sha-256 %s
                a=setup:actpass
                a=rtpmap:111 opus/48000/2
                """.formatted(id, PASSWORD, HexFormat.ofDelimiter(":").formatHex(identity.fingerprint()));
    }

    public List<Address> candidates() {
        return candidates;
    }

    /** When it last took an RTP packet, be it only padding, or 0. */
    public long packetNs() {
        return packetNs;
    }

    public boolean isSecured() {
        return srtp != null;
    }

    /** Ends it as a page does that closes its connection. Only with a goodbye is the server told. */
    public void close(boolean goodbye) {
        dtls.close(goodbye);
        onClosed();
    }

    /** A connectivity check, as this player would send it. */
    public Writer check() {
        byte[] transaction = new byte[12];
        env.random().nextBytes(transaction);
        return Stun.request(transaction, ice, true);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        int first = datagram.array()[0] & 0xff;
        if (first < 4) {
            onStun(from, Stun.read(datagram));
        } else if (first < 64) {
            dtls.onDatagram(datagram.raw(datagram.remaining()));
        } else if (reports != null && RtpHeader.isRtcp(datagram)) {
            for (Rtcp report : reports.open(datagram)) {
                env.counters().get("rtcp_reports_total:received").increment();
                reception.onReport(report, env.nowNs());
            }
        } else if (srtp != null) {
            onRtp(from, srtp, datagram);
        }
    }

    @Override
    public long onTick() {
        if (env.nowNs() >= checkAtNs) {
            for (Address candidate : selected != null && answered ? List.of(selected) : candidates) {
                send(candidate, check());
            }
            answered = false;
            checkAtNs = env.nowNs() + (selected == null ? CONNECT_CHECK_NS : CONSENT_CHECK_NS);
        }
        if (reports != null && selected != null && reports.isDue()) {
            send(selected, reports.seal(reception.report(1, env.nowNs()), false));
        }
        return Math.min(checkAtNs, dtls.onTick());
    }

    @Override
    public void send(byte[] datagram) {
        env.send(candidates.getFirst(), datagram, datagram.length);
    }

    @Override
    public void onKeys(SrtpKeys keys) {
        srtp = new Srtp(keys.receiving());
        reports = new Reports(
                env, keys.sending(), keys.receiving(), Reports.Share.first(env.nowNs()), ice.localFragment());
    }

    @Override
    public void onClosed() {
        srtp = null;
        reports = null;
        checkAtNs = Long.MAX_VALUE;
    }

    private void onStun(Address from, Stun message) {
        if (message.isRequest()) {
            send(from, message.response(from, PASSWORD));
        } else if (!answered && message.isSignedWith(ice.remotePassword())) {
            answered = true;
            selected = from;
            dtls.start(identity, answer.fingerprint(), true);
        }
    }

    private void onRtp(Address from, Srtp keys, Reader packet) {
        RtpHeader header = RtpHeader.read(packet);
        long index = highest < 0 ? header.sequence() : header.indexNear(highest);
        byte[] payload = keys.open(packet.array(), packet.position(), packet.limit(), index);
        if (payload == null) {
            env.counters().dropped("forged_or_replayed").increment();
        } else {
            boolean accepted = index > highest - REPLAY_WINDOW && !(index <= highest && taken.get(slot(index)));
            if (accepted) {
                for (long passed = Math.max(highest + 1, index - REPLAY_WINDOW); passed < index; passed++) {
                    taken.clear(slot(passed));
                }
                taken.set(slot(index));
                packetNs = env.nowNs();
                reception.onPacket(header, index, env.nowNs());
            }
            byte[] audio = header.withoutPadding(payload);
            if (audio.length > 0 || !header.padded()) {
                packets.onPacket(from, index, header, audio, accepted);
            }
            highest = Math.max(highest, index);
        }
    }

    private static int slot(long index) {
        return (int) Math.floorMod(index, REPLAY_WINDOW);
    }

    private void send(Address to, Writer message) {
        env.send(to, message.array(), message.length());
    }
}
