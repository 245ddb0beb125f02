package com.stagecast.relay.edge.sdp;

import java.util.List;
import java.util.regex.Pattern;

/** The lines of SDP in which a client trickles its candidates, or asks to restart ICE (RFC 8840). */
public final class IceFragment {
    private static final String USER = "a=ice-ufrag:";
    private static final Pattern LINE = Pattern.compile("[a-z]=.+");

    /** Foundation, component, transport, priority, address, port and type. */
    private static final Pattern CANDIDATE = Pattern.compile("a=candidate:\\S+ \\d+ \\S+ \\d+ \\S+ \\d+ typ \\S.*");

    private IceFragment() {}

    /** Whether it names another ICE user than the session's. */
    public static boolean restarts(String text, String sessionsUser) throws SdpException {
        List<String> lines =
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
        if (lines.isEmpty() || !lines.stream().allMatch(LINE.asMatchPredicate())) {
            throw new SdpException("the body must be lines of SDP, such as a=candidate:...");
        }
        if (!lines.stream().filter(line -> line.startsWith("a=candidate:")).allMatch(CANDIDATE.asMatchPredicate())) {
            throw new SdpException(
                    "a candidate needs a foundation, component, transport, priority, address, port and type");
        }
        return lines.stream().anyMatch(line -> line.startsWith(USER) && !line.equals(USER + sessionsUser));
    }
}
