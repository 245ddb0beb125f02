package com.stagecast.relay.core.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.util.JSONObjectUtils;
import com.stagecast.relay.protocol.secure.Keys;
import java.security.MessageDigest;
import java.text.ParseException;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** Tokens that nodes make for clients of their own. Each names a room, and has a JWT's shape, since the SDK reads the room from it. */
public final class SealedTokens {

    private SealedTokens() {}

    /** The header is the kind of client, and a dot. */
    public static String mint(String header, byte[] key, String room) {
        String body = header
                + encode(JSONObjectUtils.toJSONString(Map.of("room", room)).getBytes(UTF_8));
        return body + "." + seal(key, body);
    }

    public static String roomOf(String token, List<byte[]> keys) throws Tokens.BadTokenException {
        String body = token.substring(0, token.lastIndexOf('.'));
        byte[] shown = token.substring(body.length() + 1).getBytes(UTF_8);
        if (keys.stream()
                .filter(key -> key.length > 0)
                .noneMatch(key -> MessageDigest.isEqual(seal(key, body).getBytes(UTF_8), shown))) {
            throw new Tokens.BadTokenException("the token was not sealed with a key of this node");
        }
        try {
            byte[] claims = Base64.getUrlDecoder().decode(body.substring(body.indexOf('.') + 1));
            return String.valueOf(
                    JSONObjectUtils.parse(new String(claims, UTF_8)).get("room"));
        } catch (ParseException | IllegalArgumentException e) {
            throw new Tokens.BadTokenException("the token names no room");
        }
    }

    private static String seal(byte[] key, String body) {
        return encode(Keys.derive(key, "sealed token", body.getBytes(UTF_8)));
    }

    private static String encode(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
