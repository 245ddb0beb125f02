package com.stagecast.relay.media.voice;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Listeners of one room who are sent the same body, one after another. A wave is the unit of encryption and of
 * staggering, and what a server that is on time sends between two looks at its socket.
 */
final class Wave {
    /** Under a millisecond of sending. */
    static final int CAPACITY = 128;

    final Broadcast broadcast;
    final Kind kind;

    final List<RemoteSeat> seats = new ArrayList<>();

    /** In the order of the seats. Standbys are sent to too seldom to be worth a copy. */
    final @Nullable Recipients recipients;

    /** The index in the backlog of the first frame that it has not been sent. */
    long next;

    /** When it must be sent something, as its listeners were promised. */
    long dueNs;

    /** Whether its last datagram had no room for all its frames. */
    boolean overflowed;

    /** How many of the seats are standbys, kept here so that sending reads no seat. */
    int standbys;

    boolean queued;
    long queuedNs;

    enum Kind {
        /** Gets every frame, and beacons between. */
        PLAYING,
        /** The same, and each datagram repeats the frames before it. */
        REPEATING,
        /** Gets only the first frame after a silence, which shows a listener that its own server missed it. */
        STANDING_BY
    }

    Wave(Broadcast broadcast, Kind kind) {
        this.broadcast = broadcast;
        this.kind = kind;
        recipients = kind == Kind.STANDING_BY ? null : new Recipients();
    }

    void add(RemoteSeat seat) {
        seat.wave = this;
        seat.indexInWave = seats.size();
        seats.add(seat);
        recount(seat);
        refresh(seat);
    }

    /** Takes note of whether a seat stands by. */
    void recount(RemoteSeat seat) {
        count(seat, seat.state() == Seat.State.STANDING_BY);
    }

    private void count(RemoteSeat seat, boolean asStandby) {
        standbys += Boolean.compare(asStandby, seat.countedAsStandby);
        seat.countedAsStandby = asStandby;
    }

    /** Takes note of a seat's address. */
    void refresh(RemoteSeat seat) {
        if (recipients != null) {
            recipients.set(seat.indexInWave, seat);
        }
    }

    void remove(RemoteSeat seat) {
        RemoteSeat last = seats.removeLast();
        if (last != seat) {
            seats.set(seat.indexInWave, last);
            last.indexInWave = seat.indexInWave;
            refresh(last);
        }
        count(seat, false);
        seat.wave = null;
    }
}
