package com.stagecast.relay.server.canary;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.ListenerStats;
import com.stagecast.relay.sdk.listen.Voice;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A cell's canary: the SDK's own listener, which comes in by a door like any other and hears a real room. Every voice
 * server has one, and in each cell one of them is awake. It needs a thread of its own: the next one wakes just after a
 * server is lost, and the SDK's first run would then hold up a survivor's audio.
 */
public final class Canary implements Machine {
    private static final long LOOK_EVERY_NS = Timing.SECOND;

    /** Longer than a failover or a change of rooms takes. */
    private static final long DEAF_AFTER_NS = 3 * Timing.SECOND;

    /** It then tries another room, and is there before it would read as quiet. */
    private static final long SILENT_AFTER_NS = 900 * Timing.MS;

    /** It then starts afresh in the best room, so that it also shows whether the cell still takes joins. */
    private static final long STAY_NS = 30 * Timing.SECOND;

    private final Env env;
    private final NodeContext context;
    private final CanaryTokens tokens;
    private final Lookout lookout;
    private final Counters counters;
    private @Nullable Visit visit;
    private long lookAtNs;
    private long wellNs;
    private long frameNs;

    private static final class Visit {
        final ListenerMachine listener;
        final long room;
        final long untilNs;
        long lostCounted;

        Visit(ListenerMachine listener, long room, long untilNs) {
            this.listener = listener;
            this.room = room;
            this.untilNs = untilNs;
        }
    }

    /** The context is the voice server's, whose counters also get the canary's findings. */
    public Canary(Env env, NodeContext context, CanaryTokens tokens, VoiceServer voice) {
        this.env = env;
        this.context = context;
        this.tokens = tokens;
        lookout = new Lookout(context.self().cell(), voice);
        counters = context.env().counters();
        lookAtNs = env.nowNs() + DEAF_AFTER_NS; // A server that has just started has not yet heard of the others.
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (visit != null) {
            visit.listener.onDatagram(from, datagram);
        }
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs >= lookAtNs) {
            lookAtNs = nowNs + DEAF_AFTER_NS; // in case no answer comes
            long room = visit == null ? 0 : visit.room;
            boolean isSilent = visit != null
                    && visit.listener.state() == ListenerState.LISTENING
                    && visit.listener.stats().silentNs() > SILENT_AFTER_NS;
            context.env().post(() -> {
                Lookout.View view = lookout.look(room, isSilent, nowNs);
                env.post(() -> show(follow(view, isSilent, env.nowNs())));
            });
        }
        return visit == null ? lookAtNs : Math.min(lookAtNs, visit.listener.onTick());
    }

    /** On the voice thread, whose reports must not find it between two states. */
    private void show(CanaryState state) {
        context.env().post(() -> state.show(counters));
    }

    private CanaryState follow(Lookout.View view, boolean isSilent, long nowNs) {
        lookAtNs = nowNs + LOOK_EVERY_NS;
        if (visit == null) {
            wellNs = nowNs;
        } else {
            measure(visit, nowNs);
            boolean over = nowNs >= visit.untilNs || visit.listener.state() == ListenerState.ENDED;
            Room best = view.best();
            boolean mayHearMore = isSilent
                    && best != null
                    && best.id() != visit.room
                    && !best.floor().speaker().isEmpty();
            if (over || mayHearMore || !view.awake() || !view.mayStay()) {
                visit.listener.leave();
                visit = null;
            }
        }
        if (visit == null && view.awake() && view.best() != null) {
            visit = join(view.best(), view.servers(), nowNs);
        }
        if (visit == null) {
            counters.get("canary_frame_age_ms").set(0);
            return view.awake() ? CanaryState.IDLE : CanaryState.NONE;
        } else if (nowNs - wellNs > DEAF_AFTER_NS) {
            return CanaryState.DEAF;
        }
        return nowNs - frameNs < DEAF_AFTER_NS ? CanaryState.HEARING : CanaryState.QUIET;
    }

    private void measure(Visit current, long nowNs) {
        ListenerStats stats = current.listener.stats();
        counters.get("canary_frames_lost_total").add(Math.max(0, stats.lost() - current.lostCounted));
        current.lostCounted = Math.max(current.lostCounted, stats.lost());
        counters.get("canary_frame_age_ms").set(stats.ageNs() / Timing.MS);
        wellNs = current.listener.state() == ListenerState.LISTENING ? nowNs : wellNs;
    }

    private Visit join(Room room, List<Address> servers, long nowNs) {
        String cell = context.self().cell();
        ListenerMachine listener = new ListenerMachine(
                new Cage(env, Set.copyOf(servers), new Counters()),
                new Relay(servers, context.identity().trust()),
                tokens.mint(room.name()),
                ListenerOptions.DEFAULT.preferring(cell),
                new Ear());
        return new Visit(listener, room.id(), nowNs + STAY_NS);
    }

    /** It takes a stage as a player does. Otherwise each talk room that it visits would take up a mixer. */
    private final class Ear implements ListenerEvents {
        private final Counter frames = counters.get("canary_frames_total");

        @Override
        public void onFrame(Frame frame) {
            frames.increment();
            frameNs = env.nowNs();
        }

        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            onFrame(frame);
        }
    }
}
