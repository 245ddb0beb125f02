package com.stagecast.relay.media.vote;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/** A bridge's part in leases: its own {@link Voter}, and the way between the brokers and its {@linkplain Electorate seconds}. */
public final class Teller {
    /** A lease's length of the requests of 200 brokers. */
    private static final int MAX_REQUESTS = 1024;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Voter voter;
    private final SequencedMap<Long, Request> byTicket = new LinkedHashMap<>();
    private final Writer out = new Writer();

    /** A nonce means nothing to an asker that has restarted, so it is answered only in its own session. */
    private record Request(Link asker, int session, long nonce) {}

    public Teller(Env env, Mesh mesh, Node self) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        voter = new Voter(env, mesh, self, Role.BRIDGE, new RoomServers(mesh, self.cell()));
    }

    public void onMessage(Link from, Reader in) {
        FenceMessage message = FenceMessage.read(in);
        if (message instanceof FenceMessage.LeaseRequest(long nonce)) {
            pass(new Request(from, from.sessions(), nonce), from.role() == Role.BROKER ? seconds() : brokersFor(from));
        } else if (message instanceof FenceMessage.LeaseGrant grant) {
            passBack(from, grant);
        }
        if (from.role() != Role.VOICE) {
            voter.onMessage(from, message);
        }
    }

    public long onTick() {
        return voter.onTick();
    }

    private void pass(Request request, List<Link> to) {
        if (!to.isEmpty()) {
            long ticket = env.random().nextLong();
            byTicket.put(ticket, request);
            if (byTicket.size() > MAX_REQUESTS) {
                byTicket.pollFirstEntry();
            }
            new FenceMessage.LeaseRequest(ticket).write(out);
            to.forEach(link -> link.send(out));
        }
    }

    private void passBack(Link from, FenceMessage.LeaseGrant grant) {
        Request request = byTicket.get(grant.nonce());
        if (request != null && request.asker().sessions() == request.session()) {
            FenceMessage answer = from.role() == Role.VOICE
                    ? new FenceMessage.Vote(from.node(), request.nonce(), grant.version())
                    : new FenceMessage.LeaseGrant(request.nonce(), grant.version());
            request.asker().send(answer.write(out));
        }
    }

    private List<Link> seconds() {
        Cell cell = mesh.catalog().cell(self.cell());
        return cell == null
                ? List.of()
                : cell.seconds(self.lane()).stream()
                        .map(second -> mesh.link(second, Role.VOICE))
                        .filter(Objects::nonNull)
                        .toList();
    }

    private List<Link> brokersFor(Link asker) {
        return seconds().contains(asker) ? mesh.links(Role.BROKER) : List.of();
    }
}
