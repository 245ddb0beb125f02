package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.Tally.Sum;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Sharing;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/** Judges one listener through the dips of a link that it shares: how much it plays in them, and how soon it hears again. */
final class Dips {
    /** A shorter silence breaks no promise. */
    private static final long SILENCE_NS = 500 * Timing.MS;

    private final List<Sharing.Dip> dips;
    private final Script script;
    private final Tally tally;
    private int announced;
    private long played;

    Dips(List<Sharing.Dip> dips, Script script, Tally tally) {
        this.dips = dips;
        this.script = script;
        this.tally = tally;
    }

    /** Each dip that has begun, and the time to recover from it, is a stall of the listener's own link. */
    void excuse(OwnLink link, long nowNs) {
        for (; announced < dips.size() && dips.get(announced).fromNs() <= nowNs; announced++) {
            link.onStall(dips.get(announced).fromNs(), dips.get(announced).toNs() + Sharing.RECOVERY_NS);
        }
    }

    void onPlayed(long captureNs) {
        played += dips.stream().anyMatch(dip -> dip.covers(captureNs)) ? 1 : 0;
    }

    /** It has played nothing since the one time, until the other. */
    void onSilence(long fromNs, long toNs, Who who) {
        boolean isLong = script.speechNs(fromNs, toNs) > SILENCE_NS;
        for (Sharing.Dip dip : dips) {
            if (toNs >= dip.toNs() && fromNs < dip.toNs() + Sharing.RECOVERY_NS) {
                tally.measure(Key.DIP_RECOVERY_S, isLong ? (toNs - dip.toNs()) / 1e9 : 0, toNs, who);
            }
        }
    }

    /** Takes the times between which the frames that it was owed were captured. */
    void close(long fromNs, long toNs) {
        long owedNs = dips.stream()
                .mapToLong(dip -> script.speechNs(Math.max(fromNs, dip.fromNs()), Math.min(toNs, dip.toNs())))
                .sum();
        tally.add(Sum.DIP_OWED, Math.max(played, owedNs / Script.SLOT_NS));
        tally.add(Sum.DIP_PLAYED, played);
    }
}
