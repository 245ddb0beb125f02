package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.record.Wait;
import com.stagecast.relay.drill.record.Who;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;

/** The silences in each host's record, sorted as the judge sorts the whole run's. It decides nothing. */
public final class HostSilences {
    private final Evidence evidence;

    /** What a listener was waiting for. */
    public enum Kind {
        JOIN,
        /** On a clean link, in a cell that was in service. */
        GAP,
        /** For audio, after its cell had failed. */
        REJOIN
    }

    /** Its length leaves out what the judge does. */
    public record Silence(Kind kind, long lengthNs, long fromNs, long toNs, Who who) {}

    public HostSilences(Scenario scenario, List<HostRecord> records) {
        evidence = new Evidence(scenario, records, 0);
    }

    /** That of all hosts together. */
    public Tally tally() {
        return evidence.tally;
    }

    /** A record has the longest gap of each cell and period, and the longest waits. */
    public List<Silence> of(HostRecord record) {
        List<Silence> all = new ArrayList<>();
        record.tally().cells.values().stream()
                .flatMap(cell -> cell.periods.values().stream())
                .flatMap(period -> period.gaps().stream())
                .forEach(gap -> addGap(all, gap.lengthNs(), gap.heardUpToNs(), gap.toNs(), gap.who(), gap.cleanLink()));
        for (Wait wait : record.tally().waits.all()) {
            long owedNs = evidence.owedNs(wait.room(), wait.fromNs(), wait.toNs());
            if (wait.kind() == Wait.Kind.GAP) {
                addGap(all, owedNs, wait.fromNs(), wait.toNs(), wait.who(), wait.played() >= 0);
            } else {
                all.add(new Silence(
                        Kind.JOIN, Math.max(owedNs, wait.unseatedNs()), wait.fromNs(), wait.toNs(), wait.who()));
            }
        }
        return all;
    }

    private void addGap(List<Silence> all, long lengthNs, long fromNs, long toNs, Who who, boolean cleanLink) {
        boolean rejoins = evidence.failureOf(who.cell(), fromNs, toNs).isPresent();
        if (rejoins || cleanLink) {
            all.add(new Silence(rejoins ? Kind.REJOIN : Kind.GAP, lengthNs, fromNs, toNs, who));
        }
    }
}
