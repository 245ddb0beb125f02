package com.stagecast.relay.server.canary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;

/**
 * Adds the canary's token to those that a node accepts. No node can sign a JWT, so this one is sealed with the cell's
 * key. It admits to that cell alone, and so gives its holder nothing that the same key's tickets do not.
 */
public record CanaryTokens(Tokens others, Supplier<List<byte[]>> cellKeys) implements Tokens {
    private static final String HEADER = "canary.";

    /** It has a JWT's shape, since the SDK reads the room from it. */
    String mint(String room) {
        String claims = JsonNodeFactory.instance.objectNode().put("room", room).toString();
        String body = HEADER + encode(claims.getBytes(UTF_8));
        return body + "." + seal(cellKeys.get().getFirst(), body);
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        if (!token.startsWith(HEADER)) {
            return others.verify(token, wallMs);
        }
        int dot = token.lastIndexOf('.');
        byte[] shown = token.substring(dot + 1).getBytes(UTF_8);
        if (cellKeys.get().stream()
                .filter(key -> key.length > 0)
                .map(key -> seal(key, token.substring(0, dot)).getBytes(UTF_8))
                .noneMatch(seal -> MessageDigest.isEqual(seal, shown))) {
            throw new BadTokenException("the token is not this cell's canary's");
        }
        return new Claims(CanaryState.PARTICIPANT, TokenRoom.of(token), Claims.Access.LISTENER, wallMs, wallMs);
    }

    @Override
    public boolean wasSignedByRetiredKey(String token, long wallMs) {
        return others.wasSignedByRetiredKey(token, wallMs);
    }

    @Override
    public int deniedKeyCount() {
        return others.deniedKeyCount();
    }

    private static String seal(byte[] cellKey, String body) {
        return encode(Keys.derive(cellKey, "canary token", body.getBytes(UTF_8)));
    }

    private static String encode(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
