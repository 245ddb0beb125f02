package com.stagecast.relay.edge.sdp;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One media section of a session description.
 *
 * @param attributes its {@code a=} lines without that prefix, and then those of the session
 */
record Section(String kind, String protocol, List<String> formats, List<String> attributes) {
    /** The values of every {@code a=name:value} line. */
    Stream<String> values(String name) {
        return attributes.stream()
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> line.substring(name.length() + 1));
    }

    Optional<String> value(String name) {
        return values(name).findFirst();
    }

    String require(String name, String pattern) throws SdpException {
        return value(name)
                .filter(value -> value.matches(pattern))
                .orElseThrow(() -> new SdpException("the description has no valid a=" + name));
    }
}
