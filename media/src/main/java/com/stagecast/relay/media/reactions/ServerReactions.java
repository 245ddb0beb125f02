package com.stagecast.relay.media.reactions;

import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.reactions.ReactionMessage;
import com.stagecast.relay.core.reactions.ReactionMessage.Row;
import com.stagecast.relay.core.reactions.Tallies;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A voice server's running counts of its listeners' reactions. It sends a room's row up both lanes when that has changed, and then
 * less and less often for as long as the room is open. Nothing answers a row.
 */
public final class ServerReactions {
    private static final long SEND_EVERY_NS = 250 * Timing.MS;
    private static final long LONGEST_REPEAT_NS = 8 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Long2ObjectMap<Counts> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final Batches batches = new Batches(Topic.REACTIONS);

    private long sendAtNs;

    private static final class Counts {
        final long source;
        final long[] byPlace;
        long changedNs;
        long dueNs;

        Counts(long source, int names) {
            this.source = source;
            byPlace = new long[names];
        }
    }

    /** @param onTotals takes what either lane says of a room, which may be less than it or the other has said */
    public ServerReactions(Env env, Mesh mesh, BiConsumer<Long, ReactionTotals> onTotals) {
        this.env = env;
        this.mesh = mesh;
        mesh.on(Topic.REACTIONS, (from, in) -> {
            while (in.remaining() > 0) {
                if (from.role() != Role.BRIDGE
                        || !(ReactionMessage.read(in)
                                instanceof ReactionMessage.Totals(long room, List<Long> counts))) {
                    throw new MalformedException("only totals come to a voice server, from its bridges");
                }
                if (mesh.catalog().room(room) != null) {
                    onTotals.accept(room, new ReactionTotals(Tallies.named(names(room), counts)));
                }
            }
        });
    }

    public List<String> names(long room) {
        return mesh.catalog().signals().reactions(room);
    }

    public void add(long room, Signals.Count reaction) {
        List<String> names = names(room);
        int place = names.indexOf(reaction.name());
        if (place < 0 || mesh.catalog().room(room) == null) {
            env.counters().dropped("unknown_reaction").add(reaction.count());
            return;
        }
        Counts counts =
                byRoom.computeIfAbsent(room, _ -> new Counts(env.random().nextLong(), names.size()));
        counts.byPlace[place] += reaction.count();
        counts.changedNs = env.nowNs();
        counts.dueNs = 0;
        env.counters().get("reactions_total").add(reaction.count());
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        if (byRoom.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= sendAtNs) {
            sendAtNs = nowNs + SEND_EVERY_NS;

            byRoom.long2ObjectEntrySet().removeIf(each -> !sendIfDue(each.getLongKey(), each.getValue(), nowNs));
            batches.flush();
        }
        return sendAtNs;
    }

    /** Says whether the room is still open. */
    private boolean sendIfDue(long room, Counts counts, long nowNs) {
        if (nowNs < counts.dueNs) {
            return true;
        }
        counts.dueNs = nowNs + Math.min(nowNs - counts.changedNs, LONGEST_REPEAT_NS);
        Row row = new Row(
                room, counts.source, Arrays.stream(counts.byPlace).boxed().toList());
        mesh.links(Role.BRIDGE).forEach(bridge -> batches.add(bridge, row::write));
        return !mesh.catalog().hasEnded(room);
    }
}
