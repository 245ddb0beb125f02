package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.lead.Duty;
import com.stagecast.relay.control.lead.Stewardship;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.audience.EmptyRooms;
import com.stagecast.relay.control.registry.audience.QuotaKeeper;
import com.stagecast.relay.control.registry.audience.ReactionKeeper;
import com.stagecast.relay.control.registry.audience.Turnout;
import com.stagecast.relay.control.registry.calls.Admissions;
import com.stagecast.relay.control.registry.calls.Calls;
import com.stagecast.relay.control.registry.calls.Decisions;
import com.stagecast.relay.control.registry.calls.EndedNames;
import com.stagecast.relay.control.registry.calls.KeyBudget;
import com.stagecast.relay.control.registry.calls.RoomShares;
import com.stagecast.relay.control.registry.calls.Spread;
import com.stagecast.relay.control.registry.calls.Throttle;
import com.stagecast.relay.control.registry.drain.Judge;
import com.stagecast.relay.control.registry.fencing.Barrier;
import com.stagecast.relay.control.registry.fencing.CheckpointKeeper;
import com.stagecast.relay.control.registry.fencing.Franchise;
import com.stagecast.relay.control.registry.fencing.Leases;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.control.registry.fleet.Lapses;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.message.Endings;
import com.stagecast.relay.control.registry.message.MessageFeed;
import com.stagecast.relay.control.registry.placement.Coverage;
import com.stagecast.relay.control.registry.placement.Distances;
import com.stagecast.relay.control.registry.placement.Placer;
import com.stagecast.relay.control.registry.placement.Promotions;
import com.stagecast.relay.control.registry.placement.RoomMover;
import com.stagecast.relay.control.registry.placement.Warden;
import com.stagecast.relay.control.registry.recording.Producer;
import com.stagecast.relay.control.registry.recording.Recorders;
import com.stagecast.relay.control.registry.recovery.Denials;
import com.stagecast.relay.control.registry.recovery.Enrolment;
import com.stagecast.relay.control.registry.recovery.Foundings;
import com.stagecast.relay.control.registry.recovery.Lineage;
import com.stagecast.relay.control.registry.recovery.LostRemovals;
import com.stagecast.relay.control.registry.recovery.RestoreWatch;
import com.stagecast.relay.control.registry.reports.ClusterView;
import com.stagecast.relay.control.registry.reports.Diagnoses;
import com.stagecast.relay.control.registry.reports.Outbox;
import com.stagecast.relay.control.registry.reports.Reads;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.Result;
import com.stagecast.relay.control.registry.upgrade.Raises;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One member of the registry, which records rooms, grants, broker slots and cells. Every member serves requests and
 * the catalog. The leader also grants leases, runs barriers and replaces brokers. No audio passes through it.
 */
public final class Registry implements Machine, Operations {
    private final Env env;
    private final Mesh mesh;
    private final RegistryState state;
    private final ReplicatedLog log;
    private final Lineage lineage;
    private final RestoreWatch restoreWatch;
    private final Proposer proposer;
    private final KeyBudget keys;
    private final Throttle throttle;
    private final Calls calls;
    private final RoomShares shares;
    private final Enrolment enrolment;
    private final Foundings foundings;
    private final Joiners joiners;
    private final Lapses lapses;
    private final Denials denials;
    private final Leases leases;
    private final Voters voters;
    private final Franchise franchise;
    private final Coverage coverage;
    private final Distances distances;
    private final Barrier barrier;
    private final CheckpointKeeper checkpoints;
    private final MessageFeed messages;
    private final BrokerWatch brokers;
    private final Admissions admissions;
    private final ToLeader toLeader;
    private final LostRemovals lostRemovals;
    private final Warden warden;
    private final RoomMover mover;
    private final Producer producer;
    private final Turnout turnout;
    private final QuotaKeeper quotas;
    private final EmptyRooms emptyRooms;
    private final ReactionKeeper reactions;
    private final CellSurvey survey;
    private final Rolls rolls;
    private final Raises raises;
    private final Diagnoses diagnoses;
    private final Reads reads;
    private final Stewardship stewardship;
    private String leader = "";
    private boolean leading;

