package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.calls.Admissions;
import com.stagecast.relay.control.registry.calls.Calls;
import com.stagecast.relay.control.registry.calls.MessageLimits;
import com.stagecast.relay.control.registry.calls.Throttle;
import com.stagecast.relay.control.registry.drain.Turnstile;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.message.Endings;
import com.stagecast.relay.control.registry.recovery.Lineage;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.FirstCatalog;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A call's way from the member that took it into the leader's log, and back if the leader has no time for it. */
final class ToLeader implements Calls.Leader {
    static final String IN_DOUBT =
            "this member's records are not known to agree with the others'. Ask another member, and see `stagecast records status`";

    /** A datagram costs the leader more than a refusal does, so a busy member's calls travel together. */
    private static final long GATHER_NS_PER_OPEN_CALL = Timing.MS / 10;

    private static final long LONGEST_GATHER_NS = 5 * Timing.MS;
    private static final long REFUSE_EVERY_NS = 20 * Timing.MS;

    /** Each entry costs every member a sync that a hand-off may wait behind, so a stream of messages shares a few. A lone one goes at once. */
    private static final long LOG_MESSAGES_EVERY_NS = 25 * Timing.MS;

    /** Behind its topic and its kind. */
    private static final int LONGEST_OFFER_BYTES = Datagram.MAX_MESSAGE_BYTES - 2;

    private static final Answer.Failed<?> OVERLOAD = new Answer.Failed<>(Problem.OVERLOADED, Throttle.WHY);

    private final NodeContext context;
    private final Env env;
    private final Mesh mesh;
    private final RegistryState state;
    private final ReplicatedLog log;
    private final Lineage lineage;
    private final Proposer proposer;
    private final Admissions admissions;
    private final Endings endings;
    private final Turnstile turnstile;
    private final MessageLimits messageLimits;
    private final LongOffers longOffers = new LongOffers();
    private final Refusals onRefusal;
    private final Batches offers = new Batches(Topic.PROPOSAL);
    private final Batches refusals = new Batches(Topic.PROPOSAL);
    private final Writer offer = new Writer();
    private final List<Command.Call> messages = new ArrayList<>();
    private long logMessagesAtNs;
    private long offerAtNs;
    private long refuseAtNs;
    private String leader = "";
    private boolean leading;

    private enum Kind implements Tagged {
        OFFER(0),
        OVERLOAD(1),
        PART_OF_OFFER(2),
        /** Of a message, with its reason. */
        REFUSAL(3);

        private final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    interface Refusals {
        void accept(long nonce, Answer.Failed<?> refusal);
    }

    /** @param onRefusal takes the calls of this member's that the leader has refused */
    ToLeader(
            NodeContext context,
            Mesh mesh,
            RegistryState state,
            ReplicatedLog log,
            Lineage lineage,
            Proposer proposer,
            Admissions admissions,
            Endings endings,
            Refusals onRefusal) {
        this.context = context;
        this.mesh = mesh;
        this.state = state;
        this.log = log;
        this.lineage = lineage;
        this.proposer = proposer;
        this.admissions = admissions;
        this.endings = endings;
        this.onRefusal = onRefusal;
        env = context.env();
        messageLimits = new MessageLimits(env, state);
        turnstile = new Turnstile(env, state, proposer);
    }

    void onNewLeader(String name, boolean isSelf) {
        leader = name;
        leading = isSelf;
        turnstile.reset();
        messages.clear();
        admissions.onNewLeader();
    }

    long onTick(long nowNs, int openCalls) {
        if (!messages.isEmpty() && nowNs >= logMessagesAtNs) {
            logMessagesAtNs = nowNs + LOG_MESSAGES_EVERY_NS;
            messages.forEach(call -> begin(call, Turnstile.UNJUDGED));
            messages.clear();
        }
        if (!offers.isEmpty() && nowNs >= offerAtNs) {
            offerAtNs = nowNs + Math.min(longestGatherNs(), openCalls * GATHER_NS_PER_OPEN_CALL);
            offers.flush();
        }
        if (!refusals.isEmpty() && nowNs >= refuseAtNs) {
            refuseAtNs = nowNs + REFUSE_EVERY_NS;
            refusals.flush();
        }
        return Math.min(
                Math.min(
                        offers.isEmpty() ? Long.MAX_VALUE : offerAtNs,
                        refusals.isEmpty() ? Long.MAX_VALUE : refuseAtNs),
                messages.isEmpty() ? Long.MAX_VALUE : logMessagesAtNs);
    }

    void onMark(long nonce) {
        turnstile.onMark(nonce);
    }

    @Override
    public void offer(Command command, long version) {
        Link link = mesh.link(leader, Role.REGISTRY);
        if (founds(command)) {
            // An empty group may have no leader until each member has been told.
            mesh.links(Role.REGISTRY).forEach(member -> forward(command, version, member));
            found();
        } else if (leading) {
            admit(command, version, onRefusal);
        } else if (link != null) {
            forward(command, version, link);
        }
    }

    private void forward(Command command, long version, Link member) {
        Command.write(offer.clear(), command);
        offer.varint(version);
        if (command instanceof Command.Call call && offer.length() > LONGEST_OFFER_BYTES) {
            LongOffers.split(call.nonce(), offer)
                    .forEach(part -> send(member, out -> part.write(out.choice(Kind.PART_OF_OFFER))));
        } else {
            send(member, out -> out.choice(Kind.OFFER).raw(offer.array(), 0, offer.length()));
        }
    }

