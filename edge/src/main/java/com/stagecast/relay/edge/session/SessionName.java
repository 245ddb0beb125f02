package com.stagecast.relay.edge.session;

import java.util.List;

/** A session's name lists the servers that can ever hold it, and ends in its secret: {@code first~standby.SECRET}. */
public final class SessionName {
    /** Two nodes' names and a secret fit. */
    private static final int LONGEST = 128;

    private static final String SEPARATOR = "~";

    private SessionName() {}

    public static String of(String first, List<String> standbys, String secret) {
        return first + (standbys.isEmpty() ? "" : SEPARATOR) + String.join(SEPARATOR, standbys) + "." + secret;
    }

    /** The node that opened the session. */
    public static String firstServer(String name) {
        return servers(name).getFirst();
    }

    /** Never empty. Text that is no session's name gives names that no node has. */
    static List<String> servers(String name) {
        int end = name.length() > LONGEST ? 0 : Math.max(0, name.lastIndexOf('.'));
        return List.of(name.substring(0, end).split(SEPARATOR, 2));
    }
}
