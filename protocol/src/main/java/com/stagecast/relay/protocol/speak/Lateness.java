package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Timing;

/** Says whether a source is late: its frames have been old for a second, and none has been in time since. */
public final class Lateness {
    /** A mix is as old as its oldest voice. One that is older than this at a broker would cost far listeners the others too. */
    public static final long IN_TIME_FOR_MIX_NS = 150 * Timing.MS;

    /** The promised latency. A frame that is older where it enters may expire on the way to its listeners. */
    public static final long IN_TIME_NS = 250 * Timing.MS;

    /** A shorter spell is a backlog that is draining. */
    private static final long LATE_AFTER_NS = Timing.SECOND;

    private boolean inSpell;
    private long spellBeganNs;
    private boolean late;

    public void onFrame(boolean inTime, long nowNs) {
        spellBeganNs = inSpell ? spellBeganNs : nowNs;
        inSpell = !inTime;
        late = inSpell && nowNs - spellBeganNs >= LATE_AFTER_NS;
    }

    public boolean isLate() {
        return late;
    }
}
