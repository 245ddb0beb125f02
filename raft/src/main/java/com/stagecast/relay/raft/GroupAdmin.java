package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.gate.Census;
import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Caller;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.GroupTls;
import com.stagecast.relay.raft.net.GrpcLog;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Archive;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** An operator's calls to a running group, made with the identity of one of its members. */
public final class GroupAdmin implements AutoCloseable {
    /** Ends the refusal of a member that has lost its lead since it was chosen. */
    static final String DOES_NOT_LEAD = " does not lead";

    /** Ends the refusal of a leader that may have started only just now. */
    static final String UNCONFIRMED =
            ", so it cannot tell whether its records are old. Start or reconnect those nodes, or add --unconfirmed to save them as they are";

    private static final Duration STATUS_LIMIT = Duration.ofSeconds(5);
    private static final Duration ASK_AGAIN = Duration.ofMillis(200);
    private static final Duration START_LIMIT = Duration.ofSeconds(20);
    private static final Duration COMMAND_LIMIT = Duration.ofMinutes(2);

    private final Group group;
    private final List<Member> members;
    private final Caller caller;
    private final byte[] clusterKey;

    private static final class NotYetException extends IOException {
        NotYetException(String message) {
            super(message);
        }
    }

    /** @param members the group according to the cluster file */
    public GroupAdmin(Identity identity, Group group, List<Member> members) {
        GrpcLog.silence();
        this.group = group;
        this.members = members;
        this.clusterKey = identity.trust().clusterKey();
        this.caller = new Caller(GroupTls.of(identity, group));
    }

    /** The standing of each member that answers. */
    public List<Standing> status() {
        return ask(members, Call.STANDING);
    }

    /** For an operator, if two of these lead and neither's group has the other. */
    public static Optional<String> splitAmong(List<Standing> answers) {
        List<Standing> leaders =
                answers.stream().filter(it -> it.leads() && it.led()).toList();
        for (Standing one : leaders) {
            for (Standing other : leaders) {
                if (!one.equals(other) && !one.lists(other.name()) && !other.lists(one.name())) {
                    return Optional.of(
                            one.name() + " and " + other.name() + " each lead a group of their own. Stop the"
                                    + " one with the old records, empty its folder, and start it with the present cluster file");
                }
            }
        }
        return Optional.empty();
    }

    /** Fails if a member is seen to be at work, even one that the cluster file has dropped. */
    public void requireStopped() throws IOException {
        List<Standing> answers = everyStanding();
        for (Standing member : answers) {
            if (member.leads()) {
                throw new IOException(group.name() + " is running, and " + member.name() + " leads it. A member that "
                        + "is behind needs only to be started. To replace the records, first stop every member");
            }
        }
        for (Standing member : answers) {
            if (member.caughtUp()) {
                throw new IOException(member.name() + " is running. First stop every member of " + group.name());
            }
        }
    }

    /** Makes the cluster file's members the group, and returns when the newcomers have caught up. They must be running. */
    public void setMembers() throws IOException, InterruptedException {
        List<Standing> before = everyStanding();
        Optional<String> split = splitAmong(before);
        if (split.isPresent()) {
            throw new IOException(split.get());
        }
        List<Member> current = leaderAmong(before).members();
        if (Math.min(current.size(), members.size()) == 1 && !current.equals(members)) {
            // A lone member needs nobody's vote, so an old image of its disk could lead beside the group in the same
            // history.
            throw new IOException(
                    group.name()
                            + " cannot be changed from or to a single member while it runs. Stop its members, run `stagecast records recover` on one that has the records, and start all that the cluster file lists");
        }
        List<Member> newcomers =
                members.stream().filter(member -> !current.contains(member)).toList();
        for (Member newcomer : newcomers) {
            if (current.stream().anyMatch(member -> member.name().equals(newcomer.name()))) {
                throw new IOException(
                        newcomer.name() + " has another address in " + group.name()
                                + ", and a member keeps its address. Give the node a new name as well, or see `stagecast records recover`");
            }
        }
        for (Member newcomer : newcomers) {
            await(
                    START_LIMIT,
                    () -> !ask(List.of(newcomer), Call.STANDING).isEmpty(),
                    newcomer.name() + " does not answer, and must be started first");
        }
        List<Standing> answers = everyStanding();
        List<String> answering = answers.stream().map(Standing::name).toList();
        if (2 * members.stream().map(Member::name).filter(answering::contains).count() <= members.size()) {
            throw new IOException("too few of the cluster file's members answer to be a majority of " + group.name());
        }
        byte[] request =
                new Writer().list(members, (out, member) -> member.write(out)).toBytes();
        byte[] heir = callLeader(answers, Call.SET_MEMBERS, request);
        if (heir.length > 0) {
            await(
                    START_LIMIT,
                    () -> status().stream().anyMatch(member -> member.leads() && member.led()),
                    "nothing was changed, since the leader is to leave and could not hand over to "
                            + new Reader(heir).text());
            callLeader(status(), Call.SET_MEMBERS, request);
        }
        await(
                COMMAND_LIMIT,
                () -> ask(newcomers, Call.STANDING).stream()
                                .filter(Standing::caughtUp)
                                .count()
                        == newcomers.size(),
                "the change is committed, but a newcomer has not caught up");
    }

