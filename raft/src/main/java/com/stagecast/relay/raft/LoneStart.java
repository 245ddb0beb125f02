package com.stagecast.relay.raft;

import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Caller;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.raft.store.Solitude;
import com.stagecast.relay.raft.store.UnusableDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.grpc.GrpcTlsConfig;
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

    /** No fault of the disk. The start is to be tried again. */
    @SuppressWarnings("serial")
    static final class UnansweredException extends IOException {
        final List<String> silent;

        UnansweredException(List<String> silent) {
            super(waitFor(silent));
            this.silent = silent;
        }
    }

    private LoneStart() {}

    /** To follow the member's name in a sentence. */
    static String waitFor(List<String> silent) {
        return "waits for " + String.join(", ", silent) + ", since its log lists no other member and may be old. Start"
                + " each, or take any that has left the group or never joined it out of this host's cluster file";
    }

    /** @throws UnansweredException if a member is silent */
    static Verdict check(Setup setup, DataDirectory directory, Solitude solitude, GrpcTlsConfig tls)
            throws IOException {
        List<Member> others = setup.seeds().stream()
                .filter(member -> !member.name().equals(setup.name()))
                .toList();
        if (solitude.isMarkedOutgrown() && !new Reseed(directory).isPending()) {
            if (others.isEmpty()) {
                throw needsNewerFile(setup);
            }
            return setAside(setup, directory);
        }
        if (others.isEmpty() || !solitude.isAlone()) {
            return Verdict.GO_ON;
        }
        List<Standing> answers;
        try (Caller caller = new Caller(tls)) {
            answers = new CensusTaker(caller, setup.impairment(), others)
                    .ask(others, Call.STANDING, setup.name(), PATIENCE);
        }
        if (answers.stream().anyMatch(solitude::isOutgrownBy)) {
            return setAside(setup, directory);
        }
        for (Standing other : answers) {
            if (solitude.isRivalledBy(other)) {
                throw new IOException(
                        other.name() + " is at work in a group without " + setup.name()
                                + ", which would lead a second. Stop the one with the old records, empty its folder, and start it again");
            }
        }
        List<String> silent = others.stream()
                .map(Member::name)
                .filter(name -> answers.stream().noneMatch(other -> other.name().equals(name)))
                .toList();
        if (!silent.isEmpty()) {
            throw new UnansweredException(silent);
        }
        return answers.stream().anyMatch(other -> other.history().pending() != null) ? Verdict.STAND_BY : Verdict.GO_ON;
    }

    private static Verdict setAside(Setup setup, DataDirectory directory) throws IOException {
        Path aside = new Reseed(directory).setRecordsAside(System.currentTimeMillis());
        LOG.warn(
                "{} has a disk from before {} grew, which is now in {}",
                setup.name(),
                setup.group().name(),
                aside);
        return Verdict.OUTGROWN;
    }

    /** It cannot be refilled meanwhile, since only the cluster file could tell it whom to ask what it has forgotten. */
    static UnusableDataException needsNewerFile(Setup setup) {
        return new UnusableDataException(
                setup.path() + " and the cluster file are from before "
                        + setup.group().name()
                        + " grew. Copy the present cluster file here, and start the node again. What it wrote alone is then set aside");
    }
}
