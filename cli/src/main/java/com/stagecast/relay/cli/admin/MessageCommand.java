package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "message", description = "Send messages to a room's listeners, as its backend.")
public final class MessageCommand {
    /** More than any message, so that the API's own limit speaks, and a wrong file is not read whole. */
    private static final int MOST_READ = 2048;

    @Command(description = "Send a text, or a file of up to 1 KiB.")
    void send(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "TOPIC") String topic,
            @Parameters(paramLabel = "TEXT", arity = "0..1") @Nullable String text,
            @Option(names = "--file", paramLabel = "FILE", description = "Send its bytes, in place of a text.")
                    @Nullable
                    Path file,
            @Option(
                            names = "--retain",
                            description = "Also give it to those who join later, until the topic's next value.")
                    boolean retain,
            @Option(
                            names = "--capture-at-ms",
                            paramLabel = "MS",
                            description = "Have players show it with the sound that was captured at this Unix time.")
                    long captureAtMs)
            throws IOException {
        if (text != null && file == null) {
            api.run(new Write.SendMessage(room, topic, text, new byte[0], captureAtMs, retain));
        } else if (text == null && file != null) {
            try (InputStream in = Files.newInputStream(file)) {
                api.run(new Write.SendMessage(room, topic, "", in.readNBytes(MOST_READ), captureAtMs, retain));
            }
        } else {
            throw new IllegalArgumentException("give either a TEXT or a --file");
        }
    }

    @Command(description = "List the values that a room retains from its backend.")
    void retained(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.print(api.call(new Read.ListRetained(room)).messages());
    }

    @Command(description = "Clear a retained topic. Listeners get it with no data.")
    void clear(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "TOPIC") String topic)
            throws IOException {
        api.run(new Write.SendMessage(room, topic, "").retained());
    }
}
