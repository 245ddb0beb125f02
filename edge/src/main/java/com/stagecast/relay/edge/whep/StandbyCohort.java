package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.Set;

/** A {@link Cohort} on its standby. */
final class StandbyCohort {
    /** Several reports may be lost before the owner runs out of borrowed indexes. */
    private static final long LEND_STEP = Numbering.LEAD / 8;

    /** An absence is told of for a little while after its end, and the owner's own word goes before that. */
    private static final long TRUST_RETURN_NS = 250 * Timing.MS;

    final Cohort stream;
    final Link owner;
    final long claim;
    final Set<Ward> wards = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;
    private final SendQueue queue;
    private final LocalListeners.Handle watch;
    private boolean covering;
    private int ownersPacking = 1;
    private long trustUntilNs = Long.MIN_VALUE;
    private long lent;
    private long coveringSinceNs;
    private long reportAtNs;

    StandbyCohort(Env env, VoiceServer voice, SendQueue queue, Link owner, Cohort.Terms terms) {
        this.env = env;
        this.voice = voice;
        this.queue = queue;
        this.owner = owner;
        claim = env.random().nextLong();
        stream = new Cohort(env, queue, terms, Numbering.ofStandby());
        watch = voice.local().watch(terms.room(), this::onFrame);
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
            ownersPacking = mark.framesPerPacket();
            stream.follow(mark);
        }
        if (stream.numbering.passed() >= lent + LEND_STEP) {
            report();
        }
    }

    /** Returns whether it has sent for so long that the players are to be this server's own. */
    boolean tend(boolean ownerIsAway, long nowNs) {
        if (!covering && ownerIsAway && !stream.tracks.isEmpty() && nowNs >= trustUntilNs) {
            env.counters().get("whep_takeovers_total").increment();
            coveringSinceNs = nowNs;
            setCovering(true);
            // The owner may have sent some of these after its last mark, so they are cut as it would cut them.
            voice.local().recent(stream.room).forEach(frame -> stream.offer(frame, ownersPacking));
        }
        return covering && cover(nowNs);
    }

    void close() {
        watch.close();
    }

    private boolean cover(long nowNs) {
        if (!voice.local().isFeedAlive(stream.room)) {
            coveringSinceNs = nowNs; // It may be this server that is cut off.
        } else if (nowNs - coveringSinceNs >= Standby.TAKE_FOR_GOOD_NS) {
            return true;
        }
        // A report makes the owner overtake this server. One that is not heard could not say that it has.
        if (nowNs >= reportAtNs && owner.silentNs() <= nowNs - coveringSinceNs) {
            report();
        }
        return false;
    }

    private void setCovering(boolean next) {
        covering = next;
        stream.forgetWaiting();
        wards.forEach(Ward::updatePatience);
    }

    private void onFrame(Frame frame) {
        if (isSending()) {
            // Until its own load shows what it has taken on, this server packs no less than the owner did.
            stream.offer(frame, Math.max(queue.framesPerPacket(), ownersPacking));
        }
    }

    private void report() {
        lent = stream.numbering.passed();
        reportAtNs = env.nowNs() + Standby.LOOK_INTERVAL_NS / 2;
        Writer message = Message.REPORT.about(stream.id).u64(claim).varint(lent);
        owner.send(stream.writeMark(message, stream.numbering.used()));
    }
}
