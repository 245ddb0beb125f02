package com.stagecast.relay.media.voice.credential;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks and signs receipts, off the voice server's thread. Calls and callbacks are on it. */
public final class Receipts {
    /** Renewals come at about 90 a second. One that finds no room is asked for again, minutes before it matters. */
    private static final int MAX_SIGNING = 64;

    private final Env env;
    private final NodeContext context;
    private final CatalogFeed feed;
    private final Catalog catalog;
    private final CellClock clock;
    private int signing;

    /**
     * A token, checked together with the receipt beside it.
     *
     * @param token its {@link Receipt#digest}
     * @param receipt as it was shown, and not necessarily genuine
     * @param mayTakeReserved whether it is genuine, and gets one of the seats that its capped room has reserved for a move
     */
    public record Checked(
            Bearer bearer, long token, @Nullable Receipt receipt, boolean mayTakeReserved) {}

    Receipts(NodeContext context, Mesh mesh, CellClock clock) {
        catalog = mesh.catalog();
        env = context.env();
        this.context = context;
        feed = mesh.feed();
        this.clock = clock;
    }

    /**
     * Calls back when the catalog is {@link CatalogFeed#whenCurrent fit to judge} the bearer. The receipt may be empty.
     * The caller bounds how many checks it has in flight.
     */
    public void check(String token, byte[] receipt, Consumer<Checked> done) {
        long wallMs = env.wallMs();
        long cellMs = clock.nowMs();
        Checked failed = new Checked(Bearer.NOBODY, 0, null, false);
        Receipt shown = parse(receipt);
        boolean mustVerify = shown != null && claimsReservedSeat(shown);
        env.offload(
                () -> check(token, shown, mustVerify, wallMs, cellMs),
                failed,
                checked -> feed.whenCurrent(
                        isCurrent -> done.accept(isCurrent ? checked : new Checked(Bearer.UNJUDGED, 0, null, false))));
    }

    /** Signs for somebody who is here now. A server with too many to sign does not call back. */
    public void sign(long room, String participant, long generation, long token, Consumer<byte[]> done) {
        if (signing >= MAX_SIGNING) {
            env.counters().dropped("renewal_while_busy").increment();
            return;
        }
        signing++;
        Room known = catalog.room(room);
        Receipt.Stamp stamp = known != null
                        && generation != 0
                        && known.quotas().isLeaving(context.self().cell())
                ? stamp(token).markedFor(known.quotas().move())
                : stamp(token);
        env.offload(
                () -> Optional.of(Receipt.sign(context.identity(), room, participant, generation, stamp)),
                Optional.<Receipt>empty(),
                signed -> {
                    signing--;
                    signed.ifPresent(receipt -> {
                        env.counters().get("renewals_total").increment();
                        done.accept(receipt.toBytes());
                    });
                });
    }

    /** Whether a receipt, if it is genuine, gets one of the seats that a capped room has reserved for a move. */
    private boolean claimsReservedSeat(Receipt receipt) {
        Room room = catalog.room(receipt.room());
        Quotas quotas = room == null ? Quotas.NONE : room.quotas();
        boolean fits = switch (quotas.phase()) {
            case LEAVING, FENCING -> receipt.stamp().move() == Receipt.Stamp.markOf(quotas.move());
            case RETURNING -> receipt.stamp().move() != 0 || quotas.of(receipt.cell()) == null;
            case STEADY -> false;
        };
        return fits && !receipt.stamp().hasLapsed(clock.nowMs());
    }

    public Receipt.Stamp stamp(long token) {
        return Receipt.Stamp.at(clock.nowMs(), token);
    }

    private Checked check(String token, @Nullable Receipt receipt, boolean mustVerify, long wallMs, long cellMs) {
        long digest = Receipt.digest(token);
        Bearer bearer = bearer(token, digest, receipt, wallMs, cellMs);
        Claims claims = bearer.claims();
        boolean isGenuine = mustVerify
                && receipt != null
                && claims != null
                && receipt.isFor(context.identity().trust(), claims.participant());
        return new Checked(bearer, digest, receipt, isGenuine);
    }

    /**
     * A cell's own word is enough for it. Another cell's excuses a token's age or its key's retirement, but never a
     * forgery, so that one which is broken into can take no seat here.
     */
    private Bearer bearer(String token, long digest, @Nullable Receipt receipt, long wallMs, long cellMs) {
        Tokens tokens = context.tokens();
        if (receipt == null || receipt.stamp().token() != digest) {
            return Bearer.of(tokens, token, wallMs, 0, _ -> false);
        }
        if (!receipt.cell().equals(context.self().cell())) {
            Bearer alone = Bearer.of(tokens, token, wallMs, receipt.room(), _ -> false);
            if (alone.claims() == null ? !tokens.wasSignedByRetiredKey(token, wallMs) : !alone.expired()) {
                return alone;
            }
        }
        return Bearer.of(
                tokens,
                token,
                wallMs,
                receipt.room(),
                claims -> !receipt.stamp().hasLapsed(cellMs)
                        && receipt.isFor(context.identity().trust(), claims.participant()));
    }

    /** One that cannot be read is as good as none, and costs a client with a good token nothing. */
    private static @Nullable Receipt parse(byte[] receipt) {
        try {
            return receipt.length == 0 ? null : Receipt.read(new Reader(receipt));
        } catch (MalformedException e) {
            return null;
        }
    }
}
