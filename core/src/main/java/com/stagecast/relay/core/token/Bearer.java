package com.stagecast.relay.core.token;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a client's token comes to, together with any receipt or pass that was issued for that very token. Every way
 * into a room asks this, so that the rule of docs/tokens.md is the same for all.
 *
 * @param claims null if nothing speaks for the token
 * @param resumedRoom the id of the room that the receipt or the pass names, or 0
 * @param deniedKeys how many retired keys the node knew of when it checked the token
 */
public record Bearer(@Nullable Claims claims, boolean expired, long resumedRoom, int deniedKeys) {
    public static final Bearer NOBODY = new Bearer(null, false, 0, 0);

    /** Whoever comes while the catalog is behind. As one from a room newer than the catalog, it is told to try again. */
    public static final Bearer UNJUDGED = new Bearer(null, false, Long.MAX_VALUE, 0);

    /**
     * Costs one signature check for an honest client, and is safe on any thread.
     *
     * @param isVouchedFor whether the receipt or the pass is genuine for these claims, and has not lapsed
     */
    public static Bearer of(
            Tokens tokens, String token, long wallMs, long resumedRoom, Predicate<Claims> isVouchedFor) {
        int deniedKeys = tokens.deniedKeyCount();
        Claims stated = resumedRoom == 0 ? null : stated(token, wallMs);
        if (stated != null && isVouchedFor.test(stated)) {
            return new Bearer(stated, false, resumedRoom, deniedKeys);
        }
        try {
            Claims claims = tokens.verify(token, wallMs);
            return new Bearer(claims, claims.isExpired(wallMs), resumedRoom, deniedKeys);
        } catch (Tokens.BadTokenException e) {
            return new Bearer(null, false, resumedRoom, deniedKeys);
        }
    }

    /** Whether it may enter, in this role. */
    public Verdict judge(Catalog catalog, Claims.Access wanted) {
        if (resumedRoom != 0 && catalog.room(resumedRoom) == null) {
            return new Refused(catalog.hasEnded(resumedRoom) ? Reason.ROOM_ENDED : Reason.UNAVAILABLE);
        } else if (claims == null) {
            return new Refused(Reason.BAD_TOKEN);
        } else if (deniedKeys < catalog.retiredTokenKeyCount()) {
            return new Refused(Reason.UNAVAILABLE); // The token was checked before this catalog came.
        } else if (claims.access() != wanted && claims.access() != Claims.Access.SPEAKER) {
            return new Refused(Reason.WRONG_ROLE);
        } else if (expired) {
            return new Refused(Reason.TOKEN_EXPIRED);
        }
        Room room = catalog.room(claims.room());
        if (room == null) {
            return new Refused(catalog.whyNoRoom());
        } else if (resumedRoom != 0 && resumedRoom != room.id()) {
            return new Refused(Reason.BAD_TOKEN);
        }
        return catalog.isRemoved(room.id(), claims.participant(), claims.issuedAtMs())
                ? new Refused(Reason.REMOVED)
                : new Admitted(room.id(), claims);
    }

    public sealed interface Verdict {}

    public record Admitted(long room, Claims claims) implements Verdict {}

    public record Refused(Reason reason) implements Verdict {}

    private static @Nullable Claims stated(String token, long wallMs) {
        try {
            return JwksTokens.readUnverified(token, wallMs);
        } catch (Tokens.BadTokenException e) {
            return null;
        }
    }
}
