package com.stagecast.relay.edge.sdp;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One media section of a session description.
 *
 * @param disabled whether its port is 0, other than to say that it is bundled (RFC 9143, 6)
 * @param attributes its {@code a=} lines without that prefix, and then those of the session
 */
record Section(String kind, boolean disabled, String protocol, String firstFormat, List<String> attributes) {
    private static final Set<String> DIRECTIONS = Set.of("sendrecv", "sendonly", "recvonly", "inactive");

    boolean sends() {
        return !disabled && direction().startsWith("send");
    }

    boolean receives() {
        return !disabled && direction().contains("recv");
    }

    /** Its own direction comes first, and so overrides the session's. */
    private String direction() {
        return attributes.stream().filter(DIRECTIONS::contains).findFirst().orElse("sendrecv");
    }

    /** The values of every {@code a=name:value} line. */
    Stream<String> values(String name) {
        String prefix = name + ":";
        return attributes.stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.substring(name.length() + 1));
    }

    Optional<String> value(String name) {
        return values(name).findFirst();
    }

    String require(String name, Pattern pattern) throws SdpException {
        return value(name)
                .filter(pattern.asMatchPredicate())
                .orElseThrow(() -> new SdpException("the description has no valid a=" + name));
    }
}
