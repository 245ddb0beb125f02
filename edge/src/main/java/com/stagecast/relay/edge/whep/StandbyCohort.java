package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A {@link Cohort} on its standby. */
final class StandbyCohort {
    /** Several reports may be lost before the owner runs out of borrowed indexes. */
    private static final long LEND_STEP = Numbering.LEAD / 8;

    /** An absence is told of for a little while after its end, and the owner's own word goes before that. */
    private static final long TRUST_RETURN_NS = 250 * Timing.MS;

    /** Longer than between two pings, which is all that an owner sends in a silent room. */
    private static final long UNHEARD_NS = 300 * Timing.MS;

    final Cohort stream;
    final String owner;
    final long claim;
    final Set<Ward> wards = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;

    private final LocalListeners.Subscription audio;
    private Link link;
    private boolean covering;
    private boolean adopted;
    private long trustUntilNs = Long.MIN_VALUE;
    private long lent;
    private long coveringSinceNs;
    private long reportAtNs;

    /** The last index of this takeover that the owner has been told of, and may have overtaken unheard, or 0. */
    private long reportedUsed;

    StandbyCohort(Env env, VoiceServer voice, Transmitter transmitter, Link owner, Cohort.Terms terms) {
        this.env = env;
        this.voice = voice;

        this.owner = owner.node();
        link = owner;
        claim = env.random().nextLong();
        audio = voice.local().subscribe(terms.room());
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
        return covering;
    }

    void onMark(Cohort.Mark mark) {
        long used = stream.numbering.used();
        if (covering && (mark.index() > used || used == 0)) {
            trustUntilNs = env.nowNs() + TRUST_RETURN_NS; // The owner is back, and has overtaken whatever we sent.
            setCovering(false);
        }
        if (!covering) {
            // The owner may send more before its next mark, so a takeover cuts as it would. That also packs no less
            // than it did until this server's own load shows what it has taken on.
            stream.packAtLeast(mark.framesPerPacket());
            stream.follow(mark);
        }
        if (stream.numbering.passed() >= lent + LEND_STEP) {
            report();
        }
    }

    /** Returns whether it has sent for so long that the players are to be this server's own. */
    boolean tend(boolean ownerIsAway, long nowNs) {
        if (covering || ownerIsAway) {
            List.copyOf(wards).forEach(Ward::endIfRemoved);
        }
        if (wards.isEmpty()) {
            return false;
        }
        if (!covering && ownerIsAway && stream.size() > 0 && nowNs >= trustUntilNs) {
            env.counters().get("whep_takeovers_total").increment();
            coveringSinceNs = nowNs;
            setCovering(true);
        }
        return covering && cover(nowNs);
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

    private boolean cover(long nowNs) {
        if (!voice.local().isFeedAlive(stream.room)) {
            coveringSinceNs = nowNs; // It may be this server that is cut off.
        } else if (nowNs - coveringSinceNs >= Standby.TAKE_FOR_GOOD_NS) {
            outrunOwner();
            return true;
        }
        // A report makes the owner overtake this server. One that is not heard could not say that it has.
        if (link().silentNs() > Math.min(UNHEARD_NS, nowNs - coveringSinceNs)) {
            outrunOwner();
        } else if (nowNs >= reportAtNs) {
            report();
        }
        return false;
    }

    /** An owner that has overtaken this server unheard, and then stops, would leave the players deaf to it. */
    private void outrunOwner() {
        if (reportedUsed > 0) {
            stream.numbering.passAnswerTo(reportedUsed);
            reportedUsed = 0;
        }
    }

    private void setCovering(boolean next) {
        reportedUsed = 0;
        covering = next;
        if (covering) {
            stream.start(Long.MIN_VALUE);
        } else {
            stream.stop();
        }
        wards.forEach(Ward::updatePatience);
    }

    private void report() {
        lent = stream.numbering.passed();
        reportAtNs = env.nowNs() + Standby.LOOK_INTERVAL_NS / 2;
        Writer message = Message.REPORT.about(stream.id).u64(claim).varint(lent);
        reportedUsed = covering ? stream.numbering.used() : 0;
        link().send(stream.writeMark(message, stream.numbering.used()));
    }
}
