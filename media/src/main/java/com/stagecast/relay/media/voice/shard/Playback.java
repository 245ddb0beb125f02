package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.media.voice.delivery.Recipient;
import com.stagecast.relay.media.voice.delivery.RoomAudio;
import com.stagecast.relay.media.voice.load.Thinning;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Timing;

/** What one native listener is sent: its room's audio, cover while its own server is in doubt, and repairs. */
final class Playback extends Recipient {
    private static final long COVER_NS = Request.COVER_MS * Timing.MS;

    private static final int ROUND_MS = 500;

    /** More than jitter, and than a request waits in a busy socket. */
    private static final long STALE_COVER_NS = 150 * Timing.MS;

    /** A listener may have the server read or send 100 datagrams a second, and a second's worth at once. */
    private static final Allowance.Rate ALLOWANCE = new Allowance.Rate(10 * Timing.MS, Timing.SECOND);

    /** Stands for the server of a listener who has none. No node has this name, so it is never absent. */
    static final String NOBODY = "?";

    /** Enough for all that one sender may retain. */
    private static final int GREETING_DATAGRAMS = 5;

    /** What a link's budget counts as one frame. */
    private static final int FRAME_BYTES = 100;

    final LinkBudget budget;

    private final Shared server;
    private final RoomAudio audio;
    private long spentUntilNs;
    private long coverEndNs;
    private long staleUntilNs;
    private String behind = NOBODY;
    private boolean isSeated;
    private boolean inDoubt;
    private boolean isThinned;
    private final byte interests;
    private byte repeats;
    private byte behindRounds; // for which it still gets the largest bundles
    private int helpedAfter; // the hash of the mark in its last request for cover or a repair

    Playback(Shared server, RoomAudio audio, Session session, int interests) {
        super(session, server.env().random());
        this.interests = (byte) interests;
        this.server = server;
        this.audio = audio;
        budget = new LinkBudget(server, session.id());
    }

    @Override
    protected boolean isStandby() {
        return !isSeated;
    }

    @Override
    protected int interests() {
        return interests;
    }

    @Override
    protected boolean isBarred() {
        return budget.barsMessages();
    }

    /** Sends a newcomer the retained messages. A server with no time to spare sends one datagram, and is asked for the rest later. */
    void greet() {
        if (interests != Interests.NONE) {
            boolean isBusy = server.pace().isBusy();
            int flags = ItemSection.GREETING | (isBusy ? ItemSection.BUSY : 0);
            broadcast()
                    .sendItems(this, broadcast().board().greeting(interests), flags, isBusy ? 1 : GREETING_DATAGRAMS);
        }
    }

    /** Answers with one datagram, out of what the link's budget has to spare beside the audio's repairs. */
    void onWanted(Wanted wanted, long nowNs) {
        if (server.pace().isBusy()) {
            server.env().counters().dropped("resend_while_busy").increment();
        } else if (!budget.hasRoomForMessages(nowNs)) {
            server.env().counters().dropped("resend_to_slow_link").increment();
        } else if ((interests & Interests.MESSAGES) != 0 && !inDoubt) {
            int bytes = broadcast().sendItems(this, broadcast().board().answer(wanted), 0, 1);
            if (bytes > 0) {
                spentUntilNs += ALLOWANCE.costNs();
                budget.onMessagesSent(bytes / FRAME_BYTES, nowNs);
                server.env().counters().get("message_repairs_total").increment();
            }
        }
    }

    /** From now on it plays unasked. */
    void seat(boolean isNewcomer) {
        if (!isSeated) {
            budget.onSeated(isNewcomer, server.env().nowNs());
        }
        isSeated = true;
    }

    Broadcast broadcast() {
        return audio.broadcast();
    }

    /** The server whose absence starts this listener's audio. */
    String behind() {
        return behind;
    }

    /** Takes the name of the listener's server. Without one, it is covered at once. */
    void standBy(String itsServer, long nowNs) {
        behind = server.nameOf(itsServer, NOBODY);
        coverEndNs = itsServer.isEmpty() ? nowNs + COVER_NS : 0;
    }

    void onPing(Request.Ping ping) {
        repeats = (byte) ping.repeats();
        behind = ping.wantsSeat() ? NOBODY : server.nameOf(ping.other(), NOBODY);
    }

    void onBehind(long nowNs) {
        boolean isNews = behindRounds == 0;
        behindRounds = isSeated ? (byte) (Request.BEHIND_MS / ROUND_MS) : 0;
        if (isSeated && isNews) {
            server.env().counters().get("slow_devices_total").increment();
            place(nowNs);
            catchUp(Mark.NONE, Mark.LAST, nowNs); // its next datagram comes later than the last has promised
        }
    }

    /** Call it about twice a second for a seated listener. */
    void endRound(boolean isSilent, long nowNs) {
        boolean hasCaughtUp = behindRounds > 0 && --behindRounds == 0;
        boolean mayBeThinned = budget.endRound(isSilent, nowNs);
        boolean mayBeBarred = interests != Interests.NONE && budget.tendBar();
        if (mayBeThinned || mayBeBarred || hasCaughtUp) {
            place(nowNs);
        }
    }

    void close() {
        budget.discount();
        broadcast().remove(this);
    }

    boolean readsCompact() {
        return (repeats & Request.COMPACT) != 0;
    }

    /** Counts a datagram against the listener's allowance, and says whether it was within it. */
    boolean spend(long nowNs) {
        if (ALLOWANCE.isSpent(spentUntilNs, nowNs)) {
            server.env().counters().dropped("over_allowance").increment();
            return false;
        }
        spentUntilNs = ALLOWANCE.spend(spentUntilNs, nowNs);
        return true;
    }

