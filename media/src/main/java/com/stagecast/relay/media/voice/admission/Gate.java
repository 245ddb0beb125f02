package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.mesh.Guests;
import com.stagecast.relay.media.voice.load.Headroom;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Decides for one thread, before any costly work, whether to take another handshake. */
public final class Gate {
    /** About 100 ms of key exchanges and signature checks for one core. More would only wait. */
    private static final int MAX_CHECKING = 384;

    /** A second of a stampede, which is longer than a healthy commit takes. */
    private static final int MAX_JOINING = 2048;

    private final Pace pace;
    private final Headroom headroom;
    private final Supplier<Vacancy> vacancy;
    private final Consumer<Boolean> onTurnedAway;
    private final Turns turns = new Turns();

    /** {@code onTurnedAway} is told of each who must wait, and whether they got a turn. */
    public Gate(Pace pace, Headroom headroom, Supplier<Vacancy> vacancy, Consumer<Boolean> onTurnedAway) {
        this.pace = pace;
        this.headroom = headroom;
        this.vacancy = vacancy;
        this.onTurnedAway = onTurnedAway;
    }

    /** 0 if a join can be taken, given how many hellos are being decrypted, and otherwise how long until its turn. */
    public long busyForNs(int opening, long nowNs) {
        Vacancy now = vacancy.get();
        boolean hasTime = opening + now.checking() < MAX_CHECKING && !pace.isBehind();
        if (now.hasSeat() && !headroom.isFull() && hasTime && now.joining() < MAX_JOINING) {
            return 0;
        }
        pace.share.onRefusal();
        if (now.hasSeat()) {
            pace.onRush();
        } else if (now.hasSeatElsewhere()) {
            return Guests.ELSEWHERE;
        }
        onTurnedAway.accept(!turns.isExhausted(nowNs));
        return turns.next(nowNs);
    }

    /** The same for a ticket, which is cheap and may be what keeps a listener hearing. */
    public long busyForTicketNs() {
        return vacancy.get().hasPlaceForStandby() ? 0 : Timing.SECOND;
    }

    public void onJoin() {
        pace.share.onJoin();
    }

    public void onStandby() {
        pace.share.onStandby();
    }

    public void onSeatTaken(long nowNs) {
        turns.onSeatTaken(nowNs);
    }

    public void step(long nowNs) {
        if (vacancy.get().hasSeat() && !headroom.isFull()) {
            turns.onRoom(nowNs);
        }
    }
}
