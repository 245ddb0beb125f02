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

    /** The topic, and a {@link Part} at its longest. */
    private static final int HEAD_BYTES = 21;

    private final List<Link> to;
    private final long call;
    private final int longestWait;
    private final Writer out = new Writer();
    private final Writer lines = new Writer();
    private final Writer line = new Writer();
    private int sent;

    /**
     * One datagram of a call. Only a whole call shows who is not there.
     *
     * @param call rises by one with each
     * @param longestWait everybody who is there is named within this wait
     * @param total how many parts the call has if this is its last, and otherwise 0
     */
    public record Part(long call, int longestWait, int total) {}

    /** Waits are counted in roll calls. */
    public interface Hearer {
        /** Comes first in each datagram. */
        void onCall(Part part);

        void onNode(String name);

        /** The bitrate is that of the audio which was admitted in the last few seconds. */
        void onSpeaker(long room, String participant, boolean silent, int kbitPerS, int wait);
    }

    public Census(List<Link> to, long call, int longestWait) {
        this.to = to;
        this.call = call;
        this.longestWait = longestWait;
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
        send(sent + 1);
    }

    public static void read(Reader in, Hearer hearer) {
        hearer.onCall(new Part(in.varint(), in.count(), in.count()));
        while (in.remaining() > 0) {
            switch (in.u8()) {
                case 1 -> hearer.onNode(in.text());
                case 2 -> hearer.onSpeaker(in.varint(), in.text(), in.bool(), in.count(), in.count());
                default -> throw new MalformedException("unknown line in a census");
            }
        }
    }

    private void add(Writer next) {
        if (HEAD_BYTES + lines.length() + next.length() > Datagram.MAX_MESSAGE_BYTES) {
            send(0);
        }
        lines.raw(next.array(), 0, next.length());
    }

    private void send(int total) {
        out.clear().choice(Topic.CENSUS).varint(call).varint(longestWait).varint(total);
        out.raw(lines.array(), 0, lines.length());
        to.forEach(link -> link.send(out));
        lines.clear();
        sent++;
    }
}
