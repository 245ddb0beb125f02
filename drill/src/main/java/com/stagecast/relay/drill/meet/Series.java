package com.stagecast.relay.drill.meet;

import com.stagecast.relay.drill.hosts.Cues;
import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.meet.CheckIn.State;
import com.stagecast.relay.drill.meet.Notice.Step;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes the machines through the shows, step by step. Every step has a time limit. It does no I/O, and reads no clock. */
final class Series {
    /** A machine that has not checked in for this long is taken for lost. */
    static final long SILENT_MS = 20_000;

    /** How long the last machines are waited for, once there are enough. */
    static final long STRAGGLERS_MS = 10_000;

    private static final long OVERTIME_MS = 45_000;
    private static final long REMIND_EVERY_MS = 5000;
    private static final int MOST_TRIES = 3;
    private static final int NAMES_SHOWN = 5;

    private final List<Plan> plans;
    private final int expected;
    private final long patienceMs;
    private final Events events;
    private final Map<String, Machine> machines = new TreeMap<>();
    private final Set<String> barred = new HashSet<>();
    private final Set<String> mourned = new HashSet<>();
    private final Set<String> collected = new HashSet<>();
    private Map<String, String> cast = Map.of();
    private Step step = Step.GATHER;
    private int round = 1;
    private int show;
    private int tries;
    private long runMs;
    private long stepSinceMs;
    private long enoughSinceMs = Long.MAX_VALUE;
    private long remindedMs;
    private long nowMs;
    private boolean started;
    private boolean hasCulprit;
    private String failure = "";

    /** What the series needs done. */
    interface Events {
        void say(String line);

        void onCast(int round, Map<String, String> cast, Map<String, Speed> speeds);

        void onRecords(int round, String host, byte[] archive);

        /** The round has started its show, and no more records will come. */
        void onPlayed(int round, int show);
    }

    private record Machine(
            int round, State state, String detail, @Nullable Speed speed, long heardMs, boolean dismissed) {}

    /** {@code expected} machines are to come. They have {@code patienceMs} for that, and as long to get ready. */
    Series(List<Plan> plans, int expected, long patienceMs, Events events, long nowMs) {
        this.plans = plans;
        this.expected = expected;
        this.patienceMs = patienceMs;
        this.events = events;
        this.nowMs = nowMs;
        stepSinceMs = nowMs;
        remindedMs = nowMs;
    }

    static long fingerprint(List<Plan> plans) {
        return plans.stream().map(plan -> plan.runId(0)).reduce(0L, (sum, id) -> Seeds.mix(sum + id));
    }

    Notice onCheckIn(CheckIn in, long atMs) {
        if (in.plans() != fingerprint(plans)) {
            events.say(in.address() + " has other plans, and is sent away");
            return new Notice(round, show, Step.DISMISS, 0, Map.of(), "the meeting has other plans than this machine");
        }
        machines.put(
                in.address(), new Machine(in.round(), in.state(), in.detail(), in.speed(), atMs, step == Step.DISMISS));
        byte[] records = in.records();
        if (records != null && in.round() == round) {
            cast.forEach((host, address) -> {
                if (address.equals(in.address()) && collected.add(host)) {
                    events.onRecords(round, host, records);
                }
            });
        }
        boolean needsCast = step == Step.PREPARE && in.state() == State.FREE && cast.containsValue(in.address());
        return new Notice(round, show, step, runMs, needsCast ? cast : Map.of(), step == Step.DISMISS ? failure : "");
    }

    void onTick(long atMs) {
        nowMs = atMs;
        switch (step) {
            case GATHER -> gather();
            case PREPARE -> prepare();
            case PLAY -> play();
            case COLLECT -> collect();
            case DISMISS -> {}
        }
    }

    /** Whether every machine that is left knows that there is no more to do. */
    boolean isOver() {
        return step == Step.DISMISS
                && (nowMs - stepSinceMs > REMIND_EVERY_MS
                        || machines.values().stream().allMatch(machine -> machine.dismissed || isSilent(machine)));
    }

    /** Why not all shows were played, or empty. */
    String failure() {
        return failure;
    }

    private void gather() {
        Map<String, Speed> speeds = new TreeMap<>();
        long alive = 0;
        for (Map.Entry<String, Machine> each : machines.entrySet()) {
            Machine machine = each.getValue();
            if (!isSilent(machine) && !barred.contains(each.getKey())) {
                alive++;
                if (machine.round == round && machine.speed != null) {
                    speeds.put(each.getKey(), machine.speed);
                }
            }
        }
        boolean allCame = speeds.size() >= (round == 1 ? expected : alive);
        Map<String, String> chosen = Casting.of(plan(), speeds);
        List<String> unfilled = plan().hosts().hosts().stream()
                .filter(host -> !chosen.containsKey(host.name()))
                .map(host -> "%s (%d cores)".formatted(host.name(), host.cores()))
                .toList();
        if (unfilled.isEmpty()) {
            enoughSinceMs = Math.min(enoughSinceMs, nowMs);
            if (allCame || nowMs - enoughSinceMs >= STRAGGLERS_MS) {
                begin(chosen, speeds);
            }
        } else if (allCame || nowMs - stepSinceMs > patienceMs) {
            dismiss("%s cannot be played: %d machines came, which leaves none for %s"
                    .formatted(name(), speeds.size(), some(unfilled)));
        } else {
            remind(speeds.size() + " machines have come");
        }
    }

