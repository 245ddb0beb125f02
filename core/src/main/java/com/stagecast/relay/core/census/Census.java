package com.stagecast.relay.core.census;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * Who is there, for operators, with each roll call. Bridges name their cell's servers to brokers, and brokers name those and their speakers
 * to the registry. Nothing is acknowledged: a name holds for {@link #CHANCES} times as long as its next is promised in.
 */
public final class Census {
    public static final int CHANCES = 3;

    /** A floor holder who sends no frame for this long has not just paused. */
    public static final long SILENT_AFTER_NS = 10 * Timing.SECOND;

    private final List<Link> to;
    private final Writer out = new Writer();
    private final Writer line = new Writer();
    private final int headBytes;

    /** Waits are counted in roll calls. */
    public interface Hearer {
        /** Comes first in each datagram. Everybody who is there is named within this wait. */
        void onCall(int longestWait);

        void onNode(String name);

        /** The bitrate is that of the audio which was admitted in the last few seconds. */
        void onSpeaker(long room, String participant, boolean silent, int kbitPerS, int wait);
    }

    public Census(List<Link> to, int longestWait) {
        this.to = to;
        headBytes = out.choice(Topic.CENSUS).varint(longestWait).length();
    }

    public void node(String name) {
        add(line.clear().u8(1).text(name));
    }

    public void speaker(long room, String participant, boolean silent, int kbitPerS, int wait) {
        add(line.clear()
                .u8(2)
                .varint(room)
                .text(participant)
                .bool(silent)
                .varint(kbitPerS)
                .varint(wait));
    }

    /** Sends the rest, even if that is nobody. */
    public void finish() {
        to.forEach(link -> link.send(out));
        out.truncate(headBytes);
    }

    public static void read(Reader in, Hearer hearer) {
        hearer.onCall(in.count());
        while (in.remaining() > 0) {
            switch (in.u8()) {
                case 1 -> hearer.onNode(in.text());
                case 2 -> hearer.onSpeaker(in.varint(), in.text(), in.bool(), in.count(), in.count());
                default -> throw new MalformedException("unknown line in a census");
            }
        }
    }

    private void add(Writer next) {
        if (out.length() + next.length() > Datagram.MAX_MESSAGE_BYTES) {
            finish();
        }
        out.raw(next.array(), 0, next.length());
    }
}
