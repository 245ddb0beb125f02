package com.stagecast.relay.clib.standin;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** Only a server installs one. */
public abstract class NativeAead {
    static @Nullable NativeAead forLength(int bytes) {
        return null;
    }

    public abstract void seal(byte[] key, long counter, Writer out, byte[] plain, int length);

    public abstract boolean open(byte[] key, long counter, Reader in, Writer plain);
}
