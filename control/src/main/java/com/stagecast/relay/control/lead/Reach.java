package com.stagecast.relay.control.lead;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Set;
import java.util.TreeSet;

/**
 * The peers of one {@link Duty} that a member reaches. What lies between its two sets counts neither for nor against a
 * member, so a peer that dies, starts or loses packets makes none look better than another.
 *
 * @param answering the peers that have answered lately
 * @param steady those of them that have missed no ping for a good while
 */
record Reach(Set<String> answering, Set<String> steady) {
    /** Longer than a restarted node takes to dial every member. */
    static final long STEADY_NS = 3 * Timing.SECOND;

    static Reach of(Node self, Mesh mesh, Duty duty) {
        Reach reach = new Reach(new TreeSet<>(), new TreeSet<>());
        if (duty.role() == Role.REGISTRY && self.has(Role.REGISTRY)) { // A member has no link to itself.
            reach.answering.add(self.name());
            reach.steady.add(self.name());
        }
        for (Link link : mesh.links(duty.role())) {
            if (link.isAnswering()) {
                reach.answering.add(duty.peer(link.node(), link.cell()));
            }
            if (link.steadyNs() >= STEADY_NS) {
                reach.steady.add(duty.peer(link.node(), link.cell()));
            }
        }
        return reach;
    }

    void write(Writer out) {
        out.list(answering, Writer::text).list(steady, Writer::text);
    }

    static Reach read(Reader in) {
        return new Reach(new TreeSet<>(in.list(Reader::text)), new TreeSet<>(in.list(Reader::text)));
    }
}
