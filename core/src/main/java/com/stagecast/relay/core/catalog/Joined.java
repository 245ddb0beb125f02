package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The names of voice servers that came with a join token, and are in no cluster file. Such a name is a digest of a secret that
 * its process draws as it starts, so showing the secret proves the name, and no name is ever used again.
 */
public final class Joined {
    /** The drain's deadline of a server that has yet to say that it is ready. It is long past, so no door names that server. */
    public static final long STARTING = 1;

    /** How long a server may go unheard by its cell, or unlisted after a restore. It is far longer than one takes to start or renew. */
    public static final long LAPSES_AFTER_NS = 30 * Timing.SECOND;

    private static final String PREFIX = "joined-";
    private static final int DIGEST_BYTES = 12;
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * DIGEST_BYTES + "}");

    private Joined() {}

    public static String nameOf(byte[] secret) {
        return PREFIX + HexFormat.of().formatHex(Keys.derive(secret, "joined name", new byte[0]), 0, DIGEST_BYTES);
    }

    public static boolean isName(String node) {
        return node.startsWith(PREFIX) && NAME.matcher(node).matches();
    }

    /** A joined server's certificate counts only while the catalog lists it. So it ends by the registry's word, and by no clock. */
    public static boolean hasLapsed(Catalog catalog, String node, String cell) {
        if (!node.startsWith(PREFIX) || !catalog.hasCaughtUp()) {
            return false;
        }
        Node listed = catalog.node(node);
        return (listed == null || !listed.cell().equals(cell)) && isName(node);
    }
}
