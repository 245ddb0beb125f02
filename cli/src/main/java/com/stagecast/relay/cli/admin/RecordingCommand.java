package com.stagecast.relay.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.recorder.store.Store;
import com.stagecast.relay.server.config.StoreSettings;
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

    @Command(
            description =
                    "Print a recording's messages from the cluster's store, each as a line of JSON with its place in the audio.")
    void messages(@Mixin Api api, @Parameters(paramLabel = "ID") long id) throws IOException {
        RecordingFile file = api.call(new Read.ListRecordings("", Math.max(1, id + 1), 1)).recordings().stream()
                .filter(each -> each.id() == id)
                .findFirst()
                .orElseThrow(() -> new Failure("there is no recording " + id))
                .file();
        if (file.audio().isEmpty()) {
            throw new Failure("recording " + id + " has no file yet. It gets one a few seconds after its stop");
        } else if (file.messages().isEmpty()) {
            api.note("It has no messages.");
            return;
        }
        Store store = api.dir()
                .read()
                .recordings()
                .orElse(StoreSettings.LOCAL)
                .open(api.dir().path());
        byte[] lines = store.get(file.messages().replaceFirst("^.*/([^/]+/[^/]+)$", "$1"));
        if (lines == null) {
            throw new Failure("the store in cluster.toml lacks " + file.messages());
        }
        api.printText(new String(lines, UTF_8));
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
