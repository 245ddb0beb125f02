package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.admit.AdmissionQueue.Passage;
import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.media.voice.load.Headroom;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Locale;
import java.util.function.Supplier;

/** One thread's admission queues, and the rules for when they move: by the server's seats, and by how this thread's audio fares. */
public final class Gate {
    /** A second of a stampede, which is longer than a healthy commit takes. */
    private static final int MAX_JOINING = 2048;

    /** For joins by token. */
    public final AdmissionQueue queue;

    /** For apps that restore a ticket. They cost a fraction of a token's join, and need no free seat. */
    public final AdmissionQueue restores;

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
        restores = new AdmissionQueue(env, this::passageWithSeat);
    }

    /** One who shows a receipt may still have a seat in the cell, and so need no free one. */
    public AdmissionQueue queueFor(boolean hasReceipt) {
        return hasReceipt && !vacancy.get().hasSeat() ? restores : queue;
    }

    /** Whether joins could use the time or the bandwidth that this thread spends on audio. */
    public boolean lacksTime() {
        return pace.wasRushed() || headroom.isFull();
    }

    public boolean lacksSeats() {
        return !vacancy.get().hasSeat();
    }

    public QueueState state() {
        return queue.state().plus(restores.state());
    }

    /** 0, or how long the holder of a ticket is to stay away. A standby is never queued, since it may be all that keeps its listener hearing. */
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
        if ((Pace.isLate(queue.waitNs()) && vacancy.get().hasSeat()) || Pace.isLate(restores.waitNs())) {
            pace.onRush();
        }
        if (vacancy.get().isCellRushed()) {
            pace.onRushInCell();
        }
        step(queue, passage(), nowNs);
        step(restores, passageWithSeat(), nowNs);
    }

    private void step(AdmissionQueue joins, Passage passage, long nowNs) {
        if (joins.size() > 0) {
            counters.get("admission_ms_total:" + passage.name().toLowerCase(Locale.ROOT))
                    .add(Pace.STEP_NS / Timing.MS);
        }
        joins.setHandOverNs(vacancy.get().handOverNs());
        joins.step(nowNs);
    }

    private Passage passage() {
        Vacancy now = vacancy.get();
        if (!now.hasSeat()) {
            return now.hasSeatElsewhere() ? Passage.DIVERTED : Passage.SHUT;
        }
        Passage passage = passageWithSeat();
        return passage == Passage.SLOW && now.hasIdlePeers() ? Passage.DIVERTED : passage;
    }

    private Passage passageWithSeat() {
        if (vacancy.get().joining() >= MAX_JOINING) {
            return Passage.SHUT;
        }
        return pace.staysBehind() ? Passage.SLOW : Passage.OPEN;
    }
}
