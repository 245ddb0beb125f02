package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.scenario.Key;

/** The audio that one listener's playout buffer did not have when it was due: in all, and in each fault. */
final class Concealment {
    private final Programme programme;
    private final Tally tally;
    private long totalNs;
    private int fault = -1;
    private long inFaultNs;

    Concealment(Programme programme, Tally tally) {
        this.programme = programme;
        this.tally = tally;
    }

    /** This much was concealed between two frames that were played at these times. */
    void add(long concealedNs, long fromNs, long toNs, Who who, boolean undisturbed) {
        totalNs += concealedNs;
        int near = programme.faultNear(fromNs, toNs);
        inFaultNs = concealedNs + (near == fault ? inFaultNs : 0);
        fault = near;
        if (near >= 0) {
            measure(tally.ofFault(near), inFaultNs, toNs, who, undisturbed);
        }
    }

    void close(long nowNs, Who who, boolean undisturbed) {
        measure(tally, totalNs, nowNs, who, undisturbed);
    }

    private static void measure(Tally into, long concealedNs, long atNs, Who who, boolean undisturbed) {
        into.measure(Key.CONCEALED_MS, concealedNs / 1e6, atNs, who);
        if (undisturbed) {
            into.measure(Key.CONCEALED_MS_ON_CLEAN_LINKS, concealedNs / 1e6, atNs, who);
        }
    }
}
