package com.stagecast.relay.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * The rule for the name of a region or a machine, which is compared as it is written. Each method throws
 * {@link IllegalArgumentException} with the cause.
 */
public final class Places {
    private static final int MAX_BYTES = 64;
    private static final Pattern PRINTABLE = Pattern.compile("[^\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}\\x{fffd}]*");

    private Places() {}

    public static String region(String name) {
        return place("region", name);
    }

    public static void check(Node node) {
        region(node.region());
        place("machine", node.machine());
    }

    private static String place(String what, String name) {
        if (name.getBytes(UTF_8).length > MAX_BYTES || !PRINTABLE.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a " + what + " has at most " + MAX_BYTES + " bytes of UTF-8, and no control characters");
        }
        return name;
    }
}
