package com.stagecast.relay.host.send;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Keeps asking whether what one thread sends through AF_XDP reaches another node, the <i>witness</i>. Silence alone proves
 * nothing, since the witness may be down. So the test fails only if witnesses go on answering ordinary UDP meanwhile.
 */
final class SelfTest {
    /** A fault is found within two of these and {@link #MISSES} quick rounds, which is inside the promised 500 ms. */
    private static final long ROUND_NS = 100 * Timing.MS;

    private static final long QUICK_ROUND_NS = 30 * Timing.MS;
    private static final int MISSES = 3;

    /** For each by UDP. A full network must not pass for a fault, since UDP would then fill the processor too. */
    private static final int PROBES_IN_DOUBT = 4;

    enum Verdict {
        UNDECIDED,
        PASSES,
        FAILS
    }

    /** Sends a witness something that it answers. */
    interface Prober {
        /** Returns false, and sends nothing, if AF_XDP is not the way to that witness. */
        boolean probeByXdp(Address witness);

        void probeByUdp(Address witness);
    }

    private final Prober prober;
    private final Supplier<List<Address>> witnesses;
    private final AtomicBoolean xdpAnswered = new AtomicBoolean();
    private final AtomicBoolean udpAnswered = new AtomicBoolean();
    private Verdict verdict = Verdict.UNDECIDED;
    private int turn;
    private int misses;
    private long dueNs;
    private long answeredNs;

    SelfTest(Prober prober, Supplier<List<Address>> witnesses, int firstWitness) {
        this.prober = prober;
        this.witnesses = witnesses;
        turn = firstWitness;
    }

    /** For any thread. */
    void onAnswer(boolean toXdp) {
        (toXdp ? xdpAnswered : udpAnswered).set(true);
    }

    /** When a probe through AF_XDP was last found answered. */
    long answeredNs() {
        return answeredNs;
    }

    /** Runs a round if one is due. */
    Verdict step(long nowNs) {
        if (nowNs < dueNs) {
            return verdict;
        }
        boolean udpArrived = udpAnswered.getAndSet(false);
        boolean arrived = xdpAnswered.getAndSet(false);
        answeredNs = arrived ? nowNs : answeredNs;
        misses = arrived ? 0 : udpArrived ? misses + 1 : misses;
        verdict = arrived ? Verdict.PASSES : misses >= MISSES ? Verdict.FAILS : verdict;
        turn += arrived ? 0 : 1;
        dueNs = nowNs + (arrived || (misses == 0 && verdict == Verdict.UNDECIDED) ? ROUND_NS : QUICK_ROUND_NS);
        if (verdict != Verdict.FAILS) { // Its outlet is then closed, and nothing awaits the answers.
            probe(!arrived);
        }
        return verdict;
    }

    private void probe(boolean inDoubt) {
        List<Address> all = witnesses.get();
        for (int tried = 0; tried < all.size(); tried++, turn++) {
            Address witness = all.get(Math.floorMod(turn, all.size()));
            if (prober.probeByXdp(witness)) {
                if (inDoubt) {
                    for (int i = 1; i < PROBES_IN_DOUBT; i++) {
                        prober.probeByXdp(witness);
                    }
                    prober.probeByUdp(witness);
                }
                return;
            }
        }
    }
}
