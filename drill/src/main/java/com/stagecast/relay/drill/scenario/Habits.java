package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;

/**
 * What clients do besides listening.
 *
 * @param clockOffsetMs how wrong each client's wall clock is
 * @param addressChangeEveryS the mean time between changes of a client's address; zero for never
 * @param stopReading who freezes, once
 * @param clients what listeners listen with
 * @param lookUpsPerS how many listeners the backend looks up in a second once all have come, or 0 for a small sample
 */
public record Habits(
        Draw clockOffsetMs,
        Draw addressChangeEveryS,
        Episode stopReading,
        Impatience impatient,
        Client.Mix clients,
        int lookUpsPerS) {
    /** A share of listeners gives up on a slow join: {@code abandon} of those quit, and the rest start again. */
    public record Impatience(double share, Draw restartAfterMs, double abandon) {
        static Impatience read(Table in) {
            if (!in.keys().isEmpty()) {
                in.require("share", "restart_after_ms");
            }
            return new Impatience(
                    in.share("share"),
                    Draw.read(in, "restart_after_ms", Draw.ZERO, 10, Table.MAX),
                    in.share("abandon"));
        }
    }

    static Habits read(Table in) {
        return new Habits(
                Draw.read(in, "client_clock_offset_ms", Draw.ZERO, -1e12, 1e12),
                Draw.read(in, "address_change_every_s", Draw.ZERO, 0.1, Table.MAX),
                in.table("stop_reading", Episode::read),
                in.table("impatient", Impatience::read),
                Client.Mix.read(in),
                in.whole("look_ups_per_s", 0, 1, 100_000));
    }
}
