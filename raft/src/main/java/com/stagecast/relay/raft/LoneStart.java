package com.stagecast.relay.raft;

import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Caller;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Repair;
import com.stagecast.relay.raft.store.Reseed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk rule for a member whose log lists it alone, while the cluster file lists more. Its disk may be from before the
 * group grew. Ratis would elect it with no vote, which no gate can stop, so it asks the others before Ratis starts.
 */
final class LoneStart {
    private static final Logger LOG = LoggerFactory.getLogger(LoneStart.class);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    enum Verdict {
        GO_ON,
        /** Another has an order, which the first entry of an election would overtake. It is to answer, and not to stand. */
        STAND_BY,
        /** Its records are set aside, and it is to start again from nothing. */
        OUTGROWN
    }

    private LoneStart() {}

    /** @throws IOException also if a member is silent, so that the start is tried again */
    static Verdict check(Setup setup, DataDirectory directory, Repair.Contents disk, GrpcTlsConfig tls)
            throws IOException {
        List<Member> others = setup.seeds().stream()
                .filter(member -> !member.name().equals(setup.name()))
                .toList();
        if (others.isEmpty() || !disk.members().equals(List.of(setup.name()))) {
            return Verdict.GO_ON;
        }
        List<Standing> answers;
        try (Caller caller = new Caller(tls)) {
            answers = new CensusTaker(caller, setup.impairment(), others)
                    .ask(others, Call.STANDING, setup.name(), PATIENCE);
        }
        if (answers.stream().anyMatch(other -> hasOutgrown(other, setup.name(), disk.last()))) {
            Path aside = new Reseed(directory).setRecordsAside(System.currentTimeMillis());
            LOG.warn(
                    "{} has a disk from before {} grew, which is now in {}",
                    setup.name(),
                    setup.group().name(),
                    aside);
            return Verdict.OUTGROWN;
        }
        List<String> silent = others.stream()
                .map(Member::name)
                .filter(name -> answers.stream().noneMatch(other -> other.name().equals(name)))
                .toList();
        if (!silent.isEmpty()) {
            throw new IOException("its log lists no other member, and may be old. Start " + String.join(", ", silent)
                    + ", or take out of the cluster file what was never a member");
        }
        return answers.stream().anyMatch(other -> other.history().pending() != null) ? Verdict.STAND_BY : Verdict.GO_ON;
    }

    /** A log of a later history is left to {@link Turnover}. */
    private static boolean hasOutgrown(Standing other, String self, TermIndex ownLast) {
        return other.last().compareTo(ownLast) > 0
                && other.history().start() <= ownLast.getIndex()
                && other.members().size() > 1
                && other.members().stream().anyMatch(member -> member.name().equals(self));
    }
}
