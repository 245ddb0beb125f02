package com.stagecast.relay.core.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.stagecast.relay.protocol.name.Names;
import java.security.MessageDigest;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks JWTs against a JSON Web Key Set of public keys, so that no node is able to mint one. */
public final class JwksTokens implements Tokens {
    /** A token with no key id is tried against each key, so this bounds what a forgery costs. */
    static final int MAX_KEYS = 8;

    private static final int MAX_TOKEN_LENGTH = 4096;

    /** What only a private or a shared key has (RFC 7518, 6). */
    private static final Set<String> SECRET_MEMBERS = Set.of("d", "p", "q", "k");

    private final List<Trusted> keys;
    private final Predicate<String> isDenied;

    private record Trusted(IssuerKey key, Purpose purpose, String thumbprint) {}

    /** A backend shows one token with every call, and its signature costs more than all else in that call. */
    private final AtomicReferenceArray<@Nullable Signed> recentAdmins = new AtomicReferenceArray<>(1024);

    private record Signed(String token, JWTClaimsSet claims, Trusted signer) {
        boolean isOf(String shown) {
            return MessageDigest.isEqual(token.getBytes(UTF_8), shown.getBytes(UTF_8));
        }
    }

    private interface Opener {
        JWTClaimsSet claimsOf(String token) throws BadTokenException, ParseException;
    }

    /** Throws {@link IllegalArgumentException}, with the cause, for a key set that cannot be used. */
    public JwksTokens(String jwks) {
        this(jwks, _ -> false);
    }

    /** @param isDenied takes a key's thumbprint, and is asked at each use */
    JwksTokens(String jwks, Predicate<String> isDenied) {
        keys = parse(jwks);
        this.isDenied = isDenied;
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        return read(token, wallMs, this::trustedClaims);
    }

    /** What a token says, whoever signed it. Only for one that something else proves to have been verified. */
    static Claims readUnverified(String token, long wallMs) throws BadTokenException {
        return read(token, wallMs, unverified -> parseToken(unverified).claims());
    }

    private static Claims read(String token, long wallMs, Opener opener) throws BadTokenException {
        if (token.length() > MAX_TOKEN_LENGTH) {
            throw new BadTokenException("the token is over " + MAX_TOKEN_LENGTH + " characters");
        }
        try {
            return claims(opener.claimsOf(token), wallMs);
        } catch (ParseException e) {
            throw new BadTokenException("a claim of the token has the wrong type");
        } catch (IllegalArgumentException e) {
            throw new BadTokenException("in the token, " + e.getMessage());
        }
    }

    private static SignedToken parseToken(String token) throws BadTokenException {
        try {
            return SignedToken.parse(token);
        } catch (ParseException | RuntimeException e) { // such as a header of "null"
            throw new BadTokenException("the token is not a signed JWT");
        }
    }

    private JWTClaimsSet trustedClaims(String token) throws BadTokenException, ParseException {
        int place = Math.floorMod(token.hashCode(), recentAdmins.length());
        Signed signed = recentAdmins.get(place);
        if (signed == null
                || !signed.isOf(token)
                || isDenied.test(signed.signer().thumbprint())) {
            signed = checkSignature(token);
            if ("admin".equals(signed.claims().getClaim("role"))) {
                recentAdmins.set(place, signed);
            }
        }
        return signed.claims();
    }

    /** The claims are parsed only once a key has signed them. A key may be listed once for each of its purposes. */
    private Signed checkSignature(String token) throws BadTokenException, ParseException {
        SignedToken jwt = parseToken(token);
        if (jwt.header().getCriticalParams() != null) {
            throw new BadTokenException("the token has a 'crit' header, and no extension is supported");
        }
        String objection = null;
        for (Trusted trusted : keys) {
            if (!trusted.key().fits(jwt.header())) {
                continue;
            }
            objection = objection == null ? "the token's signature is wrong" : objection;
            if (trusted.key().signed().test(jwt)) {
                JWTClaimsSet claims = jwt.claims();
                objection = isDenied.test(trusted.thumbprint())
                        ? "the token's key has been retired"
                        : trusted.purpose().objectionTo(claims);
                if (objection == null) {
                    return new Signed(token, claims, trusted);
                }
            }
        }
        if (objection == null) {
            throw new BadTokenException("no trusted key has the token's 'kid' and 'alg' (EdDSA, ES256 or RS256)");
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
        Map<String, Object>[] keys = JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(jwks), "keys");
        if (keys == null) {
            throw new ParseException("it has no 'keys'", 0);
        }
        return List.of(keys);
    }

    /** A provider's set may list keys that are of no use here, which are passed over (RFC 7517, 5). */
    private static List<Trusted> parse(String jwks) {
        List<Map<String, Object>> all;
        try {
            all = membersOfKeys(jwks);
        } catch (ParseException | RuntimeException e) {
            throw new IllegalArgumentException("the token keys are not a JSON Web Key Set: " + e.getMessage(), e);
        }
        List<Trusted> usable = new ArrayList<>();
        StringBuilder passedOver = new StringBuilder();
        for (int i = 0; i < all.size(); i++) {
            String unusable = "token key " + (i + 1) + " cannot be used: ";
            Purpose purpose = purposeOf(all.get(i), unusable);
            try {
                JWK jwk = JWK.parse(all.get(i));
                usable.add(new Trusted(
                        IssuerKey.of(jwk), purpose, jwk.computeThumbprint().toString()));
            } catch (JOSEException | ParseException | RuntimeException e) {
                passedOver.append("; ").append(unusable).append(e.getMessage());
            }
        }
        if (usable.isEmpty() || usable.size() > MAX_KEYS) {
            throw new IllegalArgumentException(
                    "there must be 1 to " + MAX_KEYS + " usable token keys, not " + usable.size() + passedOver);
        }
        return List.copyOf(usable);
    }

    /** A secret, or a purpose that cannot be read, is the operator's own mistake, and gets the whole set refused. */
    private static Purpose purposeOf(Map<String, Object> jwk, String unusable) {
        if (SECRET_MEMBERS.stream().anyMatch(jwk::containsKey)) {
            throw new IllegalArgumentException(unusable + "it is secret, and with it a node could mint tokens");
        }
        try {
            return Purpose.of(jwk);
        } catch (ParseException e) {
            throw new IllegalArgumentException(unusable + e.getMessage(), e);
        }
    }
}
