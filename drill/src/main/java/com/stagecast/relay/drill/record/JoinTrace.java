package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.record.JoinSteps.Step;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;

/** The steps of one listener's join as its datagrams show them, each with its time in milliseconds. It says where a slow join waited. */
final class JoinTrace {
    /** A listener may knock at a sold-out cell for the whole run. */
    private static final int LONGEST = 600;

    private static final int BUSY_BYTES = 12;

    private final StringBuilder text = new StringBuilder();
    private final JoinSteps steps = new JoinSteps();
    private final long startNs;
    private String last = "";
    private Step step = Step.NOTICE;
    private long stepSinceNs;
    private long session; // of its last hello

    JoinTrace(long startNs) {
        this.startNs = startNs;
        stepSinceNs = startNs;
    }

    /** @param unreadNs how long it had waited on the listener's own host */
    void onDatagram(Reader datagram, long unreadNs, long nowNs) {
        if (step == Step.FIRST_FRAME || datagram.remaining() < BUSY_BYTES) {
            return;
        }
        int type = datagram.u8();
        long id = datagram.u64();
        Step before = step;
        switch (type) {
            case Datagram.LOCATE -> note("locate", step == Step.OFFER ? step : Step.DOOR, nowNs);
            case Datagram.ROUTE -> note("route", step == Step.DOOR ? Step.RETRY : step, nowNs);
            case Datagram.PROBE -> note("probe", Step.OFFER, nowNs);
            case Datagram.OFFER -> note("offer", step == Step.ADMISSION ? step : Step.OWN_KEYS, nowNs);
            case Datagram.HELLO -> {
                steps.hellos += id == session ? 0 : 1;
                session = id;
                note("hello", Step.ADMISSION, nowNs);
            }
            case Datagram.BUSY -> onBusy(datagram.u16(), datagram.bool(), nowNs);
            case Datagram.SEALED -> note(id == session ? "sealed" : "", step, nowNs);
            default -> {}
        }
        if (step != before || (type == Datagram.SEALED && id == session)) {
            steps.unreadNs += unreadNs;
        }
    }

    void onSeated(long nowNs) {
        note("", Step.FIRST_FRAME, nowNs);
    }

    /** Adds a join that has been seated, and now hears, to those of the same cause that took about as long. */
    void end(Tally tally, String cause, long nowNs) {
        if (step == Step.FIRST_FRAME && steps.hellos > 0) {
            note("", step, nowNs);
            steps.joins = 1;
            steps.example = text + ", hears " + (nowNs - startNs) / Timing.MS;
            long upToS = Math.max(1, 2 * Long.highestOneBit((nowNs - startNs) / Timing.SECOND));
            tally.joinSteps(cause + ", " + (upToS > 8 ? "over 8" : upToS / 2 + " to " + upToS) + " s")
                    .add(steps);
        }
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private void onBusy(int forMs, boolean isQueued, long nowNs) {
        note(isQueued ? "queued" : forMs == 0 ? "sent on" : "told to rest", isQueued ? step : Step.RETRY, nowNs);
    }

    private void note(String word, Step next, long nowNs) {
        steps.ns[step.ordinal()] += nowNs - stepSinceNs;
        stepSinceNs = nowNs;
        step = next;
        if (!word.isEmpty() && text.length() < LONGEST) {
            if (!word.equals(last)) {
                text.append(last.isEmpty() ? "" : ", ").append(word);
            }
            text.append(' ').append((nowNs - startNs) / Timing.MS);
            last = word;
        }
    }
}
