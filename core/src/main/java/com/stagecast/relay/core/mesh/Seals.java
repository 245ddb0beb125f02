package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Shows that an entry is the registry's. With the registry down, a cell may know of a fence that a broker must learn before that
 * cell's vote counts. So a broker also takes entries from bridges, but only under a seal that no cell can make.
 */
final class Seals {
    static final int BYTES = 16;

    private Seals() {}

    static byte[] make(Keyring keys, long version, byte[] entry) {
        return seal(keys.current().used().coreKey(), version, entry);
    }

    static boolean isGenuine(Keyring keys, long version, byte[] entry, byte[] seal) {
        return keys.coreKeys().stream().anyMatch(key -> MessageDigest.isEqual(seal, seal(key, version, entry)));
    }

    private static byte[] seal(byte[] coreKey, long version, byte[] entry) {
        byte[] sealed = new Writer().u64(version).raw(entry).toBytes();
        return Arrays.copyOf(Keys.derive(coreKey, "catalog entry", sealed), BYTES);
    }
}
