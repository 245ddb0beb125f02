package com.stagecast.relay.raft;

import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Seeded faults on real processes under load, and then a search for every write that was acknowledged. */
final class Torture implements AutoCloseable {
    enum Fault {
        KILL_LEADER,
        PAUSE_LEADER,
        CUT_LEADER,
        SLOW_DISK,
        FULL_DISK,
        WIPE,
        ROLL_BACK,
        CORRUPT,
        POWER_CUT,
        /** The leader freezes while the rest of a bare majority comes back without its latest writes. */
        AMBUSH
    }

    /**
     * @param lost acknowledged writes that some member does not have at the place acknowledged
     * @param outagesMs for each fault, the longest time without an acknowledgement, in rising order
     */
    record Result(int acknowledged, long lost, Map<Fault, List<Long>> outagesMs) {}

    private static final long HOLD_MS = 2500;

    private final Path root;
    private final boolean gated;
    private final Random random;
    private final List<Member> seeds;
    private final List<String> names;
    private final Map<String, TortureProcess> processes = new HashMap<>();
    private final Map<String, Integer> acknowledged = new ConcurrentHashMap<>();
    private volatile String leader = "";
    private long lastAckNs;
    private long longestGapNs;
    private int lives;

    Torture(Path root, int size, boolean gated, long seed) {
        this.root = root;
        this.gated = gated;
        this.random = new Random(seed);
        this.seeds = IntStream.range(0, size)
                .mapToObj(i -> TestGroup.newMember("m" + i))
                .toList();
        this.names = seeds.stream().map(Member::name).toList();
    }

    Result run(int faults) throws IOException, InterruptedException {
        Map<Fault, List<Long>> outagesMs = new EnumMap<>(Fault.class);
        start(names);
        awaitHealth();
        List<Fault> deck = new ArrayList<>();
        for (int done = 0; done < faults; done++) {
            if (deck.isEmpty()) {
                deck.addAll(List.of(Fault.values()));
                Collections.shuffle(deck, random);
            }
            Fault fault = deck.removeLast();
            takeLongestGapMs();
            inflict(fault);
            awaitHealth();
            outagesMs.computeIfAbsent(fault, _ -> new ArrayList<>()).add(takeLongestGapMs());
        }
        outagesMs.values().forEach(Collections::sort);
        long lost = countLost();
        return new Result(acknowledged.size(), lost, outagesMs);
    }

    private void inflict(Fault fault) throws IOException, InterruptedException {
        String led = leader;
        List<String> shuffled = new ArrayList<>(names);
        Collections.shuffle(shuffled, random);
        List<String> minority = shuffled.subList(0, names.size() / 2);
        int syncMs = 20 << random.nextInt(8);
        Random damage = new Random(random.nextLong());
        switch (fault) {
            case KILL_LEADER -> {
                kill(List.of(led));
                Thread.sleep(HOLD_MS);
                start(List.of(led));
            }
            case PAUSE_LEADER -> {
                processes.get(led).pause();
                Thread.sleep(HOLD_MS);
                processes.get(led).resume();
            }
            case CUT_LEADER -> impair(List.of(led), "cut");
            case SLOW_DISK -> impair(minority, "slow " + syncMs);
            case FULL_DISK -> impair(minority, "full");
            case WIPE, CORRUPT -> {
                kill(minority);
                for (String name : minority) {
                    damage(fault, root.resolve(name), damage);
                }
                start(minority);
            }
            case ROLL_BACK -> {
                save(minority);
                Thread.sleep(HOLD_MS / 2);
                rollBack(minority);
            }
            case POWER_CUT -> {
                kill(names);
                for (String name : names) {
                    Disks.tear(root.resolve(name));
                }
                start(names);
            }
            case AMBUSH ->
                ambush(led, shuffled.stream().filter(name -> !name.equals(led)).toList());
        }
    }

    private void ambush(String led, List<String> followers) throws IOException, InterruptedException {
        List<String> behind = followers.subList(0, followers.size() / 2);
        List<String> victims = followers.subList(followers.size() / 2, followers.size());
        save(victims);
        behind.forEach(name -> processes.get(name).tell("cut"));
        Thread.sleep(HOLD_MS / 4);
        processes.get(led).pause();
        rollBack(victims);
        behind.forEach(name -> processes.get(name).tell("heal"));
        Thread.sleep(2 * HOLD_MS);
        processes.get(led).resume();
    }

    private static void damage(Fault fault, Path disk, Random random) throws IOException {
        if (fault == Fault.WIPE) {
            Disks.wipe(disk);
            return;
        }
        for (Path file : Disks.files(disk, ".*")) {
            if (random.nextInt(3) == 0) {
                Disks.corrupt(file, random.nextDouble());
            }
        }
    }

    private void impair(List<String> victims, String order) throws InterruptedException {
        victims.forEach(name -> processes.get(name).tell(order));
        Thread.sleep(HOLD_MS);
        victims.forEach(name -> processes.get(name).tell("heal"));
    }

    private void save(List<String> victims) throws IOException {
        for (String name : victims) {
            processes.get(name).pause();
            Disks.copy(root.resolve(name), root.resolve("old-" + name));
            processes.get(name).resume();
        }
    }

    private void rollBack(List<String> victims) throws IOException {
        kill(victims);
        for (String name : victims) {
            Disks.copy(root.resolve("old-" + name), root.resolve(name));
        }
        start(victims);
    }

    private void start(List<String> stopped) throws IOException {
        for (String name : stopped) {
            processes.put(
                    name,
                    new TortureProcess(
                            root.resolve(name),
                            "life" + lives++,
                            gated,
                            name,
                            seeds,
                            (line, place) -> onAck(name, line, place)));
        }
    }

    private void kill(List<String> victims) {
        victims.parallelStream().map(processes::get).forEach(TortureProcess::kill);
    }

    private synchronized void onAck(String from, String line, int place) {
        long nowNs = System.nanoTime();
        longestGapNs = Math.max(longestGapNs, nowNs - lastAckNs);
        lastAckNs = nowNs;
        leader = from;
        acknowledged.put(line, place);
    }

    private synchronized long takeLongestGapMs() {
        long gapMs = longestGapNs / 1_000_000;
        longestGapNs = 0;
        return gapMs;
    }

    private void awaitHealth() {
        TestGroup.await(
                "all to be ready; logs are in " + root,
                () -> processes.values().stream().allMatch(it -> Boolean.parseBoolean(it.ask("ready?"))));
        int before = acknowledged.size();
        TestGroup.await("writes; logs are in " + root, () -> acknowledged.size() > before + 100);
    }

    private long countLost() throws IOException, InterruptedException {
        processes.values().forEach(it -> it.tell("rest"));
        Thread.sleep(HOLD_MS);
        TestGroup.await(
                "ledgers of one length",
                () -> processes.values().stream()
                                .map(it -> it.ask("length?"))
                                .distinct()
                                .count()
                        == 1);
        List<List<String>> ledgers = new ArrayList<>();
        for (TortureProcess process : processes.values()) {
            process.ask("dump? " + root.resolve("ledger"));
            ledgers.add(Files.readAllLines(root.resolve("ledger")));
        }
        return acknowledged.entrySet().stream()
                .filter(ack -> ledgers.stream()
                        .anyMatch(lines -> lines.size() < ack.getValue()
                                || !lines.get(ack.getValue() - 1).equals(ack.getKey())))
                .count();
    }

    @Override
    public void close() {
        kill(List.copyOf(processes.keySet()));
    }
}
