package com.stagecast.relay.core.token;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The three parts of a token (RFC 7515, 7.1), unchecked. Nimbus's own class for this decodes slowly, and parses the header
 * afresh although a whole crowd's tokens share one.
 */
record SignedToken(JWSHeader header, byte[] signingInput, byte[] payload, byte[] signature) {
    private static final List<String> DATES = List.of("exp", "nbf", "iat");
    private static final long LAST_SECOND =
            Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

    private static volatile @Nullable JWSHeader lastHeader;

    /** Throws an unchecked exception for some malformed tokens. */
    static SignedToken parse(String token) throws ParseException {
        String[] parts = token.trim().split("\\.", -1);
        if (parts.length != 3 || parts[2].isEmpty()) {
            throw new ParseException("it has not three parts", 0);
        }
        JWSHeader header = lastHeader;
        if (header == null || !header.getParsedBase64URL().toString().equals(parts[0])) {
            header = JWSHeader.parse(new Base64URL(parts[0]));
            lastHeader = header;
        }
        Base64.Decoder base64 = Base64.getUrlDecoder();
        byte[] signingInput = (parts[0] + '.' + parts[1]).getBytes(US_ASCII);
        return new SignedToken(header, signingInput, base64.decode(parts[1]), base64.decode(parts[2]));
    }

    JWTClaimsSet claims() throws ParseException {
        Map<String, Object> members = JSONObjectUtils.parse(new String(payload, UTF_8));
        if (members == null) {
            throw new ParseException("the claims are no object", 0);
        }
        for (String date : DATES) {
            // Nimbus would let the milliseconds overflow, and so turn a distant past into the future.
            members.computeIfPresent(
                    date,
                    (_, value) -> value instanceof Number seconds
                            ? (Object) Math.clamp((long) seconds.doubleValue(), 0, LAST_SECOND)
                            : value);
        }
        return JWTClaimsSet.parse(members);
    }
}
