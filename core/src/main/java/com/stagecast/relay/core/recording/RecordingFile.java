package com.stagecast.relay.core.recording;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What was made of a recording.
 *
 * @param audio where the Ogg Opus file is: a path, or an {@code s3://} URL
 * @param index the same for the list of who spoke when
 * @param messages the same for the room's messages, or empty if it had none
 * @param whole whether the next two are 0
 * @param missingFrames how many frames the speakers' sequence numbers show that it lacks
 * @param unwatchedMs for how long no recorder was getting the room, if something may have been said then
 */
public record RecordingFile(
        String audio,
        String index,
        String messages,
        long durationMs,
        long bytes,
        boolean whole,
        long missingFrames,
        long unwatchedMs) {
    public static final RecordingFile NONE = new RecordingFile("", "", "", 0, 0, false, 0, 0);

    private static final int WHOLE = 1;

    /** Level 1 has no messages, so its flags are a plain boolean. */
    private static final int HAS_MESSAGES = 2;

    public Writer write(Writer out) {
        out.text(audio).text(index).varint(durationMs).varint(bytes);
        return out.u8((whole ? WHOLE : 0) | (messages.isEmpty() ? 0 : HAS_MESSAGES))
                .varint(missingFrames)
                .varint(unwatchedMs);
    }

    public static String indexBeside(String audio) {
        return audio.replaceFirst("\\.opus$", ".json");
    }

    public static String messagesBeside(String audio) {
        return audio.replaceFirst("\\.opus$", ".messages.jsonl");
    }

    /** It leaves out the index's name, so that two files fit a datagram. */
    Writer writeBriefly(Writer out) {
        return withIndex("").write(out);
    }

    static RecordingFile readBrief(Reader in) {
        RecordingFile brief = read(in);
        return brief.withIndex(indexBeside(brief.audio));
    }

    private RecordingFile withIndex(String name) {
        return new RecordingFile(audio, name, messages, durationMs, bytes, whole, missingFrames, unwatchedMs);
    }

    public static RecordingFile read(Reader in) {
        String audio = in.text();
        String index = in.text();
        long durationMs = in.varint();
        long bytes = in.varint();
        int flags = in.u8();
        String messages = (flags & HAS_MESSAGES) == 0 ? "" : messagesBeside(audio);
        return new RecordingFile(
                audio, index, messages, durationMs, bytes, (flags & WHOLE) != 0, in.varint(), in.varint());
    }
}
