package com.stagecast.relay.core.token;

import com.nimbusds.jose.util.JSONObjectUtils;
import com.stagecast.relay.core.DenyList;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The token keys that are trusted now, and the last few that were. */
public final class TokenKeys implements Tokens {
    private final DenyList denyList;
    private final Tokens current;
    /** The keys that a stale set lists although the cluster has retired them. */
    private final Tokens denied;

    private final @Nullable Tokens retired;
    private final String history;
    private final List<Map<String, Object>> former;

    /**
     * Throws {@link IllegalArgumentException}, with the cause, for a key set that cannot be used.
     *
     * @param earlier the {@link #history()} of the keys that these replace. One that cannot be read counts as none
     */
    public TokenKeys(String jwks, String earlier) {
        this(jwks, earlier, new DenyList());
    }

    /** The same, less whichever keys the deny-list has at the time of each check. */
    public TokenKeys(String jwks, String earlier, DenyList denyList) {
        this.denyList = denyList;
        current = new JwksTokens(jwks, denyList::deniesTokenKey);
        denied = new JwksTokens(jwks, thumbprint -> !denyList.deniesTokenKey(thumbprint));
        List<Map<String, Object>> trusted = keysOf(jwks);
        former = keysOf(earlier).stream()
                .filter(key -> !trusted.contains(key) && isUsable(key))
                .limit(JwksTokens.MAX_KEYS)
                .toList();
        retired = former.isEmpty() ? null : new JwksTokens(setOf(former));
        history = setOf(Stream.concat(trusted.stream(), former.stream()).toList());
    }

    /** Whether a key set has a key that was trusted before, and is not now. */
    public boolean isAnyRetiredIn(String jwks) {
        return keysOf(jwks).stream().anyMatch(former::contains);
    }

    /** A key set of them all, the newest first. */
    public String history() {
        return history;
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        return current.verify(token, wallMs);
    }

    @Override
    public boolean wasSignedByRetiredKey(String token, long wallMs) {
        return (retired != null && retired.accepts(token, wallMs))
                || (deniedKeyCount() > 0 && denied.accepts(token, wallMs));
    }

    @Override
    public int deniedKeyCount() {
        return denyList.tokenKeyCount();
    }

    private static boolean isUsable(Map<String, Object> key) {
        try {
            var _ = new JwksTokens(setOf(List.of(key)));
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private static List<Map<String, Object>> keysOf(String jwks) {
        try {
            return JwksTokens.membersOfKeys(jwks);
        } catch (ParseException | RuntimeException e) {
            return List.of();
        }
    }

    private static String setOf(List<Map<String, Object>> keys) {
        return JSONObjectUtils.toJSONString(Map.of("keys", keys));
    }
}
