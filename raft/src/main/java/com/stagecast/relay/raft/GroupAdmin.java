package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.secure.Identity;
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
import java.util.concurrent.CompletionException;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** An operator's calls to a running group, made with the identity of one of its members. */
public final class GroupAdmin implements AutoCloseable {
    private static final Duration STATUS_LIMIT = Duration.ofSeconds(5);
    private static final Duration ASK_AGAIN = Duration.ofMillis(200);
    private static final Duration COMMAND_LIMIT = Duration.ofMinutes(2);

    private final Group group;
    private final List<Member> members;
    private final Caller caller;

    /** @param members the group according to the cluster file */
    public GroupAdmin(Identity identity, Group group, List<Member> members) {
        GrpcLog.silence();
        this.group = group;
        this.members = members;
        this.caller = new Caller(GroupTls.of(identity, group));
    }

    /** The standing of each member that answers. */
    public List<Standing> status() {
        return new CensusTaker(caller, Impairment.NONE, members).ask(members, Call.STANDING, "", STATUS_LIMIT);
    }

    /** Makes the cluster file's members the group. Newcomers must be running, and first catch up. */
    public void setMembers() throws IOException {
        callLeader(
                Call.SET_MEMBERS,
                new Writer().list(members, (out, member) -> member.write(out)).toBytes());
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
        List<Standing> answers = status();
        if (answers.isEmpty()) {
            throw new IOException("no member of " + group.name() + " answers");
        }
        Census census = new Census(answers.getFirst(), answers.subList(1, answers.size()));
        if (!census.hasWholeMajority()) {
            throw new IOException("the members that answer with their data whole are no majority of " + group.name()
                    + ". Start more of them, or see `stagecast records recover`, which may lose writes");
        }
        List<Member> answering = members.stream()
                .filter(member -> !census.silent().contains(member.name()))
                .toList();
        CensusTaker taker = new CensusTaker(caller, Impairment.NONE, answering);
        long startNs = System.nanoTime();
        while (!isLed(taker.ask(answering, Call.STOP_WAITING, "", STATUS_LIMIT))) {
            if (System.nanoTime() - startNs > COMMAND_LIMIT.toNanos()) {
                throw new IOException(group.name() + " still has no leader; its members' logs say what they wait for");
            }
            Thread.sleep(ASK_AGAIN);
        }
        return census.silent();
    }

    private static boolean isLed(List<Standing> answers) {
        return answers.stream().anyMatch(Standing::leads) && answers.stream().allMatch(Standing::caughtUp);
    }

    /** All that the group had acknowledged when this was called. */
    public Archive backup() throws IOException {
        return Archive.read(callLeader(Call.BACKUP, new byte[0]));
    }

    private byte[] callLeader(Call call, byte[] request) throws IOException {
        // The leader may be a member that the cluster file has dropped, so the longest log says whom to ask.
        List<Member> current = status().stream()
                .max(Comparator.comparing(Standing::last))
                .orElseThrow(() -> new IOException("no member of " + group.name() + " answers"))
                .members();
        Standing leader = new CensusTaker(caller, Impairment.NONE, current)
                .ask(current, Call.STANDING, "", STATUS_LIMIT).stream()
                        .filter(Standing::leads)
                        .max(Comparator.comparingLong(Standing::term))
                        .orElseThrow(() -> new IOException(group.name() + " has no leader"));
        Member target = current.stream()
                .filter(member -> member.name().equals(leader.name()))
                .findAny()
                .orElseThrow();
        try {
            return caller.call(target, call, request, COMMAND_LIMIT).join();
        } catch (CompletionException e) {
            throw new IOException(
                    leader.name() + " says: " + Status.fromThrowable(e).getDescription(), e);
        }
    }

    @Override
    public void close() {
        caller.close();
    }
}