    private void begin(Map<String, String> chosen, Map<String, Speed> speeds) {
        cast = chosen;
        runMs = nowMs;
        tries++;
        events.onCast(round, cast, speeds);
        enter(Step.PREPARE, "starts its nodes on %d of %d machines".formatted(cast.size(), speeds.size()));
    }

    private void prepare() {
        List<String> lost = hosts(machine -> isSilent(machine) || has(machine, State.ENDED));
        List<String> unready = hosts(machine -> !has(machine, State.READY));
        if (!lost.isEmpty()) {
            callOff("lost ", lost, lost);
        } else if (unready.isEmpty()) {
            started = true;
            enter(Step.PLAY, "is ready, and will take up to %d s".formatted(lengthMs() / 1000));
        } else if (nowMs - stepSinceMs > patienceMs) {
            // The speakers' host waits for everybody's nodes, so it is not to blame.
            List<String> slow = unready.stream()
                    .filter(host -> !host.equals(plan().director().name()))
                    .toList();
            callOff("waited " + patienceMs / 1000 + " s for ", unready, slow);
        } else {
            remind("waits for " + describe(unready));
        }
    }

    private void callOff(String how, List<String> hosts, List<String> culprits) {
        culprits.forEach(host -> barred.add(cast.get(host)));
        hasCulprit = !culprits.isEmpty();
        failure = name() + " never started: it " + how + describe(hosts);
        enter(Step.COLLECT, "is called off: it " + how + describe(hosts));
    }

    private void play() {
        List<String> lost = hosts(machine -> isSilent(machine) || has(machine, State.ENDED));
        List<String> news = lost.stream().filter(mourned::add).toList();
        if (!news.isEmpty()) {
            events.say(name() + " has lost " + describe(news));
        }
        List<String> playing = hosts(machine -> !isSilent(machine) && has(machine, State.READY));
        if (playing.isEmpty() || lost.contains(plan().director().name())) {
            enter(Step.COLLECT, "is over");
        } else if (nowMs - stepSinceMs > lengthMs() + OVERTIME_MS) {
            enter(Step.COLLECT, "is stopped, long after its end, for " + describe(playing));
        }
    }

    private void collect() {
        List<String> missing = hosts(_ -> true).stream()
                .filter(host -> !collected.contains(host))
                .toList();
        if (!collected.containsAll(hosts(machine -> !isSilent(machine))) && nowMs - stepSinceMs <= OVERTIME_MS) {
            remind("waits for the records of " + describe(missing));
            return;
        }
        events.say(name() + (missing.isEmpty() ? " has all its records" : " has no records from " + describe(missing)));
        if (started) {
            events.onPlayed(round, show);
            failure = "";
            tries = 0;
            if (show + 1 == plans.size()) {
                dismiss("");
                return;
            }
            show++;
        } else if (!hasCulprit || tries == MOST_TRIES) {
            dismiss(failure);
            return;
        }
        round++;
        started = false;
        cast = Map.of();
        enoughSinceMs = Long.MAX_VALUE;
        mourned.clear();
        collected.clear();
        enter(Step.GATHER, "measures the machines");
    }

    private void dismiss(String why) {
        failure = why;
        step = Step.DISMISS;
        stepSinceMs = nowMs;
        events.say(why.isEmpty() ? "All shows are over, and only this machine is still needed." : why);
    }

    private void enter(Step next, String what) {
        step = next;
        stepSinceMs = nowMs;
        remindedMs = nowMs;
        events.say(name() + " " + what);
    }

    private void remind(String what) {
        if (nowMs - remindedMs >= REMIND_EVERY_MS) {
            remindedMs = nowMs;
            events.say(name() + ": " + what);
        }
    }

    private List<String> hosts(Predicate<Machine> which) {
        return cast.keySet().stream()
                .filter(host -> which.test(machineOf(host)))
                .toList();
    }

    private Machine machineOf(String host) {
        return Objects.requireNonNull(machines.get(cast.get(host)));
    }

    private boolean has(Machine machine, State state) {
        return machine.round == round && machine.state == state;
    }

    private boolean isSilent(Machine machine) {
        return nowMs - machine.heardMs > SILENT_MS;
    }

    private String describe(List<String> hosts) {
        return some(hosts.stream()
                .map(host -> {
                    Machine machine = machineOf(host);
                    String detail = isSilent(machine)
                            ? "silent for " + (nowMs - machine.heardMs) / 1000 + " s"
                            : machine.detail;
                    return "%s (%s%s)".formatted(host, cast.get(host), detail.isEmpty() ? "" : ": " + detail);
                })
                .toList());
    }

    private static String some(List<String> all) {
        String more = all.size() > NAMES_SHOWN ? " and " + (all.size() - NAMES_SHOWN) + " more" : "";
        return String.join(", ", all.subList(0, Math.min(NAMES_SHOWN, all.size()))) + more;
    }

    private long lengthMs() {
        return (Cues.START_IN_NS + plan().endNs()) / Timing.MS;
    }

    private Plan plan() {
        return plans.get(show);
    }

    private String name() {
        return plan().scenario().name();
    }
}
