package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.gate.History;
import com.stagecast.relay.raft.gate.Memory;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.gate.Standing.Disk;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Caller;
import com.stagecast.relay.raft.net.GroupTls;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Agreement;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Entry;
import com.stagecast.relay.raft.store.Snapshots;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LockedElections;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** One life of a Ratis server, from a checked directory and a closed gate to a fault or a stop. Any thread may call it. */
final class Engine implements AutoCloseable {
    private static final long TRANSFER_LIMIT_MS = 1000;
    private static final Duration POLL = Duration.ofMillis(100);
    private static final long ALONE_AFTER_MS = 3000;
    private static final int CLOSE_POLLS = 100;

    final Gate gate;
    final Applier applier;
    final Checkpoint checkpoint;
    final Transport transport;
    final HangUps hangUps = new HangUps();
    final Stalls stalls = new Stalls();
    /** Completes with the first sign that this life cannot go on. */
    final CompletableFuture<Throwable> fault = new CompletableFuture<>();

    final CensusTaker census;
    final Turnover turnover;

    /** The followers that have all that this leader had a moment ago. */
    volatile Set<String> keepingPace = Set.of();

    /** Whether a member has asked for a comparison since the last was logged. */
    volatile boolean comparisonWanted;

    private final Caller caller;
    private final Consultations consultations;
    private final Proposals proposals;
    private final Setup setup;
    private final DataDirectory directory;

    private final RaftServer server;
    private final RaftServer.Division division;
    private volatile long termAtStart = -1;

