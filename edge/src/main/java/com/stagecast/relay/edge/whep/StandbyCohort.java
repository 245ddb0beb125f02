package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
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

    final Cohort stream;
    final Link owner;
    final long claim;
    final Set<Ward> wards = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;
    private final SendQueue queue;
    private final LocalListeners.Handle watch;
    private State state = State.WAITING;
    private int ownersPacking = 1;
    private long trustUntilNs = Long.MIN_VALUE;
    private long lent;
    private long coveringSinceNs;
    private long reportAtNs;

    private enum State {
        WAITING,
        COVERING,
        TAKEN_FOR_GOOD
    }

    StandbyCohort(Env env, VoiceServer voice, SendQueue queue, Link owner, Cohort.Terms terms) {
        this.env = env;
        this.voice = voice;
        this.queue = queue;
        this.owner = owner;
        claim = env.random().nextLong();
        stream = new Cohort(env, queue, terms, Numbering.ofStandby(), () -> {});
        watch = voice.local().watch(terms.room(), this::onFrame);
    }

    boolean isSending() {
        return state != State.WAITING;
    }

    boolean isTakenForGood() {
        return state == State.TAKEN_FOR_GOOD;
    }

    void onMark(Cohort.Mark mark) {
        long used = stream.numbering.used();
        if (state == State.COVERING && (mark.index() > used || used == 0)) {
            trustUntilNs = env.nowNs() + TRUST_RETURN_NS; // The owner is back, and has overtaken whatever we sent.
            enter(State.WAITING);
        }
        if (state == State.WAITING) {
            ownersPacking = mark.framesPerPacket();
            stream.follow(mark);
        }
        if (state == State.TAKEN_FOR_GOOD || stream.numbering.passed() >= lent + LEND_STEP) {
            report();
        }
    }

    void tend(boolean ownerIsAway, long nowNs) {
        if (state == State.WAITING && ownerIsAway && nowNs >= trustUntilNs) {
            env.counters().get("whep_takeovers_total").increment();
            coveringSinceNs = nowNs;
            enter(State.COVERING);
            // The owner may have sent some of these after its last mark, so they are cut as it would cut them.
            voice.local().recent(stream.room).forEach(frame -> stream.offer(frame, ownersPacking));
        }
        if (state == State.COVERING) {
            cover(nowNs);
        }
    }

    void close() {
        watch.close();
    }

    private void cover(long nowNs) {
        if (!voice.local().isFeedAlive(stream.room)) {
            coveringSinceNs = nowNs; // It may be this server that is cut off.
        } else if (nowNs - coveringSinceNs >= Standby.TAKE_FOR_GOOD_NS) {
            state = State.TAKEN_FOR_GOOD;
            List.copyOf(wards).forEach(Ward::resumeSeat);
            reportAtNs = nowNs;
        }
        if (nowNs >= reportAtNs) {
            report();
        }
    }

    private void enter(State next) {
        state = next;
        stream.forgetWaiting();
        wards.forEach(Ward::updatePatience);
    }

    private void onFrame(Frame frame) {
        if (isSending()) {
            // Until its own load shows what it has taken on, this server packs no less than the owner did.
            stream.offer(frame, Math.max(queue.framesPerPacket(), isTakenForGood() ? 1 : ownersPacking));
        }
    }

    private void report() {
        lent = stream.numbering.passed();
        reportAtNs = env.nowNs() + Standby.LOOK_INTERVAL_NS / 2;
        Writer message = Message.REPORT.about(stream.id).u64(claim).varint(lent).bool(isTakenForGood());
        owner.send(stream.writeMark(message, stream.numbering.used()));
    }
}
