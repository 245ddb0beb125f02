package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.function.Consumer;

/** Sends what recorders need of a room one hop on. Voice servers get none of it. */
public final class RecordingRelay {
    private final RoomLists reports = new RoomLists(StreamMessage.REPORTS);
    private final Writer out = new Writer();

    /** Reads a message that another relay has sent. */
    public static void read(Link from, Reader in, long nowNs, RecordingSink sink) {
        read(StreamMessage.read(in), from, in, nowNs, sink);
    }

    /** Whether a message from downstream is a relay's. */
    public static boolean isReports(Reader in) {
        return in.peek() == StreamMessage.REPORTS.tag();
    }

    static void read(StreamMessage kind, Link from, Reader in, long nowNs, RecordingSink sink) {
        while (in.remaining() > 0) {
            long room = in.varint();
            switch (kind) {
                case RECORDED_FRAME -> {
                    long recording = in.varint();
                    FrameBuffer frame = new FrameBuffer().read(in, from.clock(), nowNs);
                    frame.shiftCapture(from.creditNs(), nowNs);
                    if (from.clock().isKnown()) {
                        sink.onRecordedFrame(room, frame.inRecording(recording));
                    }
                }
                case HOLDER -> sink.onHolder(room, in.varint(), in.text());
                case REPORTS -> {
                    long atNs = from.clock().earliestLocalNs(in.varint(), nowNs) + from.creditNs();
                    sink.onReport(
                            room, AirReport.read(in, from.clock().isKnown() ? Math.min(atNs, nowNs) : nowNs), from);
                }
                default -> throw new MalformedException("not a message for recorders");
            }
        }
    }

    public void sendFrame(long room, FrameBuffer frame, List<Link> to) {
        frame.write(StreamMessage.RECORDED_FRAME.start(out).varint(room).varint(frame.recording()));
        toEach(to, link -> link.send(out));
    }

    public void sendHolder(long room, long grant, String speaker, List<Link> to) {
        StreamMessage.HOLDER.start(out).varint(room).varint(grant).text(speaker);
        toEach(to, link -> link.send(out));
    }

    /** It leaves with the next {@link #flush}. */
    public void sendReport(long room, AirReport report, List<Link> to) {
        report.write(out.clear().varint(Math.max(0, report.atNs() / 1000)));
        toEach(to, link -> reports.add(link, room, out));
    }

    public void flush() {
        reports.flush();
    }

    private static void toEach(List<Link> links, Consumer<Link> send) {
        links.stream().filter(link -> link.role() != Role.VOICE).forEach(send);
    }
}