    /** The log or the voters have moved on since the last tick. */
    private boolean hasProgressed;

    private long tendAtNs;

    private interface Writes {
        void write(String requestId, Write<?> write, Consumer<Answer<Object>> done);
    }

    public Registry(NodeContext context, ReplicatedLog.Opener opener) {
        env = context.env();
        mesh = new Mesh(context, Role.REGISTRY);
        distances = new Distances(mesh.catalog());
        state = new RegistryState(context, mesh, new Observer());
        log = opener.open(state);
        mesh.tellWhetherInGroup(log::isInGroup);
        mesh.tellWhetherLeads(log::isLeader);
        mesh.levels().govern(log, state);
        lineage = new Lineage(context, mesh);
        restoreWatch = new RestoreWatch(mesh, state.restoreBarrier());
        rolls = new Rolls(env, mesh, state.speakers());
        turnout = new Turnout(env, mesh, rolls);
        brokers = new BrokerWatch(env, mesh);
        quotas = new QuotaKeeper(env, mesh, rolls, brokers, turnout);
        proposer = new Proposer(
                env,
                log,
                new Decisions(
                        context,
                        mesh.catalog(),
                        mesh.clock(),
                        log,
                        new Placer(mesh.catalog(), state.placement(), distances),
                        turnout,
                        quotas));
        leases = new Leases(env, mesh.catalog(), proposer);
        voters = new Voters(env, state, brokers, mesh.hearing());
        emptyRooms = new EmptyRooms(env, mesh, state, turnout, rolls, proposer);
        coverage = new Coverage(env, mesh.clock(), mesh.catalog(), rolls);
        franchise = new Franchise(state, voters, brokers, rolls);
        warden = new Warden(env, mesh.clock(), state, brokers, voters, coverage, rolls, proposer);
        mover = new RoomMover(env, state, distances, warden, rolls.speakers, proposer);
        barrier = new Barrier(env, mesh, state, voters, brokers, warden, proposer);
        lostRemovals = new LostRemovals(env, context.keys(), mesh.catalog(), proposer::propose);
        Spread spread = new Spread(mesh.catalog(), voters, brokers);
        admissions = new Admissions(env, mesh, spread);
        Endings endings = new Endings(env, state);
        toLeader = new ToLeader(context, mesh, state, log, lineage, proposer, admissions, endings, this::onRefusal);
        survey = new CellSurvey(env, mesh, rolls::mayBeFed);
        raises = new Raises(context, mesh, survey);
        Judge judge = new Judge(env, mesh, state, survey, voters, rolls, franchise, warden);
        keys = new KeyBudget(
                env,
                state,
                () -> Capacity.spare(
                        context.self(), context.heapBytes(), mesh.catalog(), context.catalogBudgetBytes()));
        throttle = new Throttle(env, mesh);
        calls = new Calls(
                env,
                mesh.clock(),
                state,
                voters,
                spread,
                judge,
                barrier,
                new EndedNames(env, mesh.feed(), state),
                keys,
                throttle,
                toLeader);
        shares = new RoomShares(env, mesh.catalog(), context.catalogLimitBytes());
        enrolment = new Enrolment(context, mesh, calls, this);
        denials = new Denials(state, context.keys().denyList());
        lapses = new Lapses(mesh.catalog(), rolls);
        joiners = new Joiners(state, this, lapses);
        foundings = new Foundings(mesh, state);
        diagnoses = new Diagnoses(env, mesh, state, rolls.speakers.unmixed::whyNoMixIn);
        Recorders recorders = new Recorders(env, mesh, state, proposer);
        producer = new Producer(env, mesh.clock(), state, recorders, proposer);
        reads = new Reads(
                env,
                state,
                survey,
                diagnoses,
                new ClusterView(context.self().name(), mesh, state, brokers, voters, rolls, coverage, recorders),
                rolls,
                recorders,
                context.keys());
        // Without the cells no barrier passes. A caller can turn to another member, and a broker can be waited out.
        stewardship = new Stewardship(
                context,
                mesh,
                log,
                List.of(Duty.toEachCell(Role.DIRECTORY), Duty.toEachNode(Role.REGISTRY), Duty.toEachNode(Role.BROKER)));
        mesh.on(Topic.FENCE, (from, in) -> FenceMessage.readAll(in, message -> onFence(from, message)));
        mesh.on(Topic.CELL, survey::onMessage);
        mesh.feed().onKeptRemoval((from, removed) -> lostRemovals.onReport(from.role(), from.cell(), removed));
        checkpoints = new CheckpointKeeper(mesh, state, proposer, barrier::hasInherited);
        mesh.on(Topic.CHECKPOINTS, checkpoints::onMessage);
        messages = new MessageFeed(env, mesh, state.messages(), endings);
        mesh.on(Topic.MESSAGES, messages::onMessage);
        reactions = new ReactionKeeper(mesh, state.signals(), log::isLeader, proposer::propose);
        mesh.on(Topic.REACTIONS, reactions::onMessage);
        mesh.on(Topic.COUNTS, turnout::onMessage);
        mesh.on(Topic.RECORDING, recorders::onMessage);
        mesh.on(Topic.CENSUS, rolls::onMessage);
        mesh.on(Topic.DIRECTORY, rolls::onMissing);
        mesh.on(Topic.UNMIXED, rolls.speakers.unmixed::onMessage);
        mesh.on(Topic.LARGE_ROOM, new Promotions(state, proposer)::onMessage);
        mesh.on(Topic.WHEREABOUTS, mover::onMessage);
        mesh.on(Topic.PROPOSAL, toLeader::onMessage);
        mesh.on(Topic.FOUNDING, (from, _) -> {
            if (leading) {
                foundings.onQuestion(from);
            }
        });
    }

