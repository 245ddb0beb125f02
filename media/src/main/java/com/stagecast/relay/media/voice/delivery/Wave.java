package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Listeners of one room who are sent the same body, one after another. A wave is the unit of encryption, of staggering
 * and of failover, and what a server that is on time sends between two looks at its socket.
 */
public final class Wave {
    /** Under a millisecond of sending. */
    static final int CAPACITY = 128;

    final Schedule schedule;

    /** Which frames each datagram repeats, as in a ping. */
    final int repeats;

    /** See {@link Request#FAR}. */
    final boolean isFar;

    /** The server that its listeners sit on, if this one only stands by for them. Otherwise empty. */
    final String behind;

    final List<Member> members = new ArrayList<>();

    /** In the order of the members. Standbys are sent to too seldom to be worth a copy. */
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

    /** How many of the members are standbys, kept here so that sending reads no member. */
    int standbys;

    /** While it stands by: the index in the backlog of a {@linkplain SteppingStones stepping stone} that it is owed, or -1. */
    long stone = -1;

    boolean queued;
    long queuedNs;

    /** Decides what a wave is sent. */
    interface Schedule {
        /** Sends a queued wave its frames, or a beacon. */
        void send(Wave wave, long nowNs);

        /** Has a wave that stands by play, from the frames that came at the given time. */
        void start(Wave wave, long sinceNs, long nowNs);

        /** Ends that, except for those who have asked for cover meanwhile, or whom their server has forgotten. */
        void stop(Wave wave, boolean forgotten, long nowNs);
    }

    /** A listener, as far as sending to it goes. It is in one wave at a time. */
    public abstract static class Member {
        private final Session session;
        private final long tagHigh;
        private final long tagLow;

        @Nullable
        Wave wave;

        private int indexInWave;
        private boolean countedAsStandby;

        protected Member(Session session, Random random) {
            this.session = session;
            tagHigh = random.nextLong();
            tagLow = random.nextLong();
        }

        /** Whether its seat is on another server. */
        protected abstract boolean isStandby();

        /** Its wave played for an absent server, which is back, and may have forgotten its listeners. */
        protected abstract void onWaveStops(boolean forgotten, long nowNs);

        public final Session session() {
            return session;
        }

        /** What the listener needs to open its audio. */
        public final AudioKeys keys(byte[] roomKey) {
            return new AudioKeys(roomKey, tagHigh, tagLow);
        }

        public final boolean plays() {
            return wave != null && wave.plays;
        }

        /** Whether it plays only because its own server is absent. */
        protected final boolean playsUnasked() {
            return wave != null && wave.plays && wave.standsBy();
        }

        public final void moveTo(Address address) {
            session.moveTo(address);
            if (wave != null) {
                wave.refresh(this);
            }
        }

        /** Call it when {@link #isStandby} may have changed. */
        protected final void recount() {
            if (wave != null) {
                wave.recount(this);
            }
        }

        final Recipients copyTo(Recipients recipients, int index) {
            return recipients.set(index, session, tagHigh, tagLow);
        }
    }

    Wave(Schedule schedule, int repeats, String behind) {
        this.schedule = schedule;
        this.repeats = repeats & ~Request.FAR;
        isFar = isFar(repeats, behind);
        this.behind = behind;
        recipients = standsBy() ? null : new Recipients();
    }

    boolean standsBy() {
        return !behind.isEmpty();
    }

    boolean isFor(int wantedRepeats, String server) {
        return repeats == (wantedRepeats & ~Request.FAR)
                && isFar == isFar(wantedRepeats, server)
                && behind.equals(server);
    }

    private static boolean isFar(int repeats, String behind) {
        return (repeats & Request.FAR) != 0 && !behind.isEmpty();
    }

    void add(Member member) {
        member.wave = this;
        member.indexInWave = members.size();
        members.add(member);
        recount(member);
        refresh(member);
    }

    /** Takes note of whether a member stands by. */
    void recount(Member member) {
        count(member, member.isStandby());
    }

    private void count(Member member, boolean asStandby) {
        standbys += Boolean.compare(asStandby, member.countedAsStandby);
        member.countedAsStandby = asStandby;
    }

    /** Takes note of a member's address. */
    void refresh(Member member) {
        if (recipients != null) {
            member.copyTo(recipients, member.indexInWave);
        }
    }

    void remove(Member member) {
        Member last = members.removeLast();
        if (member.indexInWave < members.size()) {
            members.set(member.indexInWave, last);
            last.indexInWave = member.indexInWave;
            refresh(last);
        }
        count(member, false);
        member.wave = null;
    }
}
