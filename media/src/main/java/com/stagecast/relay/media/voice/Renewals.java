package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a seated listener's receipt and ticket good, with no control node, and holds a standby's session to its ticket.
 * Only a seat is renewed, so whatever has none ends with the last ticket that it was given.
 */
final class Renewals {
    /** Bounds the signatures that one listener can ask for, and lets it ask again for an answer that was lost. */
    private static final long AGAIN_AFTER_NS = 2 * Timing.SECOND;

    final Receipts receipts;
    final Replacements replacements;

    private final Env env;
    private final NodeContext context;
    private final CellClock clock;
    private byte[] cellKey;
    private byte keyTurn;

    /** What a ticket holds, and when it was issued, on this server's monotonic clock. */
    record Shown(Pass pass, long renewedNs) {}

    Renewals(NodeContext context, Mesh mesh, Audiences audiences) {
        env = context.env();
        this.context = context;
        cellKey = context.cellKey();
        clock = new CellClock(env, mesh);
        receipts = new Receipts(context, mesh.feed(), clock);
        replacements = new Replacements(env, mesh, audiences);
    }

    void step(long nowNs) {
        clock.step(nowNs);
        replacements.step(nowNs);
        if (!Arrays.equals(cellKey, context.cellKey())) {
            cellKey = context.cellKey();
            keyTurn++;
        }
    }

    /** Changes with the key that seals tickets. The old one may be retired long before a ticket is due for renewal. */
    byte keyTurn() {
        return keyTurn;
    }

    Reply.Joined acknowledge(Pass pass, Receipt receipt) {
        return new Reply.Joined(pass.generation(), receipt.toBytes(), ticket(pass));
    }

    /** Answers a seated listener's {@code Renew}, unless it asks too often or the server is too busy. */
    void renew(Seat seat, Consumer<Reply> answer) {
        if (seat.state() == Seat.State.SEATED && env.nowNs() - seat.renewedNs >= AGAIN_AFTER_NS) {
            seat.renewedNs = env.nowNs();
            renewReceipt(seat, receipt -> answer.accept(new Reply.Renewed(receipt, ticket(seat.pass()))));
        }
    }

    void renewReceipt(Seat seat, Consumer<byte[]> done) {
        if (seat.state() == Seat.State.SEATED) {
            receipts.sign(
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
    void onShown(Seat seat, byte[] sealedTicket) {
        byte[] contents = Ticket.contents(context.keys().cellKeys(), sealedTicket);
        prolong(seat, contents == null ? null : read(contents));
    }

    /** Reads a whole ticket, which only its holder can show. Null if it is none of this cell's. */
    @Nullable
    Shown open(byte[] ticket) {
        try {
            byte[] contents =
                    Ticket.read(new Reader(ticket)).openWith(context.keys().cellKeys());
            return contents == null ? null : read(contents);
        } catch (MalformedException e) {
            return null;
        }
    }

    void prolong(Seat seat, @Nullable Shown shown) {
        if (shown != null && shown.pass().isLike(seat.pass())) {
            seat.renewedNs = Math.max(seat.renewedNs, shown.renewedNs());
        } else {
            env.counters().dropped("bad_ticket").increment();
        }
    }

    Shown read(byte[] ticketContents) {
        Reader in = new Reader(ticketContents);
        long ageMs = Math.clamp(clock.nowMs() - in.u64(), 0, 2 * Renewal.LIFE_MS);
        return new Shown(Pass.read(in.raw(in.remaining())), env.nowNs() - ageMs * Timing.MS);
    }

    /** Why this ticket opens nothing any more, or null if it does. */
    @Nullable
    Reason objection(Shown shown) {
        if (replacements.contains(shown.pass())) {
            return Reason.REPLACED;
        }
        return hasLapsed(shown.renewedNs(), env.nowNs()) ? Reason.TOKEN_EXPIRED : null;
    }

    static boolean hasLapsed(long renewedNs, long nowNs) {
        return Renewal.hasLapsed(renewedNs / Timing.MS, nowNs / Timing.MS);
    }

    Ticket ticket(Pass pass) {
        byte[] contents = new Writer().u64(clock.nowMs()).raw(pass.toBytes()).toBytes();
        return Ticket.issue(context.cellKey(), env.random(), contents);
    }
}
