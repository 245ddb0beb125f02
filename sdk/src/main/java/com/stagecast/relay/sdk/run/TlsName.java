package com.stagecast.relay.sdk.run;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Android's TLS compares an IPv6 address with a certificate's as text, so it must have the one form of RFC 5952, with no brackets. */
final class TlsName {
    private static final int GROUPS = 8;

    private TlsName() {}

    /** Takes a URL's host. */
    static String of(String host) throws UnknownHostException {
        if (!host.startsWith("[")) {
            return host;
        }
        String full = InetAddress.getByName(host).getHostAddress();
        List<String> groups = Arrays.asList(full.split(":", -1));
        for (int zeros = GROUPS; zeros >= 2; zeros--) {
            int at = Collections.indexOfSubList(groups, Collections.nCopies(zeros, "0"));
            if (at >= 0) {
                return String.join(":", groups.subList(0, at)) + "::"
                        + String.join(":", groups.subList(at + zeros, groups.size()));
            }
        }
        return full;
    }
}
