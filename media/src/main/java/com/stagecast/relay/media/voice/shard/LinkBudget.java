package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.load.Downlink;
import com.stagecast.relay.media.voice.load.Links;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Thinning;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * How much one session may be sent: audio, repairs, copies, cover and pongs. What is late from both of a listener's servers is its own
 * link, and that gets less.
 *
 * <p>Its server goes by the {@link Downlink}, and sends a slow one nothing but thinned audio. Its standby gets no reports, and goes by
 * whether the cover helps. At both, frames beyond the one stream are owed, and a session that owes too many is thinned. Cover that the
 * cell starts is never owed, since it replaces a stream. See journal/decisions/a-slow-link-gets-less.md.
 */
final class LinkBudget {
    /** Repairs may double the stream. A radio that loses a fifth needs less, and a link that they fill asks for more. */
    private static final Terms AT_SERVER = new Terms(Pace.USUAL_FRAME_NS, 150, 4);

    /** Cover that does not help adds a fifth. */
    private static final Terms AT_STANDBY = new Terms(5 * Pace.USUAL_FRAME_NS, 100, 8);

    /** A listener renews a cover three times in its length, but only while that plays better than its server. */
    private static final long RENEWAL_NS = Request.COVER_MS * Timing.MS / 3;

    /** What any other request for a cover that already plays is charged, in frames. */
    private static final int ASKED_IN_VAIN = 6;

    /** Frames. A radio's repairs seldom come to more at once. */
    private static final int A_FEW = 8;

    /** What is owed for messages is forgiven this many times more slowly, which leaves them a kilobyte a second. */
    private static final int MESSAGES_ONE_IN = 5;

    /** A queue that comes back within so many rounds of messages is their doing. Stalls come further apart. */
    private static final byte RELAPSE_ROUNDS = 8;

    /** Short enough that what it holds back is still live. */
    private static final int FIRST_BAR_ROUNDS = 2;

    /** A minute. */
    private static final int LONGEST_BAR_ROUNDS = 120;

    /** What an app reports whose round trip is slow, although it has measured no queue. That may be on the way up alone. */
    private static final int JAMMED_MS = 330;

    /** A slow link gets an answer to one piece of news in this time, and to one other ping in a fifth of it. */
    private static final long PONG_EVERY_NS = 500 * Timing.MS;

    private final Shared server;
    private final Downlink link;
    private final byte phase;
    private boolean isSeated;
    private float owed;
    private float owedForMessages; // apart, so that it never gets the audio thinned
    private long settledNs;
    private long answeredNs;
    private byte covered; // the frames of each cycle that it is sent because it has asked for cover
    private byte barredRounds;
    private byte barRounds; // the length of the last bar
    private byte roundsWithMessages = RELAPSE_ROUNDS; // since the link was last full, counted only so far
    private boolean isCounted;
    private boolean isSampled;
    private boolean isCutOff;
    private boolean isAskedForNews; // by the last pong

    /**
     * @param frameNs after how long one frame is forgiven
     * @param mostOwed how many may be sent at once
     * @param dearer by how much, where there are signs of a full link
     */
    private record Terms(long frameNs, int mostOwed, int dearer) {}

    /** Takes any number that is random and the session's own. */
    LinkBudget(Shared server, long lot) {
        this.server = server;
        link = new Downlink((float) (Long.hashCode(lot) >>> 8) / (1 << 24));
        phase = (byte) Math.floorMod(lot, Thinning.CYCLE);
    }

    void onSeated(boolean isNewcomer, long nowNs) {
        isSeated = true;
        owed = 0;
        covered = 0;
        if (isNewcomer) {
            link.onJoined(nowNs);
        }
    }

    /** Its listener has a new address. */
    void onMoved() {
        setCounted(false);
        link.onMoved();
    }

    /** Null if it is sent every frame as it comes, and whatever it asks for. */
    @Nullable
    Thinning thinning() {
        if (isSeated) {
            return link.isSlow() ? new Thinning(link.kept(), phase, links().isCrowdSlow()) : null;
        }
        int kept = owed > terms().mostOwed ? 1 : links().areManyStrained() ? Thinning.CYCLE : 0;
        return kept == 0 ? null : new Thinning(kept, phase, false);
    }

    /** Whether a standby's cover has been in vain while a crowd's frames expire. Even a thinned one would keep their queue from draining. */
    boolean isCutOff(long nowNs) {
        owe(0, nowNs);
        isCutOff = !isSeated && price() > 1 && (isCutOff || (owed > terms().mostOwed && links().isCrowdLate()));
        isCutOff &= owed > 0;
        return isCutOff;
    }

