package com.stagecast.relay.drill.fault;

import java.util.Locale;

/** Spells enum constants as scenarios and counters do. */
public final class Spelling {
    private Spelling() {}

    public static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
