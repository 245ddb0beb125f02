package com.stagecast.relay.bench.cli;

import static java.util.Objects.requireNonNull;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/** A voice server as its directory sees it: the real roster, with joins that come from no client. */
final class Committing implements Machine {
    private static final int MAX_JOINING = 512;

    private final Env env;
    private final Mesh mesh;
    private final Roster roster;
    private final BiConsumer<String, Receipt> onCommitted;
    private final Queue<String> waiting = new ArrayDeque<>();
    private long room;
    private Map<String, Receipt> receipts = Map.of();

    Committing(NodeContext context, BiConsumer<String, Receipt> onCommitted) {
        env = context.env();
        mesh = new Mesh(context, Role.VOICE);
        roster = new Roster(context, mesh);
        this.onCommitted = onCommitted;
    }

    /** @param shown the receipts of those who go on from one */
    void join(long roomId, Collection<String> participants, Map<String, Receipt> shown) {
        room = roomId;
        receipts = shown;
        waiting.addAll(participants);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        while (!waiting.isEmpty() && roster.joining() < MAX_JOINING) {
            String participant = waiting.remove();
            AtomicReference<Claim> claim = new AtomicReference<>();
            Claim.Holder holder = new Claim.Holder() {
                @Override
                public Receipt.Stamp stamp() {
                    return new Receipt.Stamp(0, 0);
                }

                @Override
                public void onCommitted(Receipt receipt) {
                    roster.takeUp(requireNonNull(claim.get())); // as a client's first ping does
                    onCommitted.accept(participant, receipt);
                }

                @Override
                public void onRefused(Reason reason) {
                    waiting.add(participant);
                }

                @Override
                public void onReplaced() {}
            };
            Receipt shown = receipts.get(participant);
            claim.set(
                    shown == null
                            ? roster.join(room, participant, null, env.nowNs(), holder)
                            : roster.rejoin(participant, shown, shown.generation() + 1, env.nowNs(), holder));
        }
        return Math.min(mesh.onTick(), roster.onTick());
    }
}
