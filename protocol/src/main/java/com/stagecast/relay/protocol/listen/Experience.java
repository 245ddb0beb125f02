package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * What a listener has suffered since its last report. It goes with each ping until one is answered.
 *
 * @param serial 1 to 255, and not that of the report before, so that a server counts a repeated one once
 * @param gapMs the longest wait for audio that has ended meanwhile, without the speaker's own silences
 * @param firstAudioMs from its start to its first audio, in its first report. Otherwise 0
 */
public record Experience(int serial, int played, int lost, int gapMs, int firstAudioMs) {
    /** Holds the place of a report in a ping that has none, but goes on after it. */
    static final Experience NONE = new Experience(0, 0, 0, 0, 0);

    Writer write(Writer out) {
        return out.u8(serial).varint(played).varint(lost).varint(gapMs).varint(firstAudioMs);
    }

    static @Nullable Experience read(Reader in) {
        Experience read = new Experience(in.u8(), in.count(), in.count(), in.count(), in.count());
        return read.serial == 0 ? null : read;
    }
}
