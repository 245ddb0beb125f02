package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The frames that a speaker may still send again. They keep their capture times, so none can be played late. */
final class RecentFrames {
    /** A frame lost on the uplink is lost to everybody, so each datagram repeats this many before its own. */
    private static final int REPEATED = 2;

    private static final int MAX_KEPT = 256;

    private final List<Frame> frames = new ArrayList<>();
    private final Writer out = new Writer();

    void add(Frame frame, long nowNs) {
        frames.removeIf(old -> old.isTooOld(nowNs) || old.grant() != frame.grant());
        if (frames.size() == MAX_KEPT) {
            frames.remove(0);
        }
        frames.add(frame);
    }

    void forgetCapturedBefore(long ns) {
        frames.removeIf(frame -> frame.captureNs() < ns);
    }

    /** Sends the newest frame, behind as many repeats as fit in its datagram. */
    void sendNewest(Consumer<Writer> line) {
        for (int first = Math.max(0, frames.size() - 1 - REPEATED); first < frames.size(); first++) {
            SpeakMessage.FRAMES.start(out);
            frames.subList(first, frames.size()).forEach(frame -> frame.write(out));
            if (out.length() <= Datagram.MAX_MESSAGE_BYTES) {
                line.accept(out);
                return;
            }
        }
    }

    /** Sends each kept frame of a range in a datagram of its own. */
    void resend(long firstSequence, long lastSequence, Consumer<Writer> line) {
        for (Frame frame : frames) {
            if (frame.sequence() >= firstSequence && frame.sequence() <= lastSequence) {
                frame.write(SpeakMessage.FRAMES.start(out));
                line.accept(out);
            }
        }
    }
}
