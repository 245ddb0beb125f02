package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "recording", description = "Start, stop and list the recordings of rooms.")
public final class RecordingCommand {
    @Command(description = "Start to record a room.")
    void start(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Write.StartRecording(room));
    }

    @Command(description = "Stop a room's recording. Its file follows in a few seconds.")
    void stop(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Write.StopRecording(room));
    }

    @Command(description = "List recordings and their files, newest first.")
    void list(
            @Mixin Api api,
            @Option(names = "--room", defaultValue = "", paramLabel = "ROOM", description = "Only this room's.")
                    String room)
            throws IOException {
        List<RecordingInfo> recordings = new ArrayList<>();
        long before = 0;
        do {
            Read.RecordingPage page = api.call(new Read.ListRecordings(room, before, RequestChecks.MAX_PAGE));
            recordings.addAll(page.recordings());
            before = page.next();
        } while (before != 0);
        api.print(recordings);
    }
}
