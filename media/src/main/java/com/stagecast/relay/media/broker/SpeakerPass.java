package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A broker's word to any other that a token was in use in a room at a time. For a while it stands in for that token.
 * It is <em>firm</em> if the broker was sure that the token's name meant this room, which only the tag shows.
 *
 * <pre>room id (varint) | renewed, in Unix seconds (varint) | tag (16)</pre>
 */
record SpeakerPass(long room, long renewedS, byte[] tag) {
    private static final int TAG_BYTES = 16;

    static SpeakerPass issue(byte[] coreKey, String token, long room, boolean firm, long wallMs) {
        long renewedS = Math.max(0, wallMs) / 1000;
        return new SpeakerPass(room, renewedS, tag(coreKey, token, room, renewedS, firm));
    }

    /** Null for what is empty or unreadable, which costs a speaker with a good token nothing. */
    static @Nullable SpeakerPass parse(byte[] bytes) {
        try {
            Reader in = new Reader(bytes);
            return bytes.length == 0 ? null : new SpeakerPass(in.varint(), in.varint(), in.raw(TAG_BYTES));
        } catch (MalformedException e) {
            return null;
        }
    }

    boolean isFor(Keyring keys, String token, boolean firm) {
        return keys.coreKeys().stream()
                .anyMatch(key -> MessageDigest.isEqual(tag, tag(key, token, room, renewedS, firm)));
    }

    boolean hasLapsed(long wallMs) {
        return Renewal.hasLapsed(renewedS * 1000, wallMs);
    }

    boolean isOlderThan(long ageMs, long wallMs) {
        return Math.abs(wallMs - renewedS * 1000) >= ageMs;
    }

    byte[] toBytes() {
        return new Writer().varint(room).varint(renewedS).raw(tag).toBytes();
    }

    private static byte[] tag(byte[] coreKey, String token, long room, long renewedS, boolean firm) {
        byte[] body = new Writer().varint(room).varint(renewedS).text(token).toBytes();
        return Arrays.copyOf(Keys.derive(coreKey, firm ? "speaker pass" : "tentative speaker pass", body), TAG_BYTES);
    }
}
