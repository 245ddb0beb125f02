package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a seated listener's receipt and ticket good, with no control node, and holds a standby's session to its ticket.
 * Only a seat is renewed, so whatever has none ends with the last ticket that it was given.
 */
public final class Renewals {
    /** Bounds the signatures that one listener can ask for, and lets it ask again for an answer that was lost. */
    private static final long AGAIN_AFTER_NS = 2 * Timing.SECOND;

    private final Env env;
    private final Credentials credentials;

    Renewals(Env env, Credentials credentials) {
        this.env = env;
        this.credentials = credentials;
    }

    /** Answers a seated listener's {@code Renew}, unless it asks too often or the server is too busy. */
    public void renew(Seat seat, Consumer<Reply> answer) {
        if (seat.state() == Seat.State.SEATED && env.nowNs() - seat.renewedNs >= AGAIN_AFTER_NS) {
            seat.renewedNs = env.nowNs();
            renewReceipt(seat, receipt -> answer.accept(new Reply.Renewed(receipt, credentials.ticket(seat.pass()))));
        }
    }

    public void renewReceipt(Seat seat, Consumer<byte[]> done) {
        if (seat.state() == Seat.State.SEATED) {
            credentials.receipts.sign(
                    seat.audience.room,
                    seat.participant,
                    seat.generation,
                    seat.pass().token(),
                    receipt -> {
                        if (seat.state() == Seat.State.SEATED) {
                            done.accept(receipt);
                        }
                    });
        }
    }

    /** Prolongs a standby's session, if the ticket is a newer one of the same assignment. */
    public void prolong(Seat seat, Credentials.@Nullable Shown shown) {
        if (shown != null && shown.pass().isLike(seat.pass())) {
            seat.renewedNs = Math.max(seat.renewedNs, shown.renewedNs());
        } else {
            env.counters().dropped("bad_ticket").increment();
        }
    }
}
