package com.stagecast.relay.host.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.send.SelfTest.Verdict;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SelfTestTest implements SelfTest.Prober {
    private static final Address FIRST = Address.ipv4(1, 1);
    private static final Address SECOND = Address.ipv4(2, 1);

    private final SelfTest test = new SelfTest(this, () -> List.of(FIRST, SECOND), 0);
    private Predicate<Address> isRouted = _ -> true;
    private Predicate<Address> getsXdp = _ -> true;
    private Predicate<Address> getsUdp = _ -> true;
    private long nowNs;
    private int probes;

    @Test
    void itDoesNotPassUntilAnotherNodeHasAnsweredWhatWentThroughXdp() {
        getsXdp = getsUdp = _ -> false;
        assertThat(run(10_000)).containsExactly(Verdict.UNDECIDED);

        getsXdp = getsUdp = SECOND::equals;

        assertThat(run(400)).contains(Verdict.PASSES);
    }

    @Test
    void itFailsWithin400MsWhenOnlyUdpStillArrives() {
        assertThat(run(1010)).contains(Verdict.PASSES).doesNotContain(Verdict.FAILS);

        getsXdp = _ -> false;

        assertThat(run(400)).contains(Verdict.FAILS);
    }

    @Test
    void theRoundInWhichItFailsLeavesNoProbeToBeAnswered() {
        getsXdp = _ -> false;
        int before;

        do {
            before = probes;
        } while (!run(20).contains(Verdict.FAILS));

        assertThat(probes).isEqualTo(before);
    }

    @Test
    void aNodeThatIsCutOffKeepsItsVerdict() {
        run(1000);

        getsXdp = getsUdp = _ -> false;

        assertThat(run(10_000)).containsExactly(Verdict.PASSES);
    }

    @Test
    void oneWitnessThatTakesOnlyUdpIsNoFault() {
        getsXdp = SECOND::equals;

        assertThat(run(10_000)).contains(Verdict.PASSES).doesNotContain(Verdict.FAILS);
    }

    @Test
    void witnessesBehindAnotherInterfaceProveNothing() {
        isRouted = _ -> false;

        assertThat(run(10_000)).containsExactly(Verdict.UNDECIDED);
    }

    @Test
    void aNetworkThatLosesAFifthOfEverythingForAnHourIsNoFault() {
        SplittableRandom random = new SplittableRandom(1);
        getsXdp = getsUdp = _ -> random.nextDouble() > 0.2;

        assertThat(run(3_600_000)).contains(Verdict.PASSES).doesNotContain(Verdict.FAILS);
    }

    @Override
    public boolean probeByXdp(Address witness) {
        probes++;
        if (isRouted.test(witness) && getsXdp.test(witness)) {
            test.onAnswer(true);
        }
        return isRouted.test(witness);
    }

    @Override
    public void probeByUdp(Address witness) {
        if (getsUdp.test(witness)) {
            test.onAnswer(false);
        }
    }

    private Set<Verdict> run(int ms) {
        Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
        for (int passed = 0; passed < ms; passed += 20, nowNs += 20 * Timing.MS) {
            seen.add(test.step(nowNs));
        }
        return seen;
    }
}
