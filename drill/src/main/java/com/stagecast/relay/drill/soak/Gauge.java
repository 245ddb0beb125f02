package com.stagecast.relay.drill.soak;

import java.util.Locale;

/** What a soak reads from each node. */
enum Gauge {
    HEAP("Live heap, MiB", 1 << 20),
    RESIDENT("Resident, MiB", 1 << 20),
    THREADS("Threads", 1),
    FILES("Open files", 1),
    DATA("Data, MiB", 1 << 20),
    LOG("Log, KiB", 1 << 10);

    final String heading;
    final int unit;

    Gauge(String heading, int unit) {
        this.heading = heading;
        this.unit = unit;
    }

    String key() {
        return name().toLowerCase(Locale.ROOT);
    }
}