    private void send(Link member, Consumer<Writer> write) {
        boolean beginsNext = offers.add(member, write);
        if (beginsNext) {
            offerAtNs = env.nowNs() + longestGatherNs();
        }
    }

    private long longestGatherNs() {
        return mesh.registryDistance().gatherNs(LONGEST_GATHER_NS);
    }

    @Override
    public boolean mayAcknowledge(Command command) {
        if (log.isInDoubt()) {
            return false;
        }
        // These two are the way on when most cells are gone for good.
        boolean needsNoCells = command instanceof Command.Call call
                && (call.write() instanceof Write.RemoveCell || call.write() instanceof Write.FenceBroker);
        return command instanceof Command.Mark
                || addsMember(command)
                || (needsNoCells ? lineage.isFollowedByABroker() : lineage.isFollowed());
    }

    @Override
    public String whyNot(Command command) {
        if (log.isInDoubt()) {
            return IN_DOUBT;
        }
        if (founds(command) && lineage.isFollowedByABroker() && !lineage.isFollowedByHalfTheCells()) {
            return lineage.whyNotFollowed();
        }
        if (state.isBlank() && !founds(command)) {
            return "this member of the registry " + lineage.trouble();
        }
        return !mayAcknowledge(command) ? lineage.whyNotFollowed() : "no majority of the registry answered in time";
    }

    /** It needs no follower, since nobody dials a member that the catalog lacks. */
    private static boolean addsMember(Command command) {
        return command instanceof Command.Call call
                && call.write() instanceof Write.PutNode(Node node)
                && node.has(Role.REGISTRY);
    }

    private boolean lacksWitness(Command command) {
        return !(command instanceof Command.Mark) && !addsMember(command) && !lineage.isFollowedByAnybody();
    }

    /** Whether it is an operator's call to begin the catalog, and there is none yet. */
    private boolean founds(Command command) {
        return state.isBlank() && command instanceof Command.Call call && call.write() instanceof Write.FoundCluster;
    }

    /** The call itself is offered again, and is answered like any other once the catalog exists. */
    private void found() {
        if (lineage.isBehind() || !lineage.isFollowedByABroker() || !lineage.isFollowedByHalfTheCells()) {
            return;
        }
        if (log.lacksFounder()) {
            log.letFound(0);
        } else if (log.isLeader()) {
            int level = Math.max(context.levels().lowest(), mesh.levels().highestInCommon());
            log.submit(Command.toLogEntry(FirstCatalog.commands(context.seeds(), env.wallMs(), level)), _ -> {});
        }
    }

    void onMessage(Link from, Reader in) {
        if (from.role() != Role.REGISTRY) {
            throw new MalformedException("only members propose");
        }
        while (in.remaining() > 0) {
            switch (in.choice(Kind.values())) {
                case OFFER -> onOffer(from, Command.read(in), in.varint());
                case PART_OF_OFFER -> {
                    Reader whole = longOffers.join(LongOffers.Part.read(in));
                    if (whole != null) {
                        onOffer(from, Command.read(whole), whole.varint());
                    }
                }
                case OVERLOAD -> onRefusal.accept(in.u64(), OVERLOAD);
                case REFUSAL -> onRefusal.accept(in.u64(), new Answer.Failed<>(in.choice(Problem.values()), in.text()));
            }
        }
    }

    private void onOffer(Link from, Command command, long judgedAtVersion) {
        if (!(command instanceof Command.Awaited)) {
            throw new MalformedException("members propose only for their callers");
        }
        if (founds(command)) {
            found();
        } else if (leading) {
            proposer.announceCommits(Calls.WRITE_TIMEOUT_NS);
            admit(command, judgedAtVersion, (nonce, refusal) -> refusals.add(from, out -> write(out, nonce, refusal)));
        }
    }

    private static void write(Writer out, long nonce, Answer.Failed<?> refusal) {
        if (refusal.equals(OVERLOAD)) {
            out.choice(Kind.OVERLOAD).u64(nonce);
        } else {
            out.choice(Kind.REFUSAL).u64(nonce).choice(refusal.problem()).text(refusal.message());
        }
    }

    private void admit(Command command, long judgedAtVersion, Refusals refuse) {
        if (command instanceof Command.Call call && endings.holdsBack(call)) {
            return;
        }
        if (command instanceof Command.Call call && call.write() instanceof Write.SendMessage message) {
            try {
                messageLimits.admit(call.requestId(), message);
                endings.onAdmitted(call, message);
                messages.add(call);
            } catch (RefusedException e) {
                refuse.accept(call.nonce(), e.toAnswer());
            }
        } else if (command instanceof Command.Call call) {
            admissions.admit(call, () -> begin(call, judgedAtVersion), () -> refuse.accept(call.nonce(), OVERLOAD));
        } else {
            begin(command, judgedAtVersion);
        }
    }

    private void begin(Command command, long judgedAtVersion) {
        if (command instanceof Command.Call call && state.wasUsed(call.requestId())) {
            // The log gives the first answer in place of this one, for as long as it has that.
            String why =
                    "a write under this key was answered before, and may have been applied, but that answer is no longer kept."
                            + " Nothing was done again. Read the present state before you send it under a new key";
            proposer.propose(new Command.Refuse(call, Problem.ANSWER_FORGOTTEN, why));
        } else if (lacksWitness(command)) {
            env.counters().dropped("unwitnessed_write").increment();
        } else if (command instanceof Command.Call call && Turnstile.guards(call.write())) {
            turnstile.admit(call, judgedAtVersion);
        } else {
            proposer.propose(Command.forLog(command));
        }
    }
}