    /** One whom its server has forgotten is played to for long enough to take a seat here. */
    @Override
    protected void onWaveStops(boolean forgotten, long nowNs) {
        coverEndNs = forgotten ? nowNs + 2 * COVER_NS : coverEndNs;
        if (nowNs < coverEndNs) {
            place("", nowNs);
        }
    }

    /** A request that a stalled link has held back is followed by its server's audio, which was held back too. So are those behind it. */
    void onCover(Request.Cover cover, long nowNs) {
        if (cover.arrivesUs() != 0 && cover.arrivesUs() < (nowNs - STALE_COVER_NS) / 1000) {
            staleUntilNs = nowNs + STALE_COVER_NS / 2;
        }
        if (nowNs < staleUntilNs) {
            server.env().counters().dropped("stale_cover").increment();
        } else {
            cover(cover.after(), nowNs);
        }
    }

    /**
     * To a listener who is already being played to, it is only a renewal, so a crowd that asks costs little. But one who alone is covered,
     * and has played nothing since it last asked, may have lost the frames that were made up for it.
     */
    void cover(Mark after, long nowNs) {
        boolean isStuck = isStuckAt(after, nowNs);
        if (plays()) {
            long askedNs = coverEndNs - COVER_NS;
            coverEndNs = nowNs + COVER_NS;
            if (playsUnasked()) {
                broadcast().onAskedWhileCovered(this, nowNs);
            } else if (!isSeated) {
                budget.onAskedAgain(nowNs - askedNs, nowNs);
                place(nowNs);
                if (isStuck && !server.pace().isBusy() && !isThinned) {
                    repair(after, Mark.LAST, nowNs);
                }
            }
        } else if (server.pace().isBusy()) {
            // The cell would have noticed a death. Overload explains the listener's doubt, and a second stream would
            // make it worse.
            server.env().counters().dropped("cover_while_busy").increment();
        } else if (budget.isCutOff(nowNs)) {
            server.env().counters().dropped("cover_to_slow_link").increment();
        } else {
            coverEndNs = nowNs + COVER_NS;
            place(nowNs);
            Mark from = isThinned ? Mark.NONE : after;
            spentUntilNs += ALLOWANCE.costNs() * broadcast().cover(this, from, nowNs);
            budget.onSent(broadcast().framesBetween(from, Mark.LAST), nowNs);
            place(nowNs);
            server.env().counters().get("covers_total").increment();
        }
    }

    /** Whether it has played nothing since it last asked for help. If it has, the help was not in vain. */
    private boolean isStuckAt(Mark after, long nowNs) {
        boolean isStuck = !after.equals(Mark.NONE) && after.hashCode() == helpedAfter;
        helpedAfter = after.hashCode();
        if (!isStuck && !after.equals(Mark.NONE)) {
            budget.onHearing(nowNs);
        }
        return isStuck;
    }

    void onResend(Request.Resend resend, long nowNs) {
        isStuckAt(resend.after(), nowNs);
        if (server.pace().isBusy()) {
            server.env().counters().dropped("resend_while_busy").increment();
        } else if (budget.thinning() != null
                || (budget.isFilling(nowNs) && resend.upTo().equals(Mark.LAST))) {
            server.env().counters().dropped("resend_to_slow_link").increment();
        } else {
            server.env().counters().get("resends_total").increment();
            repair(resend.after(), resend.upTo(), nowNs);
        }
    }

    private void repair(Mark after, Mark upTo, long nowNs) {
        catchUp(after, upTo, nowNs);
        budget.onSent(broadcast().framesBetween(after, upTo), nowNs);
        if (budget.thinning() != null) {
            place(nowNs);
        }
    }

    void catchUp(Mark after, Mark upTo, long nowNs) {
        spentUntilNs += ALLOWANCE.costNs() * broadcast().catchUp(this, after, upTo, nowNs);
    }

    void endCover(long nowNs) {
        coverEndNs = 0;
        place(nowNs);
        budget.onHearing(nowNs);
    }

    /** Holds its audio back until {@link #onStillThere}. */
    void doubt(long nowNs) {
        inDoubt = true;
        server.links().onRejoin(nowNs);
        budget.discount();
        place(nowNs);
    }

    void onStillThere(Mark after, long nowNs) {
        if (inDoubt) {
            inDoubt = false;
            place(nowNs);
            if (!after.equals(Mark.NONE)) {
                catchUp(after, Mark.LAST, nowNs);
            }
        }
    }

    /** Puts it in the wave that fits its state. */
    void place(long nowNs) {
        place(
                (isSeated && !inDoubt) || (nowNs < coverEndNs && !playsUnasked() && !budget.isCutOff(nowNs))
                        ? ""
                        : inDoubt ? NOBODY : behind,
                nowNs);
    }

    private void place(String waitingFor, long nowNs) {
        budget.setCovered(waitingFor.isEmpty(), nowNs);
        Thinning thinning = waitingFor.isEmpty() ? budget.thinning() : null;
        int wishes = Byte.toUnsignedInt(repeats) | (behindRounds > 0 ? Broadcast.LARGEST_BUNDLES : 0);
        boolean moved = broadcast().place(this, wishes, thinning, waitingFor, nowNs);
        recount();
        if (moved) {
            audio.wake(nowNs);
        }
        if (thinning != null && !isThinned) {
            server.env().counters().get("slow_links_total").increment();
            // A beacon, since its next datagram comes later than the last has promised.
            catchUp(Mark.NONE, Mark.LAST, nowNs);
        }
        isThinned = thinning != null;
    }
}
