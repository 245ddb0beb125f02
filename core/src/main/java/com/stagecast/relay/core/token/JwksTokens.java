package com.stagecast.relay.core.token;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.stagecast.relay.protocol.name.Names;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks JWTs against a JSON Web Key Set of public keys, so that no node is able to mint one. */
public final class JwksTokens implements Tokens {
    /** A token with no key id is tried against each key, so this bounds what a forgery costs. */
    private static final int MAX_KEYS = 8;

    private static final int MAX_TOKEN_LENGTH = 4096;

    /** Keys of other types are passed over (RFC 7517, 5). A shared secret is not, so that it can be refused. */
    private static final Set<String> KEY_TYPES = Set.of("OKP", "EC", "RSA", "oct");

    private final List<Trusted> keys;

    private record Trusted(IssuerKey key, Purpose purpose) {}

    private interface Opener {
        JWTClaimsSet claimsOf(SignedJWT jwt) throws BadTokenException, ParseException;
    }

    /** Throws {@link IllegalArgumentException}, with the cause, for a key set that cannot be used. */
    public JwksTokens(String jwks) {
        keys = parse(jwks);
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        return read(token, wallMs, this::trustedClaims);
    }

    /** What a token says, whoever signed it. Only for one that something else proves to have been verified. */
    static Claims readUnverified(String token, long wallMs) throws BadTokenException {
        return read(token, wallMs, SignedJWT::getJWTClaimsSet);
    }

    private static Claims read(String token, long wallMs, Opener opener) throws BadTokenException {
        if (token.length() > MAX_TOKEN_LENGTH) {
            throw new BadTokenException("the token is over " + MAX_TOKEN_LENGTH + " characters");
        }
        SignedJWT jwt;
        try {
            jwt = SignedJWT.parse(token);
        } catch (ParseException | RuntimeException e) { // Nimbus throws unchecked for some headers, such as "null".
            throw new BadTokenException("the token is not a signed JWT");
        }
        try {
            return claims(opener.claimsOf(jwt), wallMs);
        } catch (ParseException e) {
            throw new BadTokenException("a claim of the token has the wrong type");
        } catch (IllegalArgumentException e) {
            throw new BadTokenException("in the token, " + e.getMessage());
        }
    }

    /** The claims are parsed only once a key has signed them. A key may be listed once for each of its purposes. */
    private JWTClaimsSet trustedClaims(SignedJWT jwt) throws BadTokenException, ParseException {
        if (jwt.getHeader().getCriticalParams() != null) {
            throw new BadTokenException("the token has a 'crit' header, and no extension is supported");
        }
        List<Trusted> fitting =
                keys.stream().filter(each -> each.key().fits(jwt.getHeader())).toList();
        if (fitting.isEmpty()) {
            throw new BadTokenException("no trusted key has the token's 'kid' and 'alg' (EdDSA, ES256 or RS256)");
        }
        String objection = "the token's signature is wrong";
        for (Trusted trusted : fitting) {
            if (trusted.key().signed().test(jwt)) {
                objection = trusted.purpose().objectionTo(jwt.getJWTClaimsSet());
                if (objection == null) {
                    return jwt.getJWTClaimsSet();
                }
            }
        }
        throw new BadTokenException(objection);
    }

    private static Claims claims(JWTClaimsSet set, long wallMs) throws BadTokenException, ParseException {
        if (ms(set.getNotBeforeTime()) > wallMs + Claims.LEEWAY_MS) {
            throw new BadTokenException("the token is not valid yet");
        }
        // Our clock may be what is wrong, so a token from the future is let in. But it must not outlast a removal.
        long issuedAtMs = ms(set.getIssueTime()) > wallMs + Claims.LEEWAY_MS ? 0 : ms(set.getIssueTime());
        Claims.Access access = switch (required("role", set.getStringClaim("role"))) {
            case "listener" -> Claims.Access.LISTENER;
            case "speaker" -> Claims.Access.SPEAKER;
            case "admin" -> Claims.Access.ADMIN;
            default -> throw new BadTokenException("the token's 'role' is not listener, speaker or admin");
        };
        String room = set.getStringClaim("room");
        return new Claims(
                Names.participant(required("sub", set.getSubject())),
                room == null && access == Claims.Access.ADMIN ? "" : Names.room(required("room", room)),
                access,
                issuedAtMs,
                ms(required("exp", set.getExpirationTime())));
    }

    private static long ms(@Nullable Date date) {
        return date == null ? 0 : date.toInstant().toEpochMilli();
    }

    private static <T> T required(String claim, @Nullable T value) throws BadTokenException {
        if (value == null) {
            throw new BadTokenException("the token has no '" + claim + "'");
        }
        return value;
    }

    /** Each key of a set as it was written. Nimbus's own types would drop the members that limit a key's purpose. */
    public static List<Map<String, Object>> membersOfKeys(String jwks) throws ParseException {
        Map<String, Object> set = JSONObjectUtils.parse(jwks);
        JWKSet.parse(set); // for its checks
        return List.of(JSONObjectUtils.getJSONObjectArray(set, "keys"));
    }

    private static List<Trusted> parse(String jwks) {
        List<Map<String, Object>> all;
        try {
            all = new ArrayList<>(membersOfKeys(jwks));
        } catch (ParseException | RuntimeException e) {
            throw new IllegalArgumentException("the token keys are not a JSON Web Key Set: " + e.getMessage(), e);
        }
        all.removeIf(jwk -> !KEY_TYPES.contains(String.valueOf(jwk.get("kty"))));
        if (all.isEmpty() || all.size() > MAX_KEYS) {
            throw new IllegalArgumentException(
                    "there must be 1 to " + MAX_KEYS + " token keys whose kty is OKP, EC or RSA, not " + all.size());
        }
        List<Trusted> parsed = new ArrayList<>();
        for (Map<String, Object> jwk : all) {
            try {
                parsed.add(new Trusted(IssuerKey.of(JWK.parse(jwk)), Purpose.of(jwk)));
            } catch (JOSEException | ParseException e) {
                throw new IllegalArgumentException(
                        "token key " + (parsed.size() + 1) + " cannot be used: " + e.getMessage(), e);
            }
        }
        return List.copyOf(parsed);
    }
}
