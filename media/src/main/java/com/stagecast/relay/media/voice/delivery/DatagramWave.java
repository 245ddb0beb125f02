package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.media.voice.load.Thinning;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.FrameHead;
import org.jspecify.annotations.Nullable;

/** A wave of native listeners, who share one encrypted body. Its form is the repeats of their pings, above those {@link Broadcast#LARGEST_BUNDLES}, above that their thinning, and at the top their {@link Interests} and whether messages are barred. */
final class DatagramWave extends MemberWave<Recipient> {
    private static final int THINNING_SHIFT = Byte.SIZE + 1;
    private static final int INTERESTS_SHIFT = 24;
    private static final int BARRED = 1 << 30;

    /** Which frames each datagram repeats. */
    final int repeats;

    /** See {@link Request#FAR}. */
    final boolean isFar;

    /** See {@link Request#COMPACT}. */
    final boolean readsCompact;

    /** Null unless their links are slow. */
    final @Nullable Thinning thinning;

    /** In the order of the members. Standbys are sent to too seldom to be worth a copy. */
    final @Nullable Recipients recipients;

    /** How many of the members are standbys, kept here so that sending reads no member. */
    int standbys;

    /** While it stands by: the index in the backlog of a {@linkplain SteppingStones stepping stone} that it is owed, or -1. */
    long stone = -1;

    /** Null unless they have asked for more than audio. */
    final @Nullable BoardCursor cursor;

    /** See {@link Recipient#isBarred}. Only those with a cursor are sorted by it. */
    final boolean isBarred;

    private final Author author;
    private final boolean isStaggered;
    private final Tempo tempo;

    /** Writes the datagrams. */
    interface Author {
        /** See {@link Wave#send}. */
        long send(DatagramWave wave, long from, long to, boolean chained, long promiseNs, long nowNs);

        void sendStone(DatagramWave wave, long stone, long nowNs);

        /** Returns how many datagrams that took. */
        int sendTo(Recipient member, long from, long to, boolean chained, long nowNs);
    }

    DatagramWave(Schedule schedule, Author author, Tempo ifSlow, int form, String behind) {
        super(schedule, form, behind);
        this.author = author;
        repeats = form & (Request.FAR - 1);
        int ofAudio = form & ((1 << INTERESTS_SHIFT) - 1);
        thinning = Thinning.of(ofAudio >> THINNING_SHIFT);
        isStaggered = ofAudio < Broadcast.LARGEST_BUNDLES;
        tempo = isStaggered ? schedule.datagrams : ifSlow;
        cursor = form == ofAudio ? null : new BoardCursor((form & ~BARRED) >> INTERESTS_SHIFT);
        isBarred = (form & BARRED) != 0;
        readsCompact = (form & Request.COMPACT) != 0;
        isFar = (form & Request.FAR) != 0;
        recipients = standsBy() ? null : new Recipients();
    }

    @Override
    protected Tempo tempo() {
        return tempo;
    }

    /** A slow link gets no copies. */
    static int form(int repeats, @Nullable Thinning thinning, Recipient member) {
        int interests = member.interests();
        return (thinning == null ? repeats : thinning.code() << THINNING_SHIFT)
                | interests << INTERESTS_SHIFT
                | (interests != Interests.NONE && member.isBarred() ? BARRED : 0);
    }

    /** A slow link has no room for a frame that is sent twice, or out of turn. */
    @Override
    boolean takesOneAt(long owed) {
        return thinning == null || owed == next;
    }

    @Override
    protected boolean hasFixedCuts() {
        return thinning != null;
    }

    @Override
    boolean isStaggered() {
        return isStaggered;
    }

    @Override
    protected boolean endsBundle(FrameHead frame, int bundle, long nowNs) {
        return thinning != null && thinning.endsBundle(frame, bundle);
    }

    @Override
    void onTurn(long nowNs) {
        long owed = stone;
        stone = -1;
        if (plays) {
            super.onTurn(nowNs);
        } else if (size() > 0) {
            author.sendStone(this, owed, nowNs);
        }
    }

    /** It sends the bundle that it has begun, since a server that is catching up may take as long again over its next. */
    @Override
    void onServerBack(boolean forgotten, long nowNs) {
        if (next < schedule.backlog.end()) {
            schedule.send(this, nowNs);
        }
        super.onServerBack(forgotten, nowNs);
    }

    @Override
    protected long send(long from, long to, boolean chained, long promiseNs, long nowNs) {
        return author.send(this, from, to, chained, promiseNs, nowNs);
    }

    @Override
    protected void sendTo(Recipient member, long from, long to, long nowNs) {
        author.sendTo(member, from, to, true, nowNs);
    }

    @Override
    protected void add(Recipient member) {
        super.add(member);
        onChanged(member);
    }

    @Override
    protected void onChanged(Recipient member) {
        count(member, member.isStandby());
        refresh(member);
    }

    @Override
    protected void remove(Recipient member) {
        super.remove(member);
        count(member, false);
        if (member.indexInWave < size()) {
            refresh(members.get(member.indexInWave));
        }
    }

    /** Takes note of whether a member stands by. */
    private void count(Recipient member, boolean asStandby) {
        standbys += Boolean.compare(asStandby, member.countedAsStandby);
        member.countedAsStandby = asStandby;
    }

    /** Takes note of a member's address. */
    private void refresh(Recipient member) {
        if (recipients != null) {
            member.copyTo(recipients, member.indexInWave);
        }
    }
}
