package com.stagecast.relay.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.secure.Aead;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Base64;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A token as it travels in a redirect's URL, since a browser drops its Authorization header between origins. It is
 * encrypted under the player's offer, which a 307 has the player post again, and whose ICE password is a secret. So
 * the URL alone opens nothing, and the two nodes need no key in common, which those of different cells lack.
 */
final class SealedToken {
    private static final int SALT_BYTES = 16;

    private SealedToken() {}

    static String seal(String token, byte[] offer, Random random) {
        byte[] salt = Keys.random(random, SALT_BYTES);
        byte[] plain = token.getBytes(UTF_8);
        Writer sealed = new Writer().raw(salt);
        Aead.seal(key(salt, offer), 0, sealed, plain, plain.length);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(sealed.toBytes());
    }

    /** Null unless it was sealed under this very offer. */
    static @Nullable String open(String sealed, byte[] offer) {
        Reader in;
        try {
            in = new Reader(Base64.getUrlDecoder().decode(sealed));
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        Writer plain = new Writer();
        return in.remaining() >= SALT_BYTES && Aead.open(key(in.raw(SALT_BYTES), offer), 0, in, plain)
                ? new String(plain.toBytes(), UTF_8)
                : null;
    }

    private static byte[] key(byte[] salt, byte[] offer) {
        return Keys.derive(salt, "redirect", offer);
    }
}
