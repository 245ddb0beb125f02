package com.stagecast.relay.media.voice.delivery;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A wave whose listeners can move to any other of the same form. */
public abstract class MemberWave<M extends MemberWave.Member<M>> extends Wave {
    protected final Schedule schedule;

    /** What its members have asked for, in their transport's own terms. */
    protected final int form;

    protected final List<M> members = new ArrayList<>();

    /** A listener whom {@link Waves} moves between waves. It is in one at a time. */
    public abstract static class Member<M extends MemberWave.Member<M>> {
        @Nullable
        MemberWave<M> wave;

        int indexInWave;

        /** Its wave played for an absent server, which is back, and may have forgotten its listeners. */
        protected abstract void onWaveStops(boolean forgotten, long nowNs);

        public final boolean plays() {
            return wave != null && wave.plays;
        }

        /** Whether it plays only because its own server is absent. */
        protected final boolean playsUnasked() {
            return wave != null && wave.plays && wave.standsBy();
        }
    }

    protected MemberWave(Schedule schedule, int form, String behind) {
        super(schedule, behind);
        this.schedule = schedule;
        this.form = form;
    }

    /** Sends one member the backlog's frames from {@code from} up to {@code to}, out of turn. */
    protected abstract void sendTo(M member, long from, long to, long nowNs);

    @Override
    protected final int size() {
        return members.size();
    }

    /** Whether a listener may join it who is owed the frames from this index on. Otherwise that one starts a wave. */
    boolean takesOneAt(long owed) {
        return true;
    }

    protected void add(M member) {
        member.wave = this;
        member.indexInWave = members.size();
        members.add(member);
    }

    /** Something that it may have copied from a member has changed. */
    protected void onChanged(M member) {}

    /** The last member takes its place. */
    protected void remove(M member) {
        M last = members.removeLast();
        if (member.indexInWave < members.size()) {
            members.set(member.indexInWave, last);
            last.indexInWave = member.indexInWave;
        }
        member.wave = null;
    }

    @Override
    void onServerBack(boolean forgotten, long nowNs) {
        List.copyOf(members).forEach(member -> member.onWaveStops(forgotten, nowNs));
    }
}
