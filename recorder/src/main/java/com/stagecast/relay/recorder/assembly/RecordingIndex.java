package com.stagecast.relay.recorder.assembly;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.stagecast.relay.core.recording.RecordingFile;
import java.io.IOException;
import java.util.List;

/** The JSON file beside a recording's audio. The times in its lists count from the start of the audio. */
public record RecordingIndex(
        int format,
        long id,
        String room,
        long roomId,
        long startedAtMs,
        long stoppedAtMs,
        RecordingFile file,
        List<String> recorders,
        List<Turn> speech,
        List<Hole> missing,
        List<Span> unwatched) {
    static final int FORMAT = 1;

    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .addMixIn(RecordingFile.class, WithoutMessages.class)
            .build();

    /** A file without messages does not name the field, which a recorder of level 1 would refuse. */
    private interface WithoutMessages {
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        String messages();
    }

    /** The speaker is empty if no recorder learnt who had the floor. */
    public record Turn(String speaker, long startMs, long endMs) {}

    public record Hole(long startMs, long endMs, long frames) {}

    public record Span(long startMs, long endMs) {}

    public static RecordingIndex parse(byte[] json) throws IOException {
        return JSON.readValue(json, RecordingIndex.class);
    }

    byte[] toJson() throws IOException {
        return (JSON.writeValueAsString(this) + "\n").getBytes(UTF_8);
    }
}