    /** What an operator types for {@link #stopWaiting}. */
    public static String stopWaitingCommand(Group group) {
        return "stagecast records stop-waiting" + (group.cell().isEmpty() ? "" : " --cell " + group.cell());
    }

    /**
     * Has the members that answer go on without the others, and returns the names of those once there is a leader. It
     * loses nothing unless a disk was rolled back, and the others may come back at any time.
     */
    public List<String> stopWaiting() throws IOException, InterruptedException {
        List<Standing> answers = everyStanding();
        if (answers.isEmpty()) {
            throw new IOException("no member of " + group.name() + " answers");
        }
        Census census = new Census(answers.getFirst(), answers.subList(1, answers.size()), members);
        Optional<String> holder = census.holderOfOrder();
        if (holder.isPresent()) {
            throw new IOException(
                    holder.get() + " has yet to carry out a restore or a recovery, which needs every member "
                            + "of its cluster file. `stagecast records status` says what it waits for");
        }
        if (!census.hasWholeMajority()) {
            throw new IOException("the members that answer with their data whole are no majority of " + group.name()
                    + ". Start more of them, or see `stagecast records recover`, which may lose writes");
        }
        // A newcomer cannot catch up until it is made a member.
        List<Member> answering = census.members().stream()
                .filter(member -> !census.silent().contains(member.name()))
                .toList();
        await(COMMAND_LIMIT, () -> isLed(ask(answering, Call.STOP_WAITING)), group.name() + " still has no leader");
        return census.silent();
    }

    private static boolean isLed(List<Standing> answers) {
        return answers.stream().anyMatch(Standing::leads) && answers.stream().allMatch(Standing::caughtUp);
    }

    /** All that the group had acknowledged when this was called. It waits for an election that is under way. */
    public Archive backup() throws IOException {
        return backup(false);
    }

    /** With {@code unconfirmed}, it also takes records for which no other node vouches. */
    public Archive backup(boolean unconfirmed) throws IOException {
        Archive.Origin origin = new Archive.Origin(0, clusterKey, System.currentTimeMillis());
        long startNs = System.nanoTime();
        while (true) {
            try {
                Archive taken = Archive.read(callLeader(
                        everyStanding(),
                        Call.BACKUP,
                        new Writer().bool(unconfirmed).toBytes()));
                return new Archive(
                        taken.group(), taken.level(), origin, taken.configuration(), taken.state(), taken.entries());
            } catch (NotYetException e) {
                if (System.nanoTime() - startNs > START_LIMIT.toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(ASK_AGAIN.toNanos());
            }
        }
    }

    private List<Standing> ask(List<Member> whom, Call call) {
        return new CensusTaker(caller, Impairment.NONE, whom).ask(whom, call, "", STATUS_LIMIT);
    }

    private static void await(Duration limit, BooleanSupplier done, String otherwise)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        while (!done.getAsBoolean()) {
            if (System.nanoTime() - startNs > limit.toNanos()) {
                throw new IOException(otherwise + "; `stagecast records status` says what the members wait for");
            }
            Thread.sleep(ASK_AGAIN);
        }
    }

    /** The leader may be a member that the cluster file has dropped, so the longest log says whom else to ask. */
    public List<Standing> everyStanding() {
        List<Standing> listed = status();
        List<Member> dropped = listed.stream().max(Comparator.comparing(Standing::last)).stream()
                .flatMap(longest -> longest.members().stream())
                .filter(member -> !members.contains(member))
                .toList();
        return Stream.concat(listed.stream(), ask(dropped, Call.STANDING).stream())
                .toList();
    }

    private Standing leaderAmong(List<Standing> answers) throws IOException {
        if (answers.isEmpty()) {
            throw new IOException("no member of " + group.name() + " answers");
        }
        if (answers.stream().allMatch(answer -> answer.disk() == Standing.Disk.EMPTY)) {
            throw new IOException("none of the members that answer has the records of " + group.name()
                    + ". Keep an old member in the cluster file until the newcomers have joined");
        }
        return answers.stream()
                .filter(Standing::leads)
                .max(Comparator.comparingLong(Standing::term))
                .orElseThrow(() -> new NotYetException(group.name() + " has no leader"));
    }

    private byte[] callLeader(List<Standing> answers, Call call, byte[] request) throws IOException {
        Standing leader = leaderAmong(answers);
        // It has moved if the file and its log differ, and the file is then the one to know where.
        Member target = Stream.concat(members.stream(), leader.members().stream())
                .filter(member -> member.name().equals(leader.name()))
                .findFirst()
                .orElseThrow(() -> new IOException(leader.name() + " is leaving " + group.name() + "; try again"));
        try {
            return caller.call(target, call, request, COMMAND_LIMIT).join();
        } catch (CompletionException e) {
            String said = leader.name() + " says: " + Status.fromThrowable(e).getDescription();
            throw said.endsWith(DOES_NOT_LEAD) || said.endsWith(UNCONFIRMED)
                    ? new NotYetException(said)
                    : new IOException(said, e);
        }
    }

    @Override
    public void close() {
        caller.close();
    }
}
