package com.stagecast.relay.core.quality;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A directory's questions to its voice servers about what listeners report, and the answers. It repeats a question until it is answered. */
public sealed interface QualityMessage {
    /** Ties an answer to its question. */
    long nonce();

    record AskSum(long nonce, long room) implements QualityMessage {}

    record Sum(long nonce, QualitySum sum) implements QualityMessage {}

    /** It is answered only once the listener has reported. */
    record AskReport(long nonce, long room, String participant) implements QualityMessage {}

    record Report(long nonce, QualityReport report) implements QualityMessage {}

    default Writer write() {
        Writer out = new Writer().choice(Topic.QUALITY).u64(nonce());
        return switch (this) {
            case AskSum(long _, long room) -> out.u8(1).varint(room);
            case Sum(long _, QualitySum sum) -> sum.write(out.u8(2));
            case AskReport(long _, long room, String participant) ->
                out.u8(3).varint(room).text(participant);
            case Report(long _, QualityReport report) -> report.write(out.u8(4));
        };
    }

    static QualityMessage read(Reader in) {
        long nonce = in.u64();
        return switch (in.u8()) {
            case 1 -> new AskSum(nonce, in.varint());
            case 2 -> new Sum(nonce, QualitySum.read(in));
            case 3 -> new AskReport(nonce, in.varint(), in.text());
            case 4 -> new Report(nonce, QualityReport.read(in));
            default -> throw new MalformedException("unknown message about quality");
        };
    }
}