    /** This member's catalog, which may be behind. */
    public Catalog catalog() {
        return mesh.catalog();
    }

    public boolean isLeader() {
        return log.isLeader();
    }

    public Joiners joiners() {
        return joiners;
    }

    /** Ask it before a call is handed to the machine's thread. */
    public Throttle throttle() {
        return throttle;
    }

    public Outbox outbox() {
        return new Outbox(state, log, reads, proposer);
    }

    /** Call it on the machine's thread. */
    @Override
    public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
        serve(requestId, request, calls::write, done);
    }

    /** The same for a caller who may act for this room alone, and so gets only a share of what all rooms need. */
    public <A> void callFor(String room, String requestId, Request<A> request, Consumer<Answer<A>> done) {
        shares.admit(room, request, done, answered -> serve(requestId, request, this::writeWithinShare, answered));
    }

    private void writeWithinShare(String requestId, Write<?> write, Consumer<Answer<Object>> done) {
        if (write instanceof Write.RemoveParticipant removal) {
            calls.write(requestId, write, shares.inquiryInto(removal), done);
        } else {
            calls.write(requestId, write, done);
        }
    }

    private <A> void serve(String requestId, Request<A> request, Writes writes, Consumer<Answer<A>> done) {
        @SuppressWarnings("unchecked") // each kind of request is answered with the type that it names
        Consumer<Answer<Object>> answer = any -> done.accept((Answer<A>) any);
        long takenNs = env.nowNs();
        try {
            if (log.isInDoubt()) {
                throw new RefusedException(Problem.UNAVAILABLE, ToLeader.IN_DOUBT);
            }
            if (mesh.levels().standsAside()) {
                throw new RefusedException(
                        Problem.UNAVAILABLE,
                        "this member of the registry " + mesh.levels().trouble());
            }
            switch (RequestChecks.checked(requestId, request)) {
                case Write.FoundCluster _
                when state.isBlank() && lineage.isBehind() && (log.isLeader() || log.lacksFounder()) ->
                    throw new RefusedException(
                            Problem.CONFLICT,
                            "this cluster is not new: its nodes have had a catalog. If the registry has lost it, use `stagecast records restore`");
                case Write.RaiseLevel raise -> calls.write(requestId, raise, raises.inquiryInto(raise), answer);
                // This member may not have heard of the raise yet.
                case Write<?> write
                when !catalog().hasLevel(write.leastLevel()) ->
                    calls.catchUp(caughtUp -> onceRaised(
                            write.leastLevel(), caughtUp, () -> writes.write(requestId, write, answer), answer));
                case Write<?> write -> writes.write(requestId, write, answer);
                case Read<?> read -> calls.catchUp(caughtUp -> read(read, takenNs, caughtUp, answer));
            }
        } catch (RefusedException e) {
            env.post(() -> done.accept(e.toAnswer()));
        }
    }

    private void onceRaised(int level, Answer<Object> caughtUp, Runnable write, Consumer<Answer<Object>> done) {
        if (caughtUp instanceof Answer.Failed<Object>) {
            done.accept(caughtUp);
        } else if (catalog().hasLevel(level)) {
            write.run();
        } else {
            done.accept(new Answer.Failed<>(
                    Problem.CONFLICT,
                    "this call needs level " + level
                            + ". Upgrade every node, and then run `stagecast cluster raise-level`"));
        }
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (!log.isInDoubt()) {
            mesh.onDatagram(from, datagram);
        }
    }

    @Override
    public long onTick() {
        long now = env.nowNs();
        if (log.isInDoubt()) {
            return tickInDoubt(now);
        } else if (mesh.levels().standsAside()) {
            return Math.min(mesh.onTick(), tickInDoubt(now));
        }
        lineage.onTick(now, log.isLeader() || log.lacksFounder());
        String trouble = lineage.trouble();
        log.report(trouble.isEmpty() ? state.restoreBarrier().trouble() : trouble);
        if (state.isBlank()) {
            return Math.min(Math.min(mesh.onTick(), calls.onTick(now)), toLeader.onTick(now, calls.size()));
        }
        noticeLeader();
        if (hasProgressed) {
            hasProgressed = false;
            barrier.onProgress();
            calls.onProgress();
            admissions.onProgress();
        }
        long next = Math.min(mesh.onTick(), brokers.onTick(now));
        throttle.onTick();
        stewardship.handOverIfTooSlow(now);
        next = Math.min(next, Math.min(enrolment.onTick(now), checkpoints.onTick(now)));
        next = Math.min(next, Math.min(reads.onTick(now), messages.onTick(now)));
        next = Math.min(next, raises.onTick(now));
        next = Math.min(next, survey.onTick(now));
        next = Math.min(next, reactions.onTick(now));
        next = Math.min(next, turnout.onTick(now, emptyRooms.awaitsProof(now)));
        next = Math.min(next, Math.min(diagnoses.onTick(now), stewardship.onTick(now)));
        next = Math.min(next, rolls.onTick(now, leading, proposer::propose));
        if (leading) {
            next = Math.min(next, Math.min(leases.onTick(now), admissions.onTick(now)));
        }
        next = Math.min(next, tend(now));
        if (!state.restoreBarrier().isUp()) {
            next = Math.min(next, barrier.onTick(now));
        }
        next = Math.min(next, calls.onTick(now));
        next = Math.min(next, toLeader.onTick(now, calls.size()));
        return leading && lineage.isBehind() ? next : Math.min(next, proposer.onTick(now));
    }

    /** A member whose state is in doubt falls silent, so that no node takes its catalog. It only lets open calls run out. */
    private long tickInDoubt(long now) {
        noticeLeader();
        return LongStream.of(
                        now + BrokerWatch.PROBE_INTERVAL_NS,
                        calls.onTick(now),
                        reads.onTick(now),
                        survey.onTick(now),
                        diagnoses.onTick(now))
                .min()
                .orElseThrow();
    }

    private long tend(long now) {
        if (now >= tendAtNs) {
            tendAtNs = now + BrokerWatch.PROBE_INTERVAL_NS / 2;
            keys.tend(now, leading, proposer);
            if (state.restoreBarrier().isUp()) {
                if (leading) {
                    if (lineage.isFollowedByABroker()) { // so the list is whole
                        denials.republishLost(proposer); // ahead of the brokers' answers, which came with it
                    }
                    restoreWatch.tend(now, proposer);
                    foundings.tend(proposer);
                }
                return tendAtNs;
            }
            warden.tend(leading, mover.areRoomsMoving());
            mover.tend(now);
            voters.forgetTheDeparted();
            lapses.tend(now, leading, proposer);
            quotas.tend(now, leading, proposer::propose);
            if (leading) {
                producer.tend(now);
                emptyRooms.tend(now);
                franchise.tend(proposer);
                foundings.tend(proposer);
                denials.tend(now, proposer);
            }
        }
        return tendAtNs;
    }

    private void noticeLeader() {
        String named = Objects.requireNonNullElse(log.leader(), "");
        if (leading != log.isLeader() || !leader.equals(named)) {
            leading = log.isLeader();
            mesh.feed().setLeads(leading);
            leader = named;
            barrier.reset(leading);
            emptyRooms.reset(leading);
            toLeader.onNewLeader(leader, leading);
            calls.onNewLeader();
            env.counters().get("registry_leader").set(leading ? 1 : 0);
        }
    }

    private void read(Read<?> read, long takenNs, Answer<Object> caughtUp, Consumer<Answer<Object>> done) {
        if (caughtUp instanceof Answer.Failed<Object>) {
            done.accept(caughtUp);
            return;
        }
        try {
            denials.requireWhole(lineage.isFollowedByABroker());
            reads.answer(
                    read,
                    takenNs,
                    leader,
                    value -> env.post(() -> done.accept(new Answer.Ok<>(value))),
                    refusal -> env.post(() -> done.accept(refusal.toAnswer())));
        } catch (RefusedException e) {
            done.accept(e.toAnswer());
        }
    }

    private void onRefusal(long nonce, Answer.Failed<?> refusal) {
        calls.onRefusal(nonce, refusal);
    }

    private void onFence(Link from, FenceMessage message) {
        switch (message) {
            case FenceMessage.LeaseRequest(long nonce) -> {
                if (leading) {
                    leases.onRequest(from, nonce);
                }
            }
            case FenceMessage.Progress progress when from.role() == Role.DIRECTORY -> onProgress(from, progress);
            case FenceMessage.Sight sight
            when from.role() == Role.DIRECTORY -> {
                coverage.onSight(from, sight);
                onProgress(from, sight.progress());
            }
            case FenceMessage.Ack ack
            when from.role() == Role.BROKER -> {
                brokers.onAnswer(from, ack);
                barrier.onAck(from, ack);
                diagnoses.onAck(from, ack);
            }
            case FenceMessage.Distance distance
            when from.role() == Role.BROKER -> distances.onReport(from.node(), distance);
            case FenceMessage.Settle settle when from.role() == Role.BROKER -> barrier.onSettle(from, settle);
            case FenceMessage.Settled settled when from.role() == Role.BROKER -> barrier.onSettled(from, settled);
            case FenceMessage.Promise promise
            when from.role() == Role.BROKER -> {
                brokers.onPromise(from);
                barrier.onPromise(from, promise);
            }
            default -> throw new MalformedException("not a fence message for the registry");
        }
    }

    private void onProgress(Link roomServer, FenceMessage.Progress progress) {
        hasProgressed |= voters.onProgress(roomServer, progress);
    }

    private final class Observer implements RegistryState.Observer {
        @Override
        public void onMark(long nonce) {
            leases.onMark(nonce);
            barrier.onMark(nonce);
            toLeader.onMark(nonce);
            calls.onMark(nonce);
        }

        @Override
        public void onResult(long nonce, Result result) {
            keys.onApplied();
            admissions.onApplied(nonce);
            calls.onResult(nonce, result);
        }

        @Override
        public void onRecovered() {
            lostRemovals.onRecovered();
        }

        @Override
        public void onApplied() {
            hasProgressed = true;
            env.counters().get("rooms").set(catalog().rooms().size());
            env.counters().get("retained_bytes").set(state.messages().weight());
            env.counters().get("barriers_pending").set(state.fences().all().size());
            env.counters()
                    .get("slots_vacant")
                    .set(catalog().slots().stream()
                            .filter(slot -> slot.broker().isEmpty())
                            .count());
        }
    }
}
