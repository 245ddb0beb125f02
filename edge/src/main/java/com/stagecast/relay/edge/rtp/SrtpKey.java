package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/** The master key and salt for one direction of a session. */
public record SrtpKey(Profile profile, byte[] key, byte[] salt) {
    public static final int KEY_BYTES = 16;

    /** The protection profiles that we speak, the preferred one first. */
    public enum Profile implements Tagged {
        AES_128_GCM(0, 0x0007, 12),
        /** The only one that ffmpeg has. */
        AES_128_CM_SHA1_80(1, 0x0001, 14);

        public final int dtlsId;
        public final int saltBytes;

        private final int tag;

        Profile(int tag, int dtlsId, int saltBytes) {
            this.tag = tag;
            this.dtlsId = dtlsId;
            this.saltBytes = saltBytes;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public void write(Writer out) {
        out.choice(profile).raw(key).raw(salt);
    }

    /** Throws {@link MalformedException} if it is cut short. */
    public static SrtpKey read(Reader in) {
        Profile profile = in.choice(Profile.values());
        return new SrtpKey(profile, in.raw(KEY_BYTES), in.raw(profile.saltBytes));
    }
}
