package com.stagecast.relay.media.voice.credential;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.directory.Seat;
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
import org.jspecify.annotations.Nullable;

/** Issues and checks the receipts and tickets by which a listener resumes, with no control node. */
public final class Credentials {

    public final Receipts receipts;
    public final Replacements replacements;

    private final Env env;
    private final NodeContext context;
    private final CellClock clock;
    private byte[] cellKey;
    private byte keyTurn;

    /** What a ticket holds, and when it was issued, on this server's monotonic clock. */
    public record Shown(Pass pass, long renewedNs) {}

    public Credentials(NodeContext context, Mesh mesh) {
        env = context.env();
        this.context = context;
        cellKey = context.cellKey();
        clock = new CellClock(env, mesh);
        receipts = new Receipts(context, mesh, clock);
        replacements = new Replacements(env, mesh);
    }

    public void step(long nowNs) {
        clock.step(nowNs);
        replacements.step(nowNs);
        if (!Arrays.equals(cellKey, context.cellKey())) {
            cellKey = context.cellKey();
            keyTurn++;
        }
    }

    /** Changes with the key that seals tickets. The old one may be retired long before a ticket is due for renewal. */
    public byte keyTurn() {
        return keyTurn;
    }

    public Reply.Joined acknowledge(Pass pass, Receipt receipt) {
        return new Reply.Joined(pass.generation(), receipt.toBytes(), ticket(pass));
    }

    /** Reads the sealed part of a ticket. Null if it is none of this cell's. */
    public @Nullable Shown openSealed(byte[] sealedTicket) {
        byte[] contents = Ticket.contents(context.keys().cellKeys(), sealedTicket);
        return contents == null ? null : read(contents);
    }

    /** Reads a whole ticket, which only its holder can show. Null if it is none of this cell's. */
    public @Nullable Shown open(byte[] ticket) {
        try {
            byte[] contents =
                    Ticket.read(new Reader(ticket)).openWith(context.keys().cellKeys());
            return contents == null ? null : read(contents);
        } catch (MalformedException e) {
            return null;
        }
    }

    public Shown read(byte[] ticketContents) {
        Reader in = new Reader(ticketContents);
        long ageMs = Math.clamp(clock.nowMs() - in.u64(), 0, 2 * Renewal.LIFE_MS);
        return new Shown(Pass.read(in.raw(in.remaining())), env.nowNs() - ageMs * Timing.MS);
    }

    /**
     * The generation under which a device goes on from its receipt, or 0 if it counts as a new device. It does with another token,
     * with a restored or lapsed receipt, and when its user chooses to listen here again after it was replaced.
     */
    public long generationAfter(Receipt receipt, Pass joining) {
        Seat seat = joining.assignment().seat();
        if (receipt.isRestored()
                || receipt.stamp().token() != joining.token()
                || receipt.stamp().hasLapsed(clock.nowMs())
                || replacements.isOutgrown(seat.at(receipt.generation()))
                || (receipt.bearer() == Receipt.Bearer.UNSAID
                        && replacements.contains(seat.at(receipt.generation())))) {
            return 0;
        }
        long next = receipt.generation() + 1;
        while (replacements.contains(seat.at(next))) {
            next++; // An earlier try got it, and its tickets are void.
        }
        return next;
    }

    /** Why this ticket opens nothing any more, or null if it does. */
    public @Nullable Reason objection(Shown shown) {
        if (replacements.contains(shown.pass().assignment())) {
            return Reason.REPLACED;
        }
        return hasLapsed(shown.renewedNs(), env.nowNs())
                        || replacements.isGivenAway(shown.pass().assignment())
                ? Reason.TOKEN_EXPIRED
                : null;
    }

    public static boolean hasLapsed(long renewedNs, long nowNs) {
        return Renewal.hasLapsed(renewedNs / Timing.MS, nowNs / Timing.MS);
    }

    public Ticket ticket(Pass pass) {
        byte[] contents = new Writer().u64(clock.nowMs()).raw(pass.toBytes()).toBytes();
        return Ticket.issue(context.cellKey(), env.random(), contents);
    }
}
