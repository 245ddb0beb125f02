package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.admit.AdmissionQueue.Passage;
import com.stagecast.relay.media.voice.load.Headroom;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Locale;
import java.util.function.Supplier;

/** One thread's admission queue, and the rule for when it moves: by the server's seats, and by how this thread's audio fares. */
public final class Gate {
    /** A second of a stampede, which is longer than a healthy commit takes. */
    private static final int MAX_JOINING = 2048;

    public final AdmissionQueue queue;

    private final Counters counters;
    private final Pace pace;
    private final Headroom headroom;
    private final Supplier<Vacancy> vacancy;

    public Gate(Env env, Pace pace, Headroom headroom, Supplier<Vacancy> vacancy) {
        counters = env.counters();
        this.pace = pace;
        this.headroom = headroom;
        this.vacancy = vacancy;
        queue = new AdmissionQueue(env, this::passage);
    }

    /** 0, or how long the holder of a ticket is to stay away. It is never queued, since it costs little and may be all that keeps it hearing. */
    public long busyForTicketNs() {
        return vacancy.get().hasPlaceForStandby() ? 0 : Timing.SECOND;
    }

    public void onJoin() {
        pace.share.onJoin();
    }

    public void onStandby() {
        pace.share.onStandby();
    }

    public void step(long nowNs) {
        if (Pace.isLate(queue.waitNs()) && vacancy.get().hasSeat()) {
            pace.onRush();
        }
        if (vacancy.get().isCellRushed()) {
            pace.onRushInCell();
        }
        if (queue.size() > 0) {
            counters.get("admission_ms_total:" + passage().name().toLowerCase(Locale.ROOT))
                    .add(Pace.STEP_NS / Timing.MS);
        }
        queue.step(nowNs);
    }

    private Passage passage() {
        Vacancy now = vacancy.get();
        if (!now.hasSeat() || headroom.isFull()) {
            return now.hasSeatElsewhere() ? Passage.DIVERTED : Passage.SHUT;
        } else if (now.joining() >= MAX_JOINING) {
            return Passage.SHUT;
        }
        return pace.isBehind() ? Passage.SLOW : Passage.OPEN;
    }
}
