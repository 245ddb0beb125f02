package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What a listener says that it has got in the last 5 to 10 s, in answer to a {@link Reply.Survey}. Nothing vouches for it.
 *
 * @param gapMs its longest wait for audio, without the speaker's own silences
 * @param lostPermille the frames that never came in time
 * @param concealedPermille the sound that had to be made up
 * @param delayMs from the last frame's capture until it was handed on, or 0 if there was none
 * @param joinMs from its start to its first audio, however long ago that was, or 0 if it has had none
 */
public record QualityReport(
        Platform platform,
        Transport transport,
        int gapMs,
        int lostPermille,
        int concealedPermille,
        int delayMs,
        int joinMs,
        int roundTripMs) {
    private static final int POOR_GAP_MS = 500;
    private static final int POOR_PERMILLE = 50;

    public enum Platform implements Tagged {
        OTHER(0),
        JVM(1),
        ANDROID(2),
        IOS(3),
        NATIVE(4),
        BROWSER(5);

        private final int tag;

        Platform(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public enum Transport implements Tagged {
        OTHER(0),
        UDP(1),
        TUNNEL(2),
        WEBRTC(3),
        WEBSOCKET(4);

        private final int tag;

        Transport(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** Takes the fields in their order. A platform or a transport that is newer than this build counts as another. */
    public static QualityReport of(int... fields) {
        Platform platform = Tagged.find(Platform.values(), fields[0]);
        Transport transport = Tagged.find(Transport.values(), fields[1]);
        return new QualityReport(
                platform == null ? Platform.OTHER : platform,
                transport == null ? Transport.OTHER : transport,
                fields[2],
                Math.min(1000, fields[3]),
                Math.min(1000, fields[4]),
                fields[5],
                fields[6],
                fields[7]);
    }

    /** Whether there was anything to hear. */
    public boolean isOfSpeech() {
        return delayMs > 0 || gapMs > 0 || concealedPermille > 0;
    }

    public boolean isPoor() {
        return gapMs > POOR_GAP_MS || concealedPermille > POOR_PERMILLE;
    }

    public Writer write(Writer out) {
        return out.choice(platform)
                .choice(transport)
                .varint(gapMs)
                .varint(lostPermille)
                .varint(concealedPermille)
                .varint(delayMs)
                .varint(joinMs)
                .varint(roundTripMs);
    }

    public static QualityReport read(Reader in) {
        return of(in.u8(), in.u8(), in.count(), in.count(), in.count(), in.count(), in.count(), in.count());
    }
}
