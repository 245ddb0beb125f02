package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.stream.Account;
import com.stagecast.relay.media.stream.Testimony;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives the {@link Account} that a lost broker owes, for its successor. It may only have been cut off, with some listeners. But they heard
 * it through a bridge, so the lane has aired nothing in a time for which every one of its bridges says that it has passed nothing on.
 */
final class Inquest {
    /** The answers for so many fit a datagram. */
    private static final int ROOMS_AT_ONCE = 64;

    private final Mesh mesh;
    private final Lane lane;
    private final Map<Long, Finding> byRoom = new HashMap<>();
    private List<String> bridges = List.of();
    /** Before this, the lane may have had other bridges. */
    private long knowsBridgesSinceNs;

    private long askedNs;
    private long round;

    private static final class Finding {
        final Set<String> awaited;
        long fromNs;

        Finding(List<String> bridges, long fromNs) {
            awaited = new HashSet<>(bridges);
            this.fromNs = fromNs;
        }
    }

    Inquest(Mesh mesh, Lane lane) {
        this.mesh = mesh;
        this.lane = lane;
    }

    /** For each roll call. */
    void ask(List<Long> rooms, long nowNs) {
        List<String> listed = mesh.catalog().nodes(Role.BRIDGE).stream()
                .filter(bridge -> bridge.lane() == lane)
                .map(Node::name)
                .toList();
        knowsBridgesSinceNs = listed.equals(bridges) ? knowsBridgesSinceNs : nowNs;
        bridges = listed;
        askedNs = nowNs;
        round++;
        byRoom.clear();
        for (int first = 0; first < rooms.size(); first += ROOMS_AT_ONCE) {
            Writer question = new Writer().choice(Topic.LULLS).varint(round);
            for (long room : rooms.subList(first, Math.min(first + ROOMS_AT_ONCE, rooms.size()))) {
                byRoom.put(room, new Finding(bridges, knowsBridgesSinceNs));
                question.varint(room);
            }
            for (String bridge : bridges) {
                Link link = mesh.link(bridge, Role.BRIDGE);
                if (link != null) {
                    link.send(question);
                }
            }
        }
    }

    /** The answer was made between the question and now, so each end of its lull is taken at the worst. */
    void onAnswer(Link from, Reader in, long nowNs, List<? extends Testimony> hearers) {
        if (from.role() != Role.BRIDGE) {
            throw new MalformedException("only bridges tell of lulls");
        }
        boolean isCurrent = in.varint() == round;
        long toNs = askedNs - Timing.MAX_AGE_NS; // frames of a later time may still have been on their way
        while (isCurrent && in.remaining() > 0) {
            long room = in.varint();
            long lullNs = in.count() * Timing.MS;
            Finding finding = byRoom.get(room);
            if (finding != null && finding.awaited.remove(from.node())) {
                finding.fromNs = Math.max(finding.fromNs, nowNs - lullNs + Timing.MS);
                if (finding.awaited.isEmpty() && finding.fromNs < toNs) {
                    Account.Span lull = new Account.Span(finding.fromNs, toNs);
                    Account account = new Account(lane, List.of(), lull, new Account.Span(toNs, toNs));
                    hearers.forEach(hearer -> hearer.onAccount(room, account));
                }
            }
        }
    }
}
