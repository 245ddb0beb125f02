package com.stagecast.relay.core.token;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.token.Tokens.BadTokenException;
import com.stagecast.relay.protocol.name.Names;

/**
 * Adds the mixers' tokens to those that a broker accepts, and keeps {@link Names#STAGE} for them. No node can sign a JWT, so
 * these are sealed with the key that only brokers and the registry have.
 */
public record MixerTokens(Tokens others, Keyring keys) implements Tokens {
    private static final String HEADER = "mixer.";

    public static String mint(byte[] coreKey, String room) {
        return SealedTokens.mint(HEADER, coreKey, room);
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        if (token.startsWith(HEADER)) {
            return new Claims(
                    Names.STAGE, SealedTokens.roomOf(token, keys.coreKeys()), Claims.Access.SPEAKER, wallMs, wallMs);
        }
        Claims claims = others.verify(token, wallMs);
        if (claims.participant().equals(Names.STAGE)) {
            throw new BadTokenException("the name " + Names.STAGE + " is reserved");
        }
        return claims;
    }

    @Override
    public int deniedKeyCount() {
        return others.deniedKeyCount();
    }
}