    Engine(
            Setup setup,
            Gate gate,
            boolean standsBy,
            Identity identity,
            DataDirectory directory,
            Replica replica,
            Proposals proposals,
            Consultations consultations,
            Function<Boolean, CompletableFuture<ByteString>> backup)
            throws IOException {
        this.setup = setup;
        this.directory = directory;

        this.gate = gate;
        this.consultations = consultations;
        this.proposals = proposals;
        GrpcTlsConfig tls = GroupTls.of(identity, setup.group());
        caller = new Caller(tls);
        census = new CensusTaker(caller, setup.impairment(), setup.seeds());
        applier = new Applier(setup, directory, replica, proposals, fault::complete);
        turnover = new Turnover(setup, directory, replica, census, this::records, proposals::foundingMs);
        Parameters parameters = new Parameters();
        GrpcConfigKeys.TLS.setConf(parameters, tls);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, types) -> builder.withOption(ChannelOption.SO_REUSEADDR, true)
                        .permitKeepAliveTime(1, TimeUnit.SECONDS)
                        .intercept(hangUps)
                        .intercept(GroupTls.recheck(identity.trust(), setup.group()))
                        .addService(Call.serve(
                                Map.of(
                                        Call.STANDING,
                                        this::answerCensus,
                                        Call.VACANCY,
                                        this::answerIfLeaderless,
                                        Call.CANDIDACY,
                                        this::answerIfElectable,
                                        Call.REPORT,
                                        asker -> answerCensus(asker).thenCompose(_ -> consultations.report()),
                                        Call.FINGERPRINTS,
                                        asker -> answerCensus(asker).thenApply(_ -> replica.fingerprints.toBytes()),
                                        Call.COMPARE,
                                        asker -> answerCensus(asker).thenApply(_ -> {
                                            comparisonWanted = true;
                                            return new byte[0];
                                        }),
                                        Call.STOP_WAITING,
                                        this::stopWaiting,
                                        Call.SET_MEMBERS,
                                        this::setMembers),
                                Map.of(
                                        Call.RECORDS,
                                        asker -> answerCensus(asker)
                                                .thenComposeAsync(
                                                        _ -> attempt(() -> CompletableFuture.completedFuture(
                                                                records().encode())),
                                                        Thread::startVirtualThread),
                                        Call.BACKUP,
                                        request -> backup.apply(new Reader(request).bool())))));
        checkpoint = new Checkpoint(
                gate,
                setup.clock(),
                applier::historyStart,
                this::isOutvoted,
                setup.impairment(),
                directory.snapshots(),
                fault::complete);

        transport = new Transport(parameters, checkpoint, setup.impairment(), fault::complete);
        parameters.put(GatedGrpc.class.getName(), transport, Transport.class);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(setup.name()))
                .setGroup(RaftGroup.valueOf(setup.group().id(), peers(firstMembers())))
                .setStateMachine(applier)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(setup, directory, standsBy))
                .setParameters(parameters)
                .build();
        division = server.getDivision(setup.group().id());
        LockedElections.install(division, gate::isCaughtUp);
    }

    /** A member that is alone needs no vote, so no gate could keep it from founding a group. Ratis is then told of none. */
    private List<Member> firstMembers() {
        boolean waits = setup.seeds().size() == 1 && directory.isRefilling() && !turnover.mayFound();
        return waits ? List.of() : setup.seeds();
    }

    void start() throws IOException {
        server.start();
        Brakes.detachTrimmer(division);
        if (setup.seeds().size() == 1) {
            leadThroughPauses();
        }
        termAtStart = info().getCurrentTerm();
    }

    /** Ratis has a leader resign after its process has stood still. Nobody can have replaced one that is alone. */
    private void leadThroughPauses() throws IOException {
        try {
            ((JvmPauseMonitor) Internals.field(server, "pauseMonitor")).stop();
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis watches for pauses in another way", e);
        }
    }

    DivisionInfo info() {
        return division.getInfo();
    }

    RaftLog log() {
        return division.getRaftLog();
    }

    boolean leads() {
        return isElected()
                && applier.readyTerm() == info().getCurrentTerm()
                && !fault.isDone()
                && hearsMajority()
                && !isInDoubt();
    }

    boolean isInDoubt() {
        return directory.agreement() != Agreement.AGREES;
    }

    private boolean isOutvoted() {
        return directory.agreement() == Agreement.OUTVOTED;
    }

    /** If it is lost, the next one serves. */
    void logComparison() {
        var _ = append(ClientId.randomId(), 0, Entry.COMPARISON.with(new byte[0]));
    }

    /** Ratis elects a member that is alone, whatever its gate says. */
    private boolean isElected() {
        return info().isLeader() && gate.hasFloor();
    }

    /** Whether this member has caught up and is in touch with a leader, or as the leader with a majority. */
    boolean isLed() {
        return !fault.isDone() && gate.isCaughtUp() && leader() != null && hearsMajority();
    }

    /** Always true of a follower. Ratis itself does not step down while a leader that is cut off is kept busy. */
    boolean hearsMajority() {
        int ahead = 1; // A directory asks for each datagram, so this uses no stream.
        for (FollowerInfo follower : voters()) {
            ahead += follower.getLastRpcResponseTime().elapsedTimeMs() < ALONE_AFTER_MS ? 1 : -1;
        }
        return ahead > 0;
    }

    /** This leader's followers, but for newcomers that it is still filling. */
    List<FollowerInfo> voters() {
        RaftConfiguration members = division.getRaftConf();
        List<FollowerInfo> voters = new ArrayList<>(transport.followers());
        voters.removeIf(follower -> members.getPeer(follower.getId()) == null);
        return voters;
    }

    @Nullable
    String leader() {
        RaftPeerId leader = info().getLeaderId();
        return leader == null ? null : leader.toString();
    }

    CompletableFuture<RaftClientReply> append(ClientId client, long call, byte[] entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(setup.group().id())
                .setCallId(call)
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        // The server's own method goes through a thread pool, which reorders.
        return attempt(() -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request));
    }

    void handOver(RaftPeerId successor) throws IOException {
        server.transferLeadership(new TransferLeadershipRequest(
                ClientId.randomId(), server.getId(), setup.group().id(), 0, successor, TRANSFER_LIMIT_MS));
    }

    StuckTransfers stuckTransfers() throws IOException {
        return new StuckTransfers(division, TRANSFER_LIMIT_MS);
    }

    /** How much longer a follower's leader must stay silent to count as lost. It is 0 once it does. */
    long leaderLostInMs() {
        RoleInfoProto role = info().getRoleInfoProto();
        if (!role.hasFollowerInfo() || !gate.isCaughtUp()) {
            return RatisSettings.ELECTION_MIN_MS;
        }
        if (leader() == null && info().getCurrentTerm() == termAtStart) {
            return 0; // as after a power cut: there has been no leader to wait for, and no election has begun
        }
        long silentMs = role.getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
        return hangUps.hasHungUp(info().getCurrentTerm()) ? 0 : Math.max(0, RatisSettings.ELECTION_MIN_MS - silentMs);
    }

    /** Starts an election with no pre-vote, as a leader that hands over would have it do, unless the term has moved on. */
    void standForElection(long term) throws IOException {
        if (division.getRaftConf().getCurrentPeers().stream()
                .noneMatch(peer -> peer.getId().equals(server.getId()))) {
            return; // Ratis shuts down a candidate that is leaving the group.
        }
        Enfranchisement.grant(division);
        checkpoint.stand(
                StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder()
                                .setRequestorId(Objects.requireNonNullElse(info().getLeaderId(), server.getId())
                                        .toByteString())
                                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                        setup.group().id())))
                        .setLeaderLastEntry(TermIndex.valueOf(term, 0).toProto())
                        .build(),
                server);
    }

    Standing standing() throws IOException {
        TermIndex last = orSnapshot(log().getLastEntryTermIndex());
        long term = Math.max(info().getCurrentTerm(), gate.minimumTerm());
        boolean caughtUp = gate.isCaughtUp();
        History history = turnover.history(applier.historyStart());
        String news = turnover.news().isEmpty() && !caughtUp ? "it waits for " + gate.waitingFor() : turnover.news();
        return new Standing(
                setup.name(),
                term,
                last,
                disk(last),
                caughtUp,
                isLed(),
                isElected(),
                members(),
                history,
                news,
                trouble());
    }

    /** Why this member cannot serve although it may have a leader, or the empty text. */
    String trouble() {
        if (gate.isAloneAmongMore()) {
            return "waits for " + gate.waitingFor();
        }
        if (isInDoubt()) {
            return Comparisons.trouble(directory.agreement());
        }
        String stall = stalls.trouble();
        return stall.isEmpty() ? proposals.trouble() : stall;
    }

    /**
     * All that this member has, whether or not it knows it to be committed. Its log must be standing still.
     * Other threads read the result for as long as they need, so the collector frees it.
     */
    private Archive records() throws IOException {
        SingleFileSnapshotInfo snapshot = applier.getLatestSnapshot();
        Archive base =
                snapshot == null ? Archive.empty(setup.group().name()) : Snapshots.read(snapshot, Arena.ofAuto());
        List<ByteString> entries = new ArrayList<>(base.entries());
        for (long index = snapshot == null ? 0 : snapshot.getIndex() + 1; index < log().getNextIndex(); index++) {
            LogEntryProto entry = log().get(index);
            if (entry.hasStateMachineLogEntry()) {
                entries.add(entry.getStateMachineLogEntry().getLogData());
            }
        }
        return new Archive(base.group(), base.level(), base.origin(), base.configuration(), base.state(), entries);
    }

    List<Member> members() {
        RaftConfiguration members = division.getRaftConf();
        if (members.getCurrentPeers().isEmpty()) {
            return setup.seeds();
        }
        return Stream.concat(members.getCurrentPeers().stream(), members.getPreviousPeers().stream())
                .map(Member::of)
                .distinct()
                .toList();
    }

    List<Member> fellows() {
        return members().stream()
                .filter(member -> !member.name().equals(setup.name()))
                .toList();
    }

    TermIndex lastSynced() {
        return orSnapshot(log().getTermIndex(log().getFlushIndex()));
    }

    private TermIndex orSnapshot(@Nullable TermIndex entry) {
        SnapshotInfo snapshot = applier.getLatestSnapshot();
        TermIndex base = snapshot == null ? Standing.NOTHING : snapshot.getTermIndex();
        return entry != null && entry.compareTo(base) > 0 ? entry : base;
    }

    private Disk disk(TermIndex last) throws IOException {
        if (directory.isDamaged()) {
            return Disk.DAMAGED;
        }
        if (last.equals(Standing.NOTHING)) {
            return Disk.EMPTY;
        }
        if (isOutvoted()) {
            return Disk.DIFFERENT;
        }
        boolean used = applier.snapshotIsUsed();
        for (long index = last.getIndex(); !used && log().getTermIndex(index) != null; index--) {
            used = log().get(index).hasStateMachineLogEntry();
        }
        return !used ? Disk.UNUSED : directory.isRefilling() ? Disk.REFILLING : Disk.USED;
    }

    private CompletableFuture<byte[]> answerCensus(byte[] asker) {
        return attempt(() -> {
            setup.impairment().beforeExchange(new String(asker, UTF_8));
            return CompletableFuture.completedFuture(standing().toBytes());
        });
    }

    private CompletableFuture<byte[]> answerIfLeaderless(byte[] asker) {
        return leaderLostInMs() == 0
                ? answerCensus(asker)
                : CompletableFuture.failedFuture(new IOException(setup.name() + " has not lost its leader"));
    }

    private CompletableFuture<byte[]> answerIfElectable(byte[] asker) {
        return consultations
                .reachesMajority(this)
                .thenCompose(reaches -> reaches && gate.isCaughtUp() && !isInDoubt()
                        ? answerCensus(asker)
                        : CompletableFuture.failedFuture(new IOException(setup.name() + " could not win a vote")));
    }

    private CompletableFuture<byte[]> stopWaiting(byte[] asker) {
        gate.vouchForDisks();
        return answerCensus(asker);
    }

    /** Answers with nothing once the change is made, or with the name of the member that is to lead it. */
    private CompletableFuture<byte[]> setMembers(byte[] request) {
        List<RaftPeer> members = peers(new Reader(request).list(Member::read));
        return CompletableFuture.completedFuture(members).thenComposeAsync(this::changeTo, Thread::startVirtualThread);
    }

    private CompletableFuture<byte[]> changeTo(List<RaftPeer> members) {
        while (info().isLeader() && !info().isLeaderReady() && info().isAlive()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        Optional<RaftPeerId> heir = heirAmong(members);
        if (heir.isPresent()) {
            return attempt(() -> {
                handOver(heir.get());
                return CompletableFuture.completedFuture(
                        new Writer().text(heir.get().toString()).toBytes());
            });
        }
        return attempt(() -> server.setConfigurationAsync(new SetConfigurationRequest(
                        ClientId.randomId(), server.getId(), setup.group().id(), 0, members)))
                .thenCompose(reply -> reply.isSuccess()
                        ? CompletableFuture.completedFuture(new byte[0])
                        : CompletableFuture.failedFuture(reply.getException()));
    }

    /** A member that is leaving cannot be elected again, so it must not be the only one to have logged the change. */
    private Optional<RaftPeerId> heirAmong(List<RaftPeer> members) {
        List<RaftPeerId> staying = members.stream().map(RaftPeer::getId).toList();
        return voters().stream()
                .filter(follower -> !staying.contains(server.getId()) && staying.contains(follower.getId()))
                .min(Comparator.comparingLong(
                        follower -> follower.getLastRpcResponseTime().elapsedTimeMs()))
                .map(FollowerInfo::getId);
    }

    private static List<RaftPeer> peers(List<Member> members) {
        return members.stream().map(Member::toPeer).toList();
    }

    private static <T> CompletableFuture<T> attempt(CheckedSupplier<CompletableFuture<T>, IOException> call) {
        try {
            return call.get();
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Closes first, since until then this member may go on voting and acknowledging. */
    Memory retire() throws IOException {
        long termOfLog = lastSynced().getTerm();
        close();
        return new Memory(
                gate.isCaughtUp(),
                Math.max(info().getCurrentTerm(), gate.minimumTerm()),
                TermIndex.valueOf(termOfLog, log().getFlushIndex()));
    }

    @Override
    public void close() throws IOException {
        caller.close();
        Brakes.stopApplying(division);
        server.close();
        // If Ratis had begun to close by itself, that call does not wait for it to let go of the files.
        for (int i = 0; i < CLOSE_POLLS && info().getLifeCycleState() == LifeCycle.State.CLOSING; i++) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
