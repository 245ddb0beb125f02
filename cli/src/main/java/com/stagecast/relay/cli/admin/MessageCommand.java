package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.message.RoomMessage;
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
                byte[] data = in.readNBytes(RoomMessage.MAX_DATA_BYTES);
                if (in.read() >= 0) {
                    throw new IllegalArgumentException(file + " has more than a message's " + data.length + " bytes");
                }
                api.run(new Write.SendMessage(room, topic, "", data, captureAtMs, retain));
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
