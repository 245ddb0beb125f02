package com.stagecast.relay.mixer;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Shares a node's stages among worker processes, and replaces those that die or stall.
 *
 * <p>Both of a stage's mixers get the same packets, so one that crashes the codec does so in both lanes, and may do so again.
 * Main rooms therefore share no worker with others, and the stages of a failed worker are split between two new ones. After a
 * few failures the stage that causes them is alone.
 */
public final class Supervisor implements Mixers.Host {
    /** How often {@link #look} is to be called. Time is counted in looks, so a pause of the whole machine blames no worker. */
    public static final long LOOK_EVERY_NS = 250 * Timing.MS;

    /** The other lane's mixer takes over within 250 ms by itself, so this can be long enough for any busy machine. */
    private static final int STALLED_AFTER_LOOKS = 12;

    private static final int STARTS_WITHIN_LOOKS = 120;

    /** A start takes about a second of CPU, so a lone stage that keeps failing gets one only this often. */
    private static final int RETRY_EVERY_LOOKS = 20;

    /** For a spare that never answered. Nobody waits for it, and on a host without libopus none will ever start. */
    private static final int RETRY_SPARE_EVERY_LOOKS = 240;

    private final Supplier<Worker> starter;
    private final Counter deaths;
    private final Counter stalls;
    private final Counter workers;
    private final Map<Long, Job> jobs = new LinkedHashMap<>();
    private final List<Group> groups = new ArrayList<>();
    private boolean keepsSpare;
    private long looks;
    private volatile boolean isStarting;

    /** A process that runs mixers. None of these methods waits. */
    public interface Worker extends Mixers.Host {
        /** Rises whenever all of its threads have done what {@link #mix} last asked, even if that was no change. */
        long answers();

        boolean isAlive();

        void kill();
    }

    /** A worker and its stages. One with no stages is a spare. */
    private final class Group {
        final Worker worker = starter.get();
        final List<Long> ids = new ArrayList<>();
        boolean isMain;

        /** False if its stages come from a worker that failed. */
        boolean takesMore;

        long retryAtLook;
        long changedAtLook = looks;
        long answeredAtLook = looks;
        long answers;
        boolean hasFailed;

        void tell() {
            worker.mix(
                    ids.stream().map(id -> Objects.requireNonNull(jobs.get(id))).toList());
        }

        boolean isSpare() {
            return ids.isEmpty() && !hasFailed && worker.isAlive();
        }
    }

    /** @param startsSpare whether to have a worker ready for the first stage too. Later ones always find one */
    public Supervisor(Supplier<Worker> starter, Counters counters, boolean startsSpare) {
        this.starter = starter;
        deaths = counters.get("mixer_failures_total:died");
        stalls = counters.get("mixer_failures_total:stalled");
        workers = counters.get("mixer_processes");
        keepsSpare = startsSpare;
    }

    @Override
    public void mix(List<Job> wanted) {
        List<Job> added =
                wanted.stream().filter(job -> !jobs.containsKey(job.id())).toList();
        List<Long> changed = wanted.stream()
                .filter(job -> !job.equals(jobs.getOrDefault(job.id(), job)))
                .map(Job::id)
                .toList();
        jobs.clear();
        wanted.forEach(job -> jobs.put(job.id(), job));
        for (Group group : groups) {
            if (group.ids.retainAll(jobs.keySet())) {
                group.changedAtLook = looks;
                group.tell();
            } else if (changed.stream().anyMatch(group.ids::contains)) {
                group.tell();
            }
        }
        for (Job job : added) {
            Group group = groups.stream()
                    .filter(each ->
                            each.takesMore && each.isMain == job.isMain() && !each.ids.isEmpty() && !each.hasFailed)
                    .findFirst()
                    .orElseGet(() -> open(job.isMain(), true));
            group.ids.add(job.id());
            group.tell();
        }
    }

    /** Any thread may ask. A worker that replaces a failed one does not count. */
    @Override
    public boolean isStarting() {
        return isStarting;
    }

    public void look() {
        looks++;
        groups.stream().filter(group -> !group.hasFailed).forEach(this::watch);
        for (Group group : List.copyOf(groups)) {
            if (group.hasFailed && (group.ids.size() > 1 || looks >= group.retryAtLook)) {
                replace(group);
            }
        }
        keepOneSpare();
        isStarting = groups.stream().anyMatch(group -> group.takesMore && group.answers == 0 && !group.hasFailed);
        workers.set(groups.stream()
                .filter(group -> !group.hasFailed && group.answers > 0)
                .count());
    }

    public void close() {
        groups.forEach(group -> group.worker.kill());
        groups.clear();
    }

    private void watch(Group group) {
        if (group.worker.answers() > group.answers) {
            group.answers = group.worker.answers();
            group.answeredAtLook = looks;
        }
        boolean isAlive = group.worker.isAlive();
        if (isAlive
                && looks - group.answeredAtLook < (group.answers == 0 ? STARTS_WITHIN_LOOKS : STALLED_AFTER_LOOKS)) {
            group.tell();
        } else {
            (isAlive ? stalls : deaths).increment();
            group.worker.kill();
            group.hasFailed = true;
            group.retryAtLook = group.ids.isEmpty() && group.answers > 0 ? 0 : group.retryAtLook;
        }
    }

    private void replace(Group failed) {
        groups.remove(failed);
        List<Long> ids = failed.ids;
        List<Long> main = ids.stream()
                .filter(id -> Objects.requireNonNull(jobs.get(id)).isMain())
                .toList();
        // A room that was promoted has stayed in its worker until now, since a move costs a gap.
        List<Long> first = main.isEmpty() || main.size() == ids.size() ? ids.subList(0, ids.size() / 2) : main;
        for (List<Long> part :
                List.of(first, ids.stream().filter(id -> !first.contains(id)).toList())) {
            if (!part.isEmpty()) {
                Group group = open(main.containsAll(part), false);
                group.retryAtLook = looks + RETRY_EVERY_LOOKS;
                group.ids.addAll(part);
                group.tell();
            }
        }
    }

    private Group open(boolean isMain, boolean takesMore) {
        Group group = groups.stream().filter(Group::isSpare).findFirst().orElseGet(this::start);
        group.isMain = isMain;
        group.takesMore = takesMore;
        group.retryAtLook = 0;
        keepsSpare = true;
        return group;
    }

    /** It is started only once the others have, and so takes no CPU from a stage that is waiting for its sound. */
    private void keepOneSpare() {
        List<Group> idle = groups.stream().filter(group -> group.ids.isEmpty()).toList();
        if (keepsSpare && idle.isEmpty() && groups.stream().allMatch(group -> group.answers > 0)) {
            start().retryAtLook = looks + RETRY_SPARE_EVERY_LOOKS;
        }
        for (Group extra : idle.stream().filter(Group::isSpare).skip(1).toList()) {
            if (extra.answeredAtLook > extra.changedAtLook + 1) { // so its last mixer has said goodbye
                extra.worker.kill();
                groups.remove(extra);
            }
        }
    }

    private Group start() {
        groups.add(new Group());
        return groups.getLast();
    }
}
