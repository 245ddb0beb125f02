package com.stagecast.relay.media.voice;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Listeners of one room who are sent the same body, one after another. A wave is the unit of encryption, of staggering
 * and of failover, and what a server that is on time sends between two looks at its socket.
 */
final class Wave {
    /** Under a millisecond of sending. */
    static final int CAPACITY = 128;

    final Broadcast broadcast;

    /** Which frames each datagram repeats, as in a ping. */
    final int repeats;

    /** The server that its listeners sit on, if this one only stands by for them. Otherwise empty. */
    final String behind;

    final List<RemoteSeat> seats = new ArrayList<>();

    /** In the order of the seats. Standbys are sent to too seldom to be worth a copy. */
    final @Nullable Recipients recipients;

    /** Whether it gets every frame, and beacons between. One that stands by does so only while its server is absent. */
    boolean plays = true;

    /** The index in the backlog of the first frame that it has not been sent. */
    long next;

    /** While frames are shed: how many it has been sent since the last were left out. */
    int run;

    /** Whether frames were left out just before {@link #next}, which may then lie ahead of the backlog. */
    boolean skips;

    /** When it must be sent something, as its listeners were promised. */
    long dueNs;

    /** How many of the seats are standbys, kept here so that sending reads no seat. */
    int standbys;

    boolean queued;
    long queuedNs;

    Wave(Broadcast broadcast, int repeats, String behind) {
        this.broadcast = broadcast;
        this.repeats = repeats;
        this.behind = behind;
        recipients = standsBy() ? null : new Recipients();
    }

    boolean standsBy() {
        return !behind.isEmpty();
    }

    boolean isFor(int wantedRepeats, String server) {
        return repeats == wantedRepeats && behind.equals(server);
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
