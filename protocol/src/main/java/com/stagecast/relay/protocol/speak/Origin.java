package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Where a source comes from, as the voice node that takes it in declares.
 *
 * @param node the name of that node, or empty for a speaker that reaches the brokers itself
 * @param app shared by the sources that carry one microphone, separately encoded, or 0
 * @param backup whether it gives the air back to its app's main source
 */
public record Origin(String node, long app, boolean backup) {
    public static final Origin DIRECT = new Origin("", 0, false);

    public boolean isSameApp(Origin other) {
        return app != 0 && app == other.app;
    }

    /** Empty for {@link #DIRECT}. */
    public byte[] toBytes() {
        return equals(DIRECT)
                ? new byte[0]
                : new Writer().text(node).u64(app).bool(backup).toBytes();
    }

    static Origin read(Reader in) {
        return in.remaining() == 0 ? DIRECT : new Origin(in.text(), in.u64(), in.bool());
    }
}
