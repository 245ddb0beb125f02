package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A {@link Cohort} on its standby. A stock player takes a frame from each server that sends it, so a takeover first shuts the
 * owner out of the players. It goes on from the owner's mark only if that is as new. Otherwise it skips all that the owner may have sent, which is then {@link Doubtful}.
 */
final class StandbyCohort {
    /** Several reports may be lost before the owner runs out of borrowed indexes. */
    private static final long LEND_STEP = Numbering.LEAD / 8;

    /** An absence is told of for a little while after its end, and the owner's own word goes before that. */
    private static final long TRUST_RETURN_NS = 250 * Timing.MS;

    /** Longer than between two pings, which is all that an owner sends in a silent room. */
    private static final long UNHEARD_NS = 300 * Timing.MS;

    /** A mark that is younger than this lacks one packet at most. */
    private static final long FRESH_NS = 10 * Timing.MS;

    /** How long an absent owner has to say how far it got. One whose own thread is at work needs a round trip. */
    private static final long ANSWER_NS = 5 * Timing.MS;

    /** How long the players may be left with neither server, while the owner is told to take them back. */
    private static final long HAND_BACK_NS = 3 * Standby.LOOK_INTERVAL_NS;

    final Cohort stream;
    final String owner;
    final long claim;
    final Set<Ward> wards = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;
    private final Timers timers;
    private final LocalListeners.Subscription audio;
    private Link link;
    private Part part = Part.WAITS;
    private LongSupplier shutOutNs = () -> Long.MAX_VALUE;
    private boolean ownerIsAway;
    private long ownersAgeNs = Timing.MAX_AGE_NS;
    private boolean ownerLeaves;
    private long unneededNs;
    private long stoppedNs;
    private boolean adopted;
    private long trustUntilNs = Long.MIN_VALUE;
    private long lent;
    private long coveringSinceNs;

    /** The last report that the owner answered while present, or promptly. Such an owner keeps its players, however long it is covered. */
    private long answeredNs;

    private long reportAtNs;

    /** The last index of this takeover that the owner has been told of, and may have overtaken unheard, or 0. */
    private long reportedUsed;

    private enum Part {
        WAITS,
        /** The packet that shuts the owner out is with the transmitter. */
        SHUTS_OUT,
        /** It has asked the owner how far that got. */
        ASKS,
        PLAYS,
        /** It has stopped, and the owner has yet to show that it has overtaken. */
        HANDS_BACK
    }

    StandbyCohort(Env env, VoiceServer voice, Timers timers, Transmitter transmitter, Link owner, Cohort.Terms terms) {
        this.env = env;
        this.voice = voice;
        this.timers = timers;
        this.owner = owner.node();
        link = owner;
        claim = env.random().nextLong();
        audio = voice.local().subscribe(terms.room(), terms.wishes().takes());
        stream = new Cohort(env, voice, audio.schedule(), transmitter, terms, Numbering.ofStandby());
        stream.reachOtherServerBy(message -> link().send(message));
    }

    /** The one on which the owner was last heard. The mesh forgets a link that has long been silent, and makes another. */
    Link link() {
        if (link.silentNs() > UNHEARD_NS) {
            for (Link other : voice.mesh().links(Role.VOICE)) {
                if (other.node().equals(owner) && other.silentNs() < link.silentNs()) {
                    link = other;
                }
            }
        }
        return link;
    }

    boolean isSending() {
        return part != Part.WAITS;
    }

    /** The mark left the owner at the given time, or later. The last report that the owner had read left here at {@code reportedNs}. */
    void onMark(Cohort.Mark mark, long sentNs, long reportedNs) {
        long nowNs = env.nowNs();
        boolean isFresh = sentNs > nowNs - FRESH_NS;
        ownersAgeNs = nowNs - mark.timeline().captureNs();
        if (part != Part.WAITS && mark.index() > stream.numbering.used()) {
            trustUntilNs = part == Part.HANDS_BACK ? nowNs : nowNs + TRUST_RETURN_NS;
            standDown();
        }
        switch (part) {
            case WAITS -> {
                // A takeover packs no less than the owner did, until this server's own load shows what it has taken on.
                stream.packAtLeast(mark.framesPerPacket());
                stream.follow(mark);
                if (isFresh && isNeeded(nowNs)) {
                    takeOver(true, nowNs);
                } else if (stream.numbering.passed() >= lent + LEND_STEP) {
                    report();
                }
            }
            case SHUTS_OUT -> {
                if (sentNs < shutOutNs.getAsLong()) {
                    stream.follow(mark.timeline());
                }
            }
            case ASKS -> {
                stream.follow(mark.timeline());
                if (isFresh) {
                    play();
                }
            }
            case PLAYS -> {
                // Each try that fails is a gap, so the owner must just have shown that it would answer in time.
                boolean isPrompt = reportedNs >= coveringSinceNs && nowNs - reportedNs < HAND_BACK_NS;
                boolean keepsPlayers = !ownerIsAway || (isPrompt && !ownerLeaves);
                answeredNs = keepsPlayers ? Math.max(answeredNs, reportedNs) : answeredNs;
                if (!hasFeed() || (!ownerIsAway && isPrompt)) {
                    handBack(nowNs);
                }
            }
            case HANDS_BACK -> {}
        }
    }

