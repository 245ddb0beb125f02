package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * A source's place among those of its participant, going by both brokers. It is live if either says so. One that yields
 * goes live only when neither hears another, for a broker that is new, paused or cut off hears nobody.
 */
final class Place {
    /** A broker's objection counts for as long as it would itself wait for a silent source. */
    private static final long OBJECTION_NS = 300 * Timing.MS;

    /** Longer than a dialer's longest pause, so the live source has found a broker that is back as well. */
    private static final long HEAD_START_NS = 700 * Timing.MS;

    /** An application that a broker has turned away asks it again well within this time. */
    private static final long REPLACED_FOR_NS = 1500 * Timing.MS;

    private final boolean yields;
    private final Word[] words = {new Word(), new Word()};
    private long objectionNs = OBJECTION_NS;
    private long base;
    private boolean live;
    private boolean keptOut;
    private @Nullable Aired aired;
    private long airedNs;
    private long missedNs;
    private long watchedUntilNs;

    /** What one lane's broker last said. */
    private static final class Word {
        boolean live;
        long saidNs;
        long objectsUntilNs = Long.MIN_VALUE;
        long newUntilNs = Long.MIN_VALUE;
        long replacedSinceNs = Long.MAX_VALUE;
    }

    Place(boolean yields) {
        this.yields = yields;
    }

    /** The highest that any broker has given this source, or 0. */
    long base() {
        return base;
    }

    void beMixer() {
        objectionNs = Cast.MIXER_DEAD_AFTER_NS;
    }

    boolean isLive() {
        return live;
    }

    /** Whether it waits for another source, and not merely for the second broker's word. */
    boolean isKeptOut() {
        return keptOut;
    }

    /** Null if nothing has been admitted under the present base. */
    @Nullable
    Aired aired() {
        return aired;
    }

    /**
     * For how long a twin could have been aired, and was not. Time without the floor or without a word from the brokers
     * does not count, for that silence is not the twin's.
     */
    long missedNs() {
        return missedNs;
    }

    /** A broker that has yet to answer may object. */
    void onNewBroker(int lane, long nowNs) {
        words[lane].live = false;
        words[lane].objectsUntilNs = nowNs + OBJECTION_NS;
    }

    void onNewSession(int lane, boolean isOtherLaneUp, long nowNs) {
        if (!isOtherLaneUp && base != 0) {
            missedNs = 0;
            watchedUntilNs = nowNs + HEAD_START_NS;
        }
        words[lane].newUntilNs = keptOut ? nowNs + HEAD_START_NS : Long.MIN_VALUE;
        if (!yields && !isOtherLaneUp) {
            objects(1 - lane, nowNs + OBJECTION_NS);
        }
    }

    /** This lane's broker knows of a later application. Says whether it has kept saying so, which makes it final. */
    boolean onReplaced(int lane, long nowNs) {
        objects(lane, nowNs + REPLACED_FOR_NS);
        words[lane].replacedSinceNs = Math.min(words[lane].replacedSinceNs, nowNs);
        return nowNs - words[lane].replacedSinceNs > REPLACED_FOR_NS;
    }

    private void objects(int lane, long untilNs) {
        words[lane].objectsUntilNs = Math.max(words[lane].objectsUntilNs, untilNs);
    }

    /** Whether the other lane's broker may be airing another source, whose numbers this lane's cannot know. */
    boolean isAlone(int lane, boolean rests, long nowNs) {
        Word other = words[1 - lane];
        return !other.live || nowNs - other.saidNs > objectionNs + (rests ? SpeakMessage.Ping.REST_NS : 0);
    }

    /** As {@link #defers}, for a hello. */
    boolean defersAtFirst(int lane, boolean isOtherLaneUp, long nowNs) {
        return yields ? !live : defers(lane, nowNs) || (base != 0 && !isOtherLaneUp);
    }

    /**
     * Whether this lane's broker must leave the source waiting, even if it hears no other. An application it must only not
     * number above another, which may be its successor.
     */
    boolean defers(int lane, long nowNs) {
        if (!yields) {
            return base != 0 && nowNs < words[1 - lane].objectsUntilNs;
        }
        return !live && (nowNs < words[1 - lane].objectsUntilNs || nowNs < words[lane].newUntilNs);
    }

    /** {@code pingEveryNs} is the most time that one status can speak for. */
    void onStatus(int lane, SpeakMessage.Status status, boolean isOtherLaneUp, long pingEveryNs, long nowNs) {
        if (status.leased()) {
            missedNs = status.grant() == 0 ? 0 : missedNs + Math.min(pingEveryNs, Math.max(0, nowNs - watchedUntilNs));
            watchedUntilNs = Math.max(watchedUntilNs, nowNs);
        }
        words[lane].live = status.base() != 0;
        words[lane].saidNs = nowNs;
        words[lane].replacedSinceNs = Long.MAX_VALUE;
        words[lane].objectsUntilNs = status.keptOut() ? nowNs + objectionNs : Long.MIN_VALUE;
        live = words[lane].live || (isOtherLaneUp && words[1 - lane].live);
        keptOut = !live && (keptOut || status.keptOut());
        if (status.base() > base) {
            base = status.base();
            aired = null;
        }
        // While it waits, and until it has spoken under a new base, the highest sequence is another source's.
        long count = status.base() == base && base != 0 ? status.highest() - base : -1;
        if (count > (aired == null ? -1 : aired.count())) {
            aired = new Aired(count, status.highestMediaUs(), 0);
            airedNs = nowNs;
            missedNs = 0;
        } else if (aired != null) {
            aired = new Aired(aired.count(), aired.mediaUs(), nowNs - airedNs);
        }
    }
}
