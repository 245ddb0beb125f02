package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Timing;

/** One speaker's session at a broker. */
final class Connection {
    /** Allows frames of 2.5 ms, each sent again once, and the pings beside them. */
    private static final long MESSAGE_COST_NS = Timing.SECOND / 1000;

    final Session session;
    final Claims claims;
    final SpeakMessage.Hello hello;
    final byte[] pass;
    final Microphone microphone;
    final PeerClock clock = new PeerClock();
    long heardNs;
    boolean idle;
    private final Allowance allowance = new Allowance(MESSAGE_COST_NS, Timing.SECOND);

    Connection(Session session, Claims claims, SpeakMessage.Hello hello, byte[] pass, Microphone microphone) {
        this.session = session;
        this.claims = claims;
        this.hello = hello;
        idle = hello.yields();
        this.pass = pass;
        this.microphone = microphone;
    }

    /** Charges one message or admitted frame, and says whether the speaker is within 1,000 of them a second. */
    boolean spend(long nowNs) {
        return allowance.trySpend(nowNs);
    }
}
