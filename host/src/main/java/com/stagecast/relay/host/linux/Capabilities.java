package com.stagecast.relay.host.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The privileges that a process's operator chose to give it. */
public final class Capabilities {
    private static final long NET_RAW = 1 << 13;

    private Capabilities() {}

    /** Root has every capability without anybody having chosen so. There, only an ambient one counts as given. */
    public static boolean wasGivenNetRaw() throws IOException {
        List<String> status = Files.readAllLines(Path.of("/proc/self/status"));
        boolean isRoot = field(status, "Uid:", 2).equals("0");
        return (Long.parseUnsignedLong(field(status, isRoot ? "CapAmb:" : "CapEff:", 1), 16) & NET_RAW) != 0;
    }

    private static String field(List<String> status, String key, int index) {
        return status.stream()
                .filter(line -> line.startsWith(key))
                .map(line -> line.split("\\s+", -1)[index])
                .findFirst()
                .orElse("0");
    }
}
