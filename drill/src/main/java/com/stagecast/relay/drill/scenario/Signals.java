package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;

/**
 * What a group's listeners send to their rooms.
 *
 * @param reactEveryS the time between two reactions of a listener; zero for none
 * @param hands who raises a hand again and again, and for how long it stays up or down
 */
public record Signals(Draw reactEveryS, Episode hands) {
    static Signals read(Table in) {
        Signals signals = new Signals(
                Draw.read(in, "react_every_s", Draw.ZERO, 0.2, Table.MAX), in.table("hands", Episode::read));
        if (signals.hands.share() > 0 && signals.hands.forS().max() < 1) {
            throw in.bad("hands", "needs a for_s that reaches 1");
        }
        return signals;
    }
}
