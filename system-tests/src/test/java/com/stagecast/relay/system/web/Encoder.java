package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.dtls.DtlsSession;
import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.ice.Stun;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.rtp.Srtp;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.sim.SimProcess;
import java.util.List;

/** A WHIP client that does the least it can: one check, and the handshake. It answers the server's checks only if told to. */
final class Encoder implements Machine, Client, DtlsSession.Events {
    private static final DtlsIdentity IDENTITY = new DtlsIdentity();

    final SimProcess process;
    Session session;
    Reason ended;
    boolean deaf;
    boolean answersChecks;
    long sentBytes;
    long receivedBytes;

    private final Address server;
    private final IceCredentials ice;
    private final DtlsSession dtls;
    private final boolean passive;
    private String answer;
    private SrtpKeys keys;
    private Reports reports;

    Encoder(Show show, String participant) throws SdpException {
        this(show, participant, "actpass");
    }

    /** A "passive" one insists on being the DTLS server, as ffmpeg does by default. */
    Encoder(Show show, String participant, String setup) throws SdpException {
        passive = setup.equals("passive");
        // The longest user fragment, which the server's checks must repeat.
        String offer = WhepPlayer.offer(IDENTITY, 1)
                .replace("recvonly", "sendonly")
                .replace("actpass", setup)
                .replaceAll("(?<=ice-ufrag:).*", "u".repeat(256));
        String token = show.cluster.token(participant, Show.ROOM, Claims.Access.SPEAKER);
        show.edges.on(show.owner).publish(token, new Description(offer), Declaration.NONE, this);
        assertThat(show.cluster.world().runUntil(() -> answer != null, Timing.SECOND))
                .isTrue();
        Description answered = new Description(answer);
        ice = new IceCredentials(
                1, new Description(offer).icePassword(), answered.iceFragment(), answered.icePassword());
        server = Show.portOf(show.owner);
        process = show.cluster.client();
        dtls = new DtlsSession(process, this);
        process.run(this);
    }

    void check() {
        send(Stun.request(new byte[12], ice, true).toBytes());
    }

    void shakeHands() throws SdpException {
        dtls.start(IDENTITY, new Description(answer).fingerprint(), !passive);
    }

    boolean isSecured() {
        return keys != null;
    }

    byte[] packet(int sequence) {
        Writer packet = new Writer();
        new RtpHeader(false, false, 111, sequence, 960 * sequence, 7).write(packet);
        new Srtp(keys.sending()).seal(packet, new byte[] {(byte) 0xf8, 0, 0, 0, 0, 0, 0, (byte) sequence}, sequence);
        return packet.toBytes();
    }

    /** A sender's report, as of now. */
    byte[] report(int sequence) {
        Rtcp report = new Rtcp(7, new Rtcp.Sent(Rtcp.ntpOf(process.wallMs()), 960 * sequence, sequence, 0), List.of());
        return reports.seal(report, false).toBytes();
    }

    @Override
    public void send(byte[] datagram) {
        sentBytes += datagram.length;
        process.send(server, datagram, datagram.length);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        receivedBytes += datagram.remaining();
        if (answersChecks && datagram.array()[0] == 0) {
            send(Stun.read(datagram).response(from, ice.localPassword()).toBytes());
        } else if (!deaf && datagram.array()[0] >= 20) {
            dtls.onDatagram(datagram.raw(datagram.remaining()));
        }
    }

    @Override
    public long onTick() {
        return dtls.onTick();
    }

    @Override
    public void onKeys(SrtpKeys negotiated) {
        keys = negotiated;
        reports =
                new Reports(process, keys.sending(), keys.receiving(), Reports.Share.first(process.nowNs()), "encoder");
    }

    @Override
    public void onClosed() {
        keys = null;
    }

    @Override
    public void onOpened(Session opened, String text) {
        session = opened;
        answer = text;
    }

    @Override
    public void onEnded(Reason reason, int retryMs) {
        ended = reason;
    }
}
