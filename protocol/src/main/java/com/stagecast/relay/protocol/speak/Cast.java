package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A broker's clock, by which its {@link SpeakMessage#VOICE}s are dated, and for a mixer the voices of the stage.
 *
 * @param askedUs the reading in the {@link SpeakMessage#CLOCK} that this answers
 * @param version the broker's catalog version
 */
public record Cast(long askedUs, long brokerUs, long version, List<Voice> voices) {
    /** A mixer pings every 40 ms, and its links are those between servers. So it is given up sooner than other sources are. */
    public static final long MIXER_DEAD_AFTER_NS = 150 * Timing.MS;

    /** It {@code hears} if one of its sources has asked this broker for the others. Its frames are usually {@code ageMs} old there, or 0 if none comes. */
    public record Voice(long id, String participant, int gainDb, boolean hears, int ageMs) {}

    public Writer write(Writer out) {
        return SpeakMessage.CAST
                .start(out)
                .varint(askedUs)
                .varint(brokerUs)
                .varint(version)
                .list(
                        voices,
                        (to, voice) -> to.varint(voice.id())
                                .text(voice.participant())
                                .u8(voice.gainDb() & 0xff)
                                .bool(voice.hears())
                                .varint(voice.ageMs()));
    }

    public static Cast read(Reader in) {
        return new Cast(
                in.varint(),
                in.varint(),
                in.varint(),
                in.list(from -> new Voice(from.varint(), from.text(), (byte) from.u8(), from.bool(), from.count())));
    }
}
