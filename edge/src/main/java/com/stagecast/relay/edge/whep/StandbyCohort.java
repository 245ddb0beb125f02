package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A {@link Cohort} on its standby. */
final class StandbyCohort {
    /** Several reports may be lost before the owner runs out of borrowed indexes. */
    private static final long LEND_STEP = Numbering.LEAD / 8;

    final Cohort stream;
    final Link owner;
    final long claim;
    final Set<Ward> wards = new LinkedHashSet<>();

    private final Env env;
    private final VoiceServer voice;
    private final LocalListeners.Handle watch;
    private State state = State.WAITING;
    private long ownerIndex;
    private long lent;
    private long coveringSinceNs;
    private long reportAtNs;

    private enum State {
        WAITING,
        COVERING,
        TAKEN_FOR_GOOD
    }

    StandbyCohort(Env env, VoiceServer voice, SendQueue queue, Link owner, long id, long room) {
        this.env = env;
        this.voice = voice;
        this.owner = owner;
        claim = env.random().nextLong();
        stream = new Cohort(env, queue, id, room, Numbering.ofStandby(), () -> {});
        watch = voice.local().watch(room, this::onFrame);
    }

    boolean isSending() {
        return state != State.WAITING;
    }

    boolean isTakenForGood() {
        return state == State.TAKEN_FOR_GOOD;
    }

    void onMark(Cohort.Mark mark) {
        if (state == State.COVERING && mark.index() > stream.numbering.used()) {
            ownerIndex = mark.index(); // The owner is back, and has overtaken whatever we sent.
            enter(State.WAITING);
        }
        if (state == State.WAITING) {
            ownerIndex = Math.max(ownerIndex, mark.index());
            stream.follow(mark);
        }
        if (state == State.TAKEN_FOR_GOOD || stream.numbering.passed() >= lent + LEND_STEP) {
            report();
        }
    }

    void tend(long ownerSilentNs, long nowNs) {
        boolean suspected = ownerSilentNs >= Standby.SUSPECT_AFTER_NS;
        if (state == State.WAITING && suspected) {
            env.counters().get("whep_takeovers_total").increment();
            coveringSinceNs = nowNs;
            enter(State.COVERING);
            voice.local().recent(stream.room).forEach(stream::offer);
        } else if (state == State.COVERING && !suspected && stream.numbering.used() < Math.max(1, ownerIndex)) {
            // The owner is back in a silent room, where we have sent nothing.
            enter(State.WAITING);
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
            stream.offer(frame);
        }
    }

    private void report() {
        lent = stream.numbering.passed();
        reportAtNs = env.nowNs() + Heartbeat.INTERVAL_NS;
        Writer message = Message.REPORT.about(stream.id).u64(claim).varint(lent).bool(isTakenForGood());
        owner.send(stream.writeMark(message, stream.numbering.used()));
    }
}