    /** Takes a seated listener's ping, and says whether a change of its strain may have been the reason for it. */
    boolean onReport(Request.Ping ping, long nowNs) {
        Pace pace = server.pace();
        // Listeners take the time that a slow wave needs for a queue.
        int ms = pace.wasSaturated() && !pace.isCongested() ? 0 : ping.strainMs();
        if (ms > Request.MOST_STRAIN_FROM_LOSS_MS) { // and so they do a stall of the thread that sent their wave
            ms = (int) Math.max(0, ms - server.env().sendDelayNs() / Timing.MS);
        }
        ms = ping.strainMs() == JAMMED_MS && !links().mayBeRejoining(nowNs) && !links().isCrowdSlow() ? 0 : ms;
        int heldUpMs = link.heldUpMs(ms, nowNs - server.env().waitedNs() - ping.askedNs());
        // One listener's pings may wait behind an upload of its own, so that counts only if it happens to many.
        ms = pace.lacksBandwidth() ? Math.max(ms, heldUpMs) : ms;
        boolean areMostLosing = links().areMostLosing();
        // The reports that fall after a stall may pass through the figure that stands for loss.
        boolean sharesLoss = ms == Request.MOST_STRAIN_FROM_LOSS_MS && !link.showsQueue() && areMostLosing;
        setCounted(false);
        if (ping.experience() != null) {
            link.onExperience(ping.experience());
        }
        boolean wasThinned = link.isThinned();
        boolean isCellQueued = areMostLosing && !pace.hasHelp();
        boolean isNews = link.onReport(ms, ping.askedNs(), isCellQueued, nowNs);
        if (sharesLoss) {
            link.onFull(nowNs);
        }
        countThinning(wasThinned, sharesLoss ? "loss" : isCellQueued ? "shared_queue" : "queue");
        isSampled = Links.isSampled(link.lot(), server.counts()[Standing.SEATED.ordinal()]);
        setCounted(true);
        return isNews;
    }

    /** Whether the listener is to report each change of its strain at once. */
    boolean wantsNews(long nowNs) {
        // Everybody would report each stall of a slow machine, just when it has no time.
        boolean wouldReportStalls = server.pace().isSlowMachine() && !link.isSlow() && !link.showsQueue();
        boolean isSpared = followsSample() || isInRejoiningCrowd(nowNs) || wouldReportStalls;
        return isSeated && (isSampled || (!isSpared && link.wantsNews(nowNs)));
    }

    /** Whether a ping is to be answered. A listener repeats one that is not, with its strain by then. */
    boolean tryAnswer(boolean isNews, long nowNs) {
        boolean wantsNews = wantsNews(nowNs);
        if (wantsNews && !isAskedForNews) {
            link.onAskedForNews();
        } else if (isNews && link.isFilling(nowNs) && wantsNews) {
            return false;
        } else if (isInRejoiningCrowd(nowNs) && link.showsQueue() && nowNs - answeredNs < 2 * PONG_EVERY_NS) {
            return false;
        } else if (link.isSlow() && nowNs - answeredNs < (isNews ? PONG_EVERY_NS : PONG_EVERY_NS / 5)) {
            return false;
        }
        answeredNs = nowNs;
        isAskedForNews = wantsNews;
        return true;
    }

    /** Whether a queue has just appeared, so that a datagram which is overdue is most likely still on its way. */
    boolean isFilling(long nowNs) {
        return link.isFilling(nowNs);
    }

    /** It has been sent so many frames out of turn. The datagram's headers count as one more. */
    void onSent(int frames, long nowNs) {
        owe((frames + 1) * price(), nowNs);
        if (isSeated && owed > (links().areMostLosing() ? 0 : links().areHalfLosing() ? A_FEW : terms().mostOwed)) {
            boolean counts = isCounted;
            setCounted(false);
            boolean wasThinned = link.isThinned();
            link.onFull(nowNs);
            countThinning(wasThinned, "repairs");
            setCounted(counts);
        }
    }

    /** Whether it goes without messages for now, because its link was full again as soon as they were back. */
    boolean barsMessages() {
        return barredRounds > 0;
    }

    /** Messages are repaired out of what the audio's repairs leave, and not while the link has a queue or loses frames to thinning. */
    boolean hasRoomForMessages(long nowNs) {
        owe(0, nowNs);
        Thinning thinning = thinning();
        return owed + owedForMessages < terms().mostOwed
                && !link.showsQueue()
                && !barsMessages()
                && (thinning == null || !thinning.leavesOutAny());
    }