    /** Returns whether it has sent for so long that the players are to be this server's own. */
    boolean tend(boolean ownerIsAbsent, boolean ownerMustLeave, long nowNs) {
        ownerLeaves = ownerMustLeave;
        ownerIsAway = ownerIsAbsent || ownerLeaves;
        if (part != Part.WAITS || ownerIsAway) {
            List.copyOf(wards).forEach(Ward::endIfRemoved);
        }
        if (wards.isEmpty()) {
            return false;
        }
        if (part == Part.WAITS) {
            if (!isNeeded(nowNs)) {
                unneededNs = nowNs;
            } else if (ownerIsAbsent || nowNs - unneededNs > UNHEARD_NS) {
                takeOver(false, nowNs);
            } else {
                report(); // An owner that only drains plays on meanwhile, and its answer starts the takeover.
            }
        } else if (part == Part.HANDS_BACK) {
            if (nowNs - stoppedNs >= HAND_BACK_NS && hasFeed()) {
                env.counters().get("whep_hand_backs_failed_total").increment();
                outrunOwner();
                shutOwnerOut(false);
            } else {
                report();
            }
        }
        return part == Part.PLAYS && cover(nowNs);
    }

    /** Its stream plays on after {@link #close}, as an {@link OwnedCohort}. */
    void onAdopted() {
        adopted = true;
    }

    void close() {
        if (!adopted) {
            stream.stop();
        }
        audio.close();
    }

    private boolean isNeeded(long nowNs) {
        return ownerIsAway && stream.size() > 0 && nowNs >= trustUntilNs && hasFeed();
    }

    private boolean hasFeed() {
        return voice.local().isFeedAlive(stream.room);
    }

    private void takeOver(boolean hasFreshMark, long nowNs) {
        env.counters().get("whep_takeovers_total").increment();
        coveringSinceNs = nowNs;
        shutOwnerOut(hasFreshMark);
        wards.forEach(Ward::updatePatience);
    }

    private void shutOwnerOut(boolean hasFreshMark) {
        part = Part.SHUTS_OUT;
        shutOutNs = stream.showLeap(ifStill(Part.SHUTS_OUT, hasFreshMark ? this::play : this::ask));
    }

    private void ask() {
        part = Part.ASKS;
        stream.doubtWhatFollows();
        Predicate<Frame> doubtful = stream.framesSoFar(ownersAgeNs);
        report();
        timers.after(ANSWER_NS, ifStill(Part.ASKS, () -> {
            stream.skip(doubtful);
            play();
        }));
    }

    private Runnable ifStill(Part expected, Runnable step) {
        return () -> {
            if (part == expected && !wards.isEmpty()) {
                step.run();
            }
        };
    }

    private void play() {
        part = Part.PLAYS;
        stream.start(Long.MIN_VALUE);
    }

    private void handBack(long nowNs) {
        part = Part.HANDS_BACK;
        stoppedNs = nowNs;
        stream.finish();
        report();
    }

    private void standDown() {
        part = Part.WAITS;
        reportedUsed = 0;
        unneededNs = env.nowNs();
        stream.stop();
        wards.forEach(Ward::updatePatience);
    }

    private boolean cover(long nowNs) {
        if (!hasFeed()) {
            coveringSinceNs = nowNs; // It may be this server that is cut off.
        }
        boolean isForGood = nowNs - Math.max(coveringSinceNs, answeredNs) >= Standby.LONGEST_STALL_NS;
        // The owner overtakes the last report that it gets. One that is not heard could not say that it has.
        if (isForGood || link().silentNs() > Math.min(UNHEARD_NS, nowNs - coveringSinceNs)) {
            if (reportedUsed > 0 && hasFeed()) {
                outrunOwner();
                stream.showLeap(() -> {});
            }
        } else if (nowNs >= reportAtNs) {
            report();
        }
        return isForGood;
    }

    /** An owner that has overtaken this server unheard, and then stops, would leave the players deaf to it. */
    private void outrunOwner() {
        stream.numbering.passAnswerTo(reportedUsed);
        reportedUsed = 0;
    }

    /** A question names no index, so that an owner which is unheard need not be outrun. */
    private void report() {
        lent = stream.numbering.passed();
        reportAtNs = env.nowNs() + Standby.LOOK_INTERVAL_NS / 2;
        long used = part == Part.ASKS ? 0 : stream.numbering.used();
        reportedUsed = part == Part.WAITS ? 0 : used;
        Writer message = Message.REPORT
                .about(stream.id)
                .u64(claim)
                .varint(env.nowNs() / 1000)
                .varint(lent);
        link().send(stream.writeMark(message.bool(part == Part.ASKS || part == Part.PLAYS), used));
    }
}
