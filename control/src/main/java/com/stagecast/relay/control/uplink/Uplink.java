package com.stagecast.relay.control.uplink;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.fence.RoomServerList;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A room server's side of its links to the registry. It passes fence messages between the cell's voters and the
 * registry, which needs no majority of the directory, and answers the registry's {@link Question}s.
 */
public final class Uplink {
    /** Many seconds' worth of the requests of bridges that have just started. */
    private static final int MAX_LEASE_REQUESTS = 256;

    /** Askers cannot tell each other's queue from distance, so they are told when a question has waited this long. */
    private static final long BEHIND_NS = 50 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final CellRecords records;
    private final QualityPolls polls;
    private final CellReport report;
    private final ReadQueue reads;
    private final RoomServerList roomServers;
    private final SequencedMap<Long, Link> leaseRequests = new LinkedHashMap<>();
    private final Map<String, Reported> reported = new HashMap<>();
    private final Writer out = new Writer();
    private long warnAtNs;

    /** @param isAll whether the version covers the voter's reports from before this room server started too */
    private record Reported(long version, boolean isAll) {
        Reported and(Reported other) {
            return new Reported(Math.max(version, other.version), isAll || other.isAll);
        }
    }

    private Uplink(NodeContext context, Mesh mesh, CellRecords records) {
        this.env = context.env();
        this.mesh = mesh;
        this.records = records;
        polls = new QualityPolls(env, mesh);
        report = new CellReport(mesh);
        reads = new ReadQueue(env, records);
        roomServers = new RoomServerList(mesh, context.self().cell());
    }

    /** Takes over the mesh's topics {@code FENCE}, {@code CELL} and {@code QUALITY}. */
    public static Uplink serve(NodeContext context, Mesh mesh, CellRecords records) {
        Uplink uplink = new Uplink(context, mesh, records);
        mesh.tellWhetherLeads(records::isLeader);
        mesh.on(Topic.FENCE, uplink::onFence);
        mesh.on(Topic.CELL, uplink::onQuestion);
        return uplink;
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        return Math.min(polls.onTick(nowNs), Math.min(report.onTick(nowNs), reads.onTick(nowNs)));
    }

    /** A message with no reply in it says that questions are waiting for the directory. */
    public static boolean saysBehind(Reader message) {
        return message.remaining() == 0;
    }

    private void onFence(Link from, Reader in) {
        switch (FenceMessage.read(in)) {
            case FenceMessage.Progress progress -> relay(from, progress, restated -> restated);
            case FenceMessage.Sight sight -> relay(from, sight.progress(), sight::with);
            case FenceMessage.LeaseRequest request
            when from.role() != Role.REGISTRY -> {
                leaseRequests.put(request.nonce(), from);
                if (leaseRequests.size() > MAX_LEASE_REQUESTS) {
                    leaseRequests.pollFirstEntry();
                    env.counters().dropped("unanswered_lease_request").increment();
                }
                tellRegistry(request);
                remind(from, request.nonce());
            }
            case FenceMessage.LeaseGrant grant
            when from.role() == Role.REGISTRY -> {
                Link bridge = leaseRequests.remove(grant.nonce());
                if (bridge != null) {
                    bridge.send(grant.write(out));
                }
            }
            default -> throw new MalformedException("not a fence message for a room server");
        }
    }

    /** Restates the report's time on this clock. */
    private void relay(Link from, FenceMessage.Progress progress, Function<FenceMessage.Progress, FenceMessage> as) {
        if (!progress.voter().equals(voterAt(from))) {
            throw new MalformedException("a voter reports only for itself");
        }
        if (from.clock().isKnown()) {
            long sentNs = from.clock().earliestLocalNs(progress.sentUs(), env.nowNs());
            Reported last = reported.get(progress.voter());
            report.add(
                    as.apply(new FenceMessage.Progress(
                            progress.voter(), progress.version(), sentNs / 1000, progress.isCaughtUp())),
                    progress.version(),
                    last == null ? 0 : last.version(),
                    env.nowNs());
            reported.merge(progress.voter(), new Reported(progress.version(), progress.isCaughtUp()), Reported::and);
        }
        if (progress.version() < roomServers.namedIn()
                && reported.values().stream().anyMatch(each -> each.version() >= roomServers.namedIn())) {
            from.send(new FenceMessage.ListInUse(mesh.catalog().version()).write(out));
        }
    }