    /** It has been sent messages out of turn, as long as so many frames. */
    void onMessagesSent(int frames, long nowNs) {
        owe(0, nowNs);
        owedForMessages += (float) ((frames + 1) * price());
    }

    /** From now on it is, or is not, sent cover that it has asked for. */
    void setCovered(boolean isCovered, long nowNs) {
        owe(0, nowNs);
        covered = (byte) (!isCovered || isSeated ? 0 : owed > terms().mostOwed ? 1 : Thinning.CYCLE);
    }

    /** A listener who is being covered has asked again, this long after the last time. */
    void onAskedAgain(long afterNs, long nowNs) {
        owe(ASKED_IN_VAIN, nowNs);
        owed = Math.abs(afterNs - RENEWAL_NS) < RENEWAL_NS / 8 ? 0 : owed;
    }

    /** A listener has shown its standby that it hears. In a slow crowd, everybody does so now and then. */
    void onHearing(long nowNs) {
        owe(0, nowNs);
        owed = isSeated || price() > 1 ? owed : 0;
    }

    /** Call it about twice a second for a seated listener. Says whether its {@link #thinning} may have changed. */
    boolean endRound(boolean isSilent, long nowNs) {
        boolean counts = isCounted && !isSilent;
        boolean wasSlow = link.isSlow();
        boolean isCrowdSlow = links().isCrowdSlow();
        boolean areMostLosing = links().areMostLosing();
        setCounted(false);
        if (followsSample()) {
            link.follow(links().sampleMs());
        }
        boolean wasThinned = link.isThinned();
        link.endRound(areMostLosing, isCrowdSlow, nowNs);
        countThinning(wasThinned, "queue");
        setCounted(counts);
        return wasSlow;
    }

    /** Call it after {@link #endRound}, if the listener takes messages. Says whether they are barred, or were until now. */
    boolean tendBar() {
        boolean wasBarred = barsMessages();
        if (link.kept() < Thinning.CYCLE || (link.isSlow() && link.showsQueue())) {
            if (roundsWithMessages > 0) {
                boolean isRelapse = roundsWithMessages < RELAPSE_ROUNDS;
                barRounds = (byte) (isRelapse ? Math.min(8L * barRounds, LONGEST_BAR_ROUNDS) : FIRST_BAR_ROUNDS);
            }
            roundsWithMessages = 0;
            barredRounds = barRounds;
        } else if (wasBarred) {
            barredRounds--;
        } else if (roundsWithMessages < RELAPSE_ROUNDS) {
            roundsWithMessages++;
        }
        return wasBarred || barsMessages();
    }

    /** Until its next report, it says nothing of the server's own link. */
    void discount() {
        setCounted(false);
    }

    /** Behind the server's own link all wait alike, and everybody's news would only add to that. */
    private boolean followsSample() {
        return !isSampled && link.isSlow() && server.pace().isCongested();
    }

    /** Its queue is then most likely that of the joins, to which news and pongs would add. */
    private boolean isInRejoiningCrowd(long nowNs) {
        return link.isNew() && links().mayBeRejoining(nowNs);
    }

    private void countThinning(boolean wasThinned, String cause) {
        if (link.isThinned() && !wasThinned) {
            server.env().counters().get("thinnings_total:" + cause).increment();
        }
    }

    private int price() {
        return link.showsQueue() || links().isCrowdSlow() || server.pace().hasCoveredInVain() ? terms().dearer : 1;
    }

    private void owe(int frames, long nowNs) {
        float elapsedNs = (float) (nowNs - settledNs);
        float forCover = elapsedNs / Pace.USUAL_FRAME_NS * covered / Thinning.CYCLE * price();
        owed = Math.min(2 * terms().mostOwed, Math.max(0, owed + forCover - elapsedNs / terms().frameNs) + frames);
        owedForMessages = Math.max(0, owedForMessages - elapsedNs / (MESSAGES_ONE_IN * Pace.USUAL_FRAME_NS));
        settledNs = nowNs;
    }

    private Terms terms() {
        return isSeated ? AT_SERVER : AT_STANDBY;
    }

    private Links links() {
        return server.links();
    }

    private void setCounted(boolean counts) {
        if (counts != isCounted) {
            isCounted = counts;
            links().count(link, isSampled, counts ? 1 : -1);
        }
    }
}
