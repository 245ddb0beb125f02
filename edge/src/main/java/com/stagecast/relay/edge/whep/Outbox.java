package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** Repeats the newest message about each player until its standby has it. */
final class Outbox {
    private static final long RESEND_NS = 100 * Timing.MS;
    private static final int TRIES = 20;

    private final Env env;
    private final Mesh mesh;
    private final Timers timers;
    private final Long2ObjectMap<Letter> unanswered = new Long2ObjectOpenHashMap<>();

    private record Letter(String node, long player, Message kind, Writer message) {}

    Outbox(Env env, Mesh mesh, Timers timers) {
        this.env = env;
        this.mesh = mesh;
        this.timers = timers;
    }

    void send(String node, long player, Message kind, Writer message) {
        Letter letter = new Letter(node, player, kind, message);
        unanswered.put(player, letter);
        attempt(letter, TRIES);
    }

    void onReceived(long player, Message kind) {
        Letter letter = unanswered.get(player);
        if (letter != null && letter.kind() == kind) {
            unanswered.remove(player);
        }
    }

    private void attempt(Letter letter, int triesLeft) {
        if (!letter.equals(unanswered.get(letter.player()))) {
            return;
        }
        Link link = mesh.link(letter.node(), Role.VOICE);
        if (link == null || triesLeft == 0) {
            unanswered.remove(letter.player());
            env.counters().dropped("standby_unreachable").increment();
            return;
        }
        link.send(letter.message());
        timers.after(RESEND_NS, () -> attempt(letter, triesLeft - 1));
    }
}
