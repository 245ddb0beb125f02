package com.stagecast.relay.core.token;

import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which of a key's tokens are meant for this relay, where its owner also signs for other services (RFC 8725, 3.8 and
 * 3.9). It is read from the key's members {@code aud} and {@code iss}. A token that names an audience is for that one alone (RFC 7519, 4.1.3), so a key with no {@code aud} takes only tokens with none.
 */
record Purpose(@Nullable String audience, @Nullable String issuer) {
    static Purpose of(Map<String, Object> jwk) throws ParseException {
        return new Purpose(member(jwk, "aud"), member(jwk, "iss"));
    }

    /** Why the token is not meant for this relay, or null if it is. */
    @Nullable
    String objectionTo(JWTClaimsSet claims) {
        if (audience != null && !claims.getAudience().contains(audience)) {
            return "the token's 'aud' does not name the audience that its key is trusted for";
        } else if (audience == null && !claims.getAudience().isEmpty()) {
            return "the token has an 'aud', and its key is trusted for none: give the key that 'aud' in jwks.json";
        } else if (issuer != null && !issuer.equals(claims.getIssuer())) {
            return "the token's 'iss' is not the issuer that its key is trusted for";
        }
        return null;
    }

    private static @Nullable String member(Map<String, Object> jwk, String name) throws ParseException {
        if (jwk.containsKey(name) && !(jwk.get(name) instanceof String text && !text.isEmpty())) {
            throw new ParseException("its '" + name + "' is not a string, or is empty", 0);
        }
        return JSONObjectUtils.getString(jwk, name);
    }
}
