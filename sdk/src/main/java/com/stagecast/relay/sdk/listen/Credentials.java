package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** A listener's receipt and ticket. It has its server renew them, and shows each new ticket to its standby. */
final class Credentials {
    private static final long AGAIN_NS = 2500 * Timing.MS;

    /** Nothing answers these. A standby that misses them all, twice running, ends its session and is replaced. */
    private static final int SHOWINGS = 2;

    private final Env env;
    private final String ownToken;
    private byte[] receipt;
    private @Nullable Ticket ticket;
    private @Nullable String earlierToken;
    private boolean hasJoined;
    private long dueNs;
    private long dueWallMs; // the monotonic clock stops while the device sleeps
    private long quietUntilNs;
    private int showingsLeft;

    Credentials(Env env, String token, byte[] receipt) {
        this.env = env;
        ownToken = token;
        this.receipt = receipt.clone();
    }

    /** Takes over what an earlier listener had. */
    void restore(String savedToken, byte[] savedReceipt, @Nullable Ticket savedTicket) {
        earlierToken = savedToken;
        receipt = savedReceipt;
        ticket = savedTicket;
    }

    /** The one that the receipt stands in for. A restored ticket gives receipts for the earlier listener's token, not for ours. */
    String token() {
        return earlierToken == null ? ownToken : earlierToken;
    }

    /** Falls back on the listener's own token alone, and says whether there was anything to give up. */
    boolean dropRestored() {
        if (earlierToken == null) {
            return false;
        }
        earlierToken = null;
        if (!hasJoined) {
            receipt = new byte[0];
            ticket = null;
        }
        return true;
    }

    /** Whether a join of this very listener has been acknowledged. */
    boolean hasJoined() {
        return hasJoined;
    }

    boolean hasReceipt() {
        return receipt.length > 0;
    }

    byte[] receipt() {
        return receipt.clone();
    }

    /** The cell whose server signed the receipt, or empty if there is none. */
    String receiptCell() {
        try {
            return receipt.length == 0 ? "" : Receipt.read(new Reader(receipt)).cell();
        } catch (MalformedException appsFault) {
            return "";
        }
    }

    /** What a join shows. Until the first is acknowledged, that is the receipt which the app had saved. */
    byte[] receiptToShow() {
        return hasJoined ? receipt : Receipt.restored(receipt);
    }

    @Nullable
    Ticket ticket() {
        return ticket;
    }

    void onJoined(Reply.Joined joined) {
        hasJoined = true;
        keep(joined.receipt(), joined.ticket(), 0);
    }

    /** Only for an answer of the listener's present server. */
    void onRenewed(Reply.Renewed renewed) {
        keep(renewed.receipt(), renewed.ticket(), SHOWINGS);
    }

    /** A standby has found the newest ticket that it saw lapsed. */
    void renewSoon() {
        dueNs = 0;
    }

    /** A server has refused the ticket. If the listener still has a seat, that gives it another. */
    void dropTicket() {
        ticket = null;
        renewSoon();
    }

    /** Sends what is due. It needs no timer of its own: being called with each ping is often enough. */
    void tend(@Nullable Line server, @Nullable Line standby, long nowNs) {
        if (server == null || nowNs < quietUntilNs) {
            return;
        }
        if (nowNs >= dueNs || env.wallMs() >= dueWallMs) {
            server.send(new Request.Renew());
            quietUntilNs = nowNs + AGAIN_NS;
        } else if (showingsLeft > 0 && ticket != null && standby != null && standby.keys() != null) {
            showingsLeft--;
            standby.send(new Request.Show(ticket.sealed()));
            quietUntilNs = nowNs + AGAIN_NS;
        }
    }

    private void keep(byte[] newReceipt, Ticket newTicket, int showings) {
        long intervalMs = Renewal.intervalMs(newReceipt);
        receipt = newReceipt;
        ticket = newTicket;
        showingsLeft = showings;
        dueNs = env.nowNs() + intervalMs * Timing.MS;
        dueWallMs = env.wallMs() + intervalMs;
        quietUntilNs = 0;
    }
}
