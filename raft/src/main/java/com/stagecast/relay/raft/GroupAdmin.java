package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.wire.Writer;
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
