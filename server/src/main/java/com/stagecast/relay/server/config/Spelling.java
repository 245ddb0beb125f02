package com.stagecast.relay.server.config;

import java.util.Locale;

/** Spells enum constants as files and counters do. */
public final class Spelling {
    private Spelling() {}

    public static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
