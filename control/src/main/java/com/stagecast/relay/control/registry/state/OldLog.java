package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;

/** Replays what only the logs of records 1 and 2 hold. With {@link OldSnapshot}, it is all that knows of those formats. */
final class OldLog {
    private OldLog() {}

    /** Reads a command whose tag is no longer written. */
    static Command read(int tag, Reader in) {
        return switch (tag) {
            case 9 -> new Command.TurnPage(in.text(), in.varint(), 1);
            case 71 -> new Command.Renew(in.varint(), new Floor(in.varint(), in.text(), false), 0);
            case 80 -> new Command.Found(in.varint() * 1000);
            default -> throw new MalformedException("unknown registry command");
        };
    }

    /** A restore forgot all events in the first two releases, and in the first it gave each floor back to its holder. */
    static void onRecovered(RegistryState state, int release, long wallMs) {
        state.restores.leap(wallMs, state.events::forgetUpTo, room -> {
            if (release == 1) {
                state.rooms.grant(room, room.floor().speaker(), true, wallMs);
            } else {
                state.rooms.freeAfterLoss(room, wallMs);
            }
        });
    }
}