    private void remind(Link voter, long nonce) {
        Reported known = reported.get(voterAt(voter));
        if (known != null && known.isAll()) {
            // This catalog may name a room server that the voter's does not.
            voter.send(new FenceMessage.Recollection(
                            nonce, Math.max(known.version(), mesh.catalog().version()))
                    .write(out));
        }
    }

    private static String voterAt(Link link) {
        return link.role() == Role.BRIDGE ? link.node() : Electorate.second(link.node());
    }

    private void tellRegistry(FenceMessage message) {
        message.write(out);
        mesh.links(Role.REGISTRY).forEach(member -> member.send(out));
    }

    private void onQuestion(Link from, Reader in) {
        if (from.role() != Role.REGISTRY) {
            throw new MalformedException("only the registry asks questions");
        }
        long nonce = in.u64();
        Question<?> question = Question.read(in);
        if (!records.isLeader()) {
            return;
        }
        if (env.waitedNs() + reads.waitedNs() > BEHIND_NS && env.nowNs() >= warnAtNs) {
            warnAtNs = env.nowNs() + BEHIND_NS;
            mesh.links(Role.REGISTRY).forEach(member -> member.send(out.clear().choice(Topic.CELL)));
        }
        switch (question) {
            case Question.Count count -> answer(from, nonce, count, () -> records.count(count.room()));
            case Question.Crowds crowds -> answer(from, nonce, crowds, () -> crowds(crowds.after()));
            case Question.Servers servers -> answer(from, nonce, servers, records::servers);
            case Question.Partners of -> reply(from, nonce, of, records.partners(of.server()));
            case Question.Members members -> reply(from, nonce, members, records.members());
            case Question.Quality quality -> polls.sum(nonce, quality, sum -> reply(from, nonce, quality, sum));
            case Question.OwnReport own -> polls.report(nonce, own, its -> reply(from, nonce, own, its));
            case Question.Builds builds -> reply(from, nonce, builds, builds());
            case Question.Presence since ->
                answer(
                        from,
                        nonce,
                        since,
                        () -> new Question.Presence.Reply(
                                records.era(), records.presence().read(since.room(), since.from())));
            case Question.Listeners page ->
                answer(from, nonce, page, () -> records.listeners(page.room(), page.after(), page.limit()));
            case Question.Hands page ->
                answer(from, nonce, page, () -> records.hands().page(page.room(), page.after(), page.limit()));
            case Question.HandEvents since ->
                answer(
                        from,
                        nonce,
                        since,
                        () -> new Question.Presence.Reply(
                                records.era(), records.hands().events.read(since.room(), since.from())));
            case Question.HandsOf of -> {
                if (records.era() != 0) {
                    reply(from, nonce, of, records.hands().of(of.room(), of.participants()));
                }
            }
            case Question.Find find -> answer(from, nonce, find, () -> records.find(find.room(), find.participant()));
            case Question.Listed listed -> {
                if (listed.era() != 0 && listed.era() == records.era()) {
                    reply(from, nonce, listed, records.listed(listed.room(), listed.participants()));
                }
            }
        }
    }

    private <R> void answer(Link to, long nonce, Question<R> question, Supplier<R> reply) {
        reads.add(nonce, standing -> reply(to, nonce, standing, question, reply.get()));
    }

    private List<CellRecords.Crowd> crowds(long after) {
        return records.rooms().stream()
                .filter(room -> room > after)
                .sorted()
                .map(room -> new CellRecords.Crowd(room, records.count(room)))
                .filter(crowd -> crowd.listeners() > 0)
                .limit(Question.Crowds.PAGE)
                .toList();
    }

    private Map<String, NodeBuild> builds() {
        Map<String, NodeBuild> builds = new TreeMap<>();
        for (Role role : List.of(Role.VOICE, Role.BRIDGE)) {
            mesh.links(role).forEach(link -> builds.put(link.node(), link.build()));
        }
        return builds;
    }

    private <R> void reply(Link to, long nonce, Question<R> question, R reply) {
        reply(to, nonce, Standing.of(records), question, reply);
    }

    private <R> int reply(Link to, long nonce, Standing standing, Question<R> question, R reply) {
        out.clear().bool(standing.isCurrent()).list(standing.unaccounted(), Writer::text);
        question.writeReply(out, reply);
        return ReplyParts.send(to, nonce, env.random().nextLong(), out);
    }
}
