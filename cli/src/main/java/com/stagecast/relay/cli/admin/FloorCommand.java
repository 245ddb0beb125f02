package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.name.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
            @Parameters(paramLabel = "SPEAKER") String speaker,
            @Option(
                            names = "--cue-ms",
                            paramLabel = "MS",
                            description =
                                    "Tell both speakers and return now, and change the floor this much later (up to 5000).")
                    long cueMs)
            throws IOException {
        api.run(new Write.GrantFloor(room, speaker, condition.expectedGrant, cueMs));
    }

    @Command(description = "List a room's connected speakers, with or without the floor.")
    void speakers(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        List<Read.Speaker> speakers = new ArrayList<>();
        Read.SpeakerPage page = null;
        do {
            page = api.call(new Read.ListSpeakers(room, page == null ? "" : page.next(), RequestChecks.MAX_PAGE));
            speakers.addAll(page.speakers());
        } while (!page.next().isEmpty());
        api.print(speakers);
        api.note(
                page.current()
                        ? switch (page.air()) {
                            case ON_AIR -> "The floor's holder is on air.";
                            case LATE ->
                                "The floor's holder is connected, but their audio comes late. Check their uplink.";
                            case SILENT ->
                                "The floor's holder is connected, and has sent nothing but silence for 10 s.";
                            case LOST, UNKNOWN -> "The floor's holder is not connected.";
                            case NONE -> "The floor is free, or is changing hands.";
                        }
                        : "The room's brokers do not answer, so this is the last that was known.");
        if (page.unprotected()
                && speakers.stream()
                        .anyMatch(each -> each.hasFloor() && each.participant().equals(Names.STAGE))) {
            api.note(
                    "The stage is unprotected: it has one mixer, or a voice comes in through one machine. Start the room's other broker, or give that voice a second encoder.");
        } else if (page.unprotected()) {
            api.note(
                    "They are unprotected: all their audio comes in through one machine, whose loss would silence the room."
                            + " Connect a second encoder, or an RTP twin, to another machine.");
        }
    }

    @Command(description = "Take the floor away. Returns once the speaker can no longer be heard.")
    void revoke(@Mixin Api api, @Mixin Condition condition, @Parameters(paramLabel = "ROOM") String room)
            throws IOException {
        api.run(new Write.RevokeFloor(room, condition.expectedGrant));
    }
}
