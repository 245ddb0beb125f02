package com.stagecast.relay.media.voice.delivery;

import java.util.ArrayList;
import java.util.List;

/** Sorts one transport's listeners of a room into waves, and sees that a change of wave costs none of them a frame. */
public final class Waves<M extends MemberWave.Member<M>, W extends MemberWave<M>> {
    final List<W> all = new ArrayList<>();

    private final Schedule schedule;
    private final Maker<W> maker;

    public interface Maker<W> {
        W make(int form, String behind);
    }

    public Waves(Schedule schedule, Maker<W> maker) {
        this.schedule = schedule;
        this.maker = maker;
    }

    /**
     * Puts a member in the right wave, and takes it out of any other.
     *
     * @param behind the server whose absence is to start it, or empty if it is to play now
     * @return whether it has changed waves
     */
    public boolean place(M member, int form, String behind, long nowNs) {
        MemberWave<M> before = member.wave;
        if (before != null && isFor(before, form, behind)) {
            return false;
        }
        remove(member);
        Backlog backlog = schedule.backlog;
        W wave = waveWithRoom(form, behind, before != null && before.plays ? before.next : backlog.end(), nowNs);
        wave.add(member);
        if (before == null || !before.plays || !wave.plays || before.next >= backlog.end()) {
            return true;
        } else if (before.next < wave.next) {
            wave.sendTo(member, Math.max(before.next, backlog.start()), backlog.end(), nowNs);
        } else {
            wave.dueNs = Math.min(wave.dueNs, before.dueNs);
        }
        return true;
    }

    /** Sends a member every frame that is still in time. */
    public void sendAllKept(M member, long nowNs) {
        Backlog backlog = schedule.backlog;
        backlog.expire(nowNs);
        if (member.wave != null && backlog.start() < backlog.end()) {
            member.wave.sendTo(member, backlog.start(), backlog.end(), nowNs);
        }
    }

    public void remove(M member) {
        MemberWave<M> wave = member.wave;
        if (wave != null) {
            wave.remove(member);
            if (wave.size() == 0) {
                all.remove(wave);
                schedule.remove(wave);
            }
        }
    }

    private W waveWithRoom(int form, String behind, long next, long nowNs) {
        for (W wave : all) {
            if (wave.size() < Wave.CAPACITY && isFor(wave, form, behind) && wave.takesOneAt(next)) {
                return wave;
            }
        }
        W wave = maker.make(form, behind);
        all.add(wave);
        schedule.add(wave, next, nowNs);
        return wave;
    }

    private static boolean isFor(MemberWave<?> wave, int form, String behind) {
        return wave.form == form && wave.behind.equals(behind);
    }
}
