package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Write;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "floor", description = "Say who speaks in a room.")
public final class FloorCommand {
    static final class Condition {
        @Option(names = "--if-grant", paramLabel = "GRANT", description = "Only if this is still the room's grant.")
        long expectedGrant = Write.ANY_GRANT;
    }

    @Command(description = "Give the floor to a speaker. Returns once the last one can no longer be heard.")
    void grant(
            @Mixin Api api,
            @Mixin Condition condition,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "SPEAKER") String speaker)
            throws IOException {
        api.run(new Write.GrantFloor(room, speaker, condition.expectedGrant));
    }

    @Command(description = "Take the floor away. Returns once the speaker can no longer be heard.")
    void revoke(@Mixin Api api, @Mixin Condition condition, @Parameters(paramLabel = "ROOM") String room)
            throws IOException {
        api.run(new Write.RevokeFloor(room, condition.expectedGrant));
    }
}
