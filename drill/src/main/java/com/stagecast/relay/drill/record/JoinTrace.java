package com.stagecast.relay.drill.record;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;

/** The steps of one listener's join as its datagrams show them, each with its time in milliseconds. It says where a slow join waited. */
final class JoinTrace {
    /** A listener may knock at a sold-out cell for the whole run. */
    private static final int LONGEST = 600;

    private static final int BUSY_BYTES = 12;

    private final StringBuilder steps = new StringBuilder();
    private String last = "";

    void onDatagram(Reader datagram, long afterNs) {
        String step = stepOf(datagram);
        if (!step.isEmpty() && steps.length() < LONGEST) {
            if (!step.equals(last)) {
                steps.append(last.isEmpty() ? "" : ", ").append(step);
            }
            steps.append(' ').append(afterNs / Timing.MS);
            last = step;
        }
    }

    @Override
    public String toString() {
        return steps.toString();
    }

    private static String stepOf(Reader datagram) {
        return switch (datagram.remaining() < BUSY_BYTES ? 0 : datagram.u8()) {
            case Datagram.LOCATE -> "locate";
            case Datagram.ROUTE -> "route";
            case Datagram.PROBE -> "probe";
            case Datagram.OFFER -> "offer";
            case Datagram.HELLO -> "hello";
            case Datagram.BUSY -> busy(datagram);
            case Datagram.SEALED -> "sealed";
            default -> "";
        };
    }

    private static String busy(Reader datagram) {
        datagram.skip(Long.BYTES);
        int forMs = datagram.u16();
        return datagram.bool() ? "queued" : forMs == 0 ? "sent on" : "told to rest";
    }
}
