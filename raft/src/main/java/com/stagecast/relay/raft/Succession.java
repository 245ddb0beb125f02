package com.stagecast.relay.raft;

import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Fills a leader's place without waiting for Ratis's random timers, which take up to two timeouts and then may pick a
 * member whose log is too short to win. Once a majority has lost its leader, the one with the longest log stands. This only
 * times elections: votes decide them as ever, and those timers remain for when this fails.
 */
final class Succession implements Runnable {
    private static final long POLL_GAP_MS = 20;
    private static final long FIRST_POLLS = 25;
    private static final Duration PATIENCE = Duration.ofMillis(200);
    private static final Comparator<Standing> CLAIM = Comparator.<Standing, Boolean>comparing(
                    member -> member.disk() != Standing.Disk.DIFFERENT)
            .thenComparing(Standing::last)
            .thenComparing(Standing::name);

    private final Setup setup;
    private final Engine engine;
    private final CensusTaker census;

    Succession(Setup setup, Engine engine, CensusTaker census) {
        this.setup = setup;
        this.engine = engine;
        this.census = census;
    }

    /** Returns when its thread is interrupted. */
    @Override
    public void run() {
        try {
            for (long polls = 0; ; ) {
                long waitMs = engine.leaderLostInMs();
                if (waitMs > 0) {
                    polls = 0;
                } else {
                    standIfHeir();
                    // A member that is cut off finds no majority however often it asks.
                    waitMs = ++polls < FIRST_POLLS ? POLL_GAP_MS : PATIENCE.toMillis();
                }
                engine.hangUps.await(waitMs);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            engine.fault.complete(e);
        }
    }

    private void standIfHeir() throws IOException {
        Standing self = engine.standing();
        String lost = engine.leader();
        List<Member> others = self.members().stream()
                .filter(member ->
                        !member.name().equals(self.name()) && !member.name().equals(lost))
                .toList();
        if (isHeir(self, census.ask(others, Call.VACANCY, self.name(), PATIENCE)) && engine.leaderLostInMs() == 0) {
            setup.counters().get("log_successions_total").increment();
            engine.standForElection(self.term());
        }
    }

    /** @param leaderless the other members that have lost their leader too */
    static boolean isHeir(Standing self, List<Standing> leaderless) {
        return 2 * (leaderless.size() + 1) > self.members().size()
                && leaderless.stream().allMatch(other -> other.term() == self.term() && CLAIM.compare(self, other) > 0);
    }
}
