package com.stagecast.relay.server.canary;

import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.SealedTokens;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.core.token.Tokens.BadTokenException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Adds the canary's token to those that a node accepts. No node can sign a JWT, so this one is sealed with the cell's
 * key. It admits to that cell alone, and so gives its holder nothing that the same key's tickets do not.
 */
public record CanaryTokens(Tokens others, Supplier<List<byte[]>> cellKeys) implements Tokens {
    private static final String HEADER = "canary.";

    String mint(String room) {
        return SealedTokens.mint(HEADER, cellKeys.get().getFirst(), room);
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        if (!token.startsWith(HEADER)) {
            return others.verify(token, wallMs);
        }
        return new Claims(
                CanaryState.PARTICIPANT,
                SealedTokens.roomOf(token, cellKeys.get()),
                Claims.Access.LISTENER,
                wallMs,
                wallMs);
    }

    @Override
    public boolean wasSignedByRetiredKey(String token, long wallMs) {
        return others.wasSignedByRetiredKey(token, wallMs);
    }

    @Override
    public int deniedKeyCount() {
        return others.deniedKeyCount();
    }
}
