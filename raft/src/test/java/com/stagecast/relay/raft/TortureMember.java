package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.net.Member;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A member in a process of its own, for {@link Torture}. While it leads it writes, and prints each acknowledgement. It
 * takes its faults from standard input, and ends with it.
 */
final class TortureMember {
    private static final int IN_FLIGHT = 8;
    private static final Duration WRITE_EVERY = Duration.ofMillis(2);
    private static final String BALLAST = " " + "x".repeat(400);

    private static volatile boolean writing = true;

    private TortureMember() {}

    /** The directory, a word for this life, whether to use the gate, its name, then each member as name=address. */
    public static void main(String[] args) throws IOException, ReflectiveOperationException {
        List<Member> seeds = Stream.of(args)
                .skip(4)
                .map(it -> it.split("=", 2))
                .map(it -> new Member(it[0], it[1]))
                .toList();
        Member self =
                seeds.stream().filter(it -> it.name().equals(args[3])).findAny().orElseThrow();
        Setup.Tuning tuning =
                new Setup.Tuning(128 << 10, 256 << 10, Boolean.parseBoolean(args[2]) ? Gate::new : Gate::trusting);
        TestMember member = new TestMember(self, seeds, Path.of(args[0]), tuning, _ -> false);
        Thread.ofPlatform().daemon().start(() -> write(member, args[1]));
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String order = orders.readLine(); order != null; order = orders.readLine()) {
            obey(member, order.split(" ", 2));
        }
        Runtime.getRuntime().halt(0);
    }

    private static void obey(TestMember member, String[] order) throws IOException, ReflectiveOperationException {
        switch (order[0]) {
            case "cut" -> member.cutFrom = _ -> true;
            case "slow" -> member.syncTime = Duration.ofMillis(Long.parseLong(order[1]));
            case "full" -> member.diskIsFull = true;
            case "heal" -> {
                member.cutFrom = _ -> false;
                member.syncTime = Duration.ZERO;
                member.diskIsFull = false;
            }
            case "rest" -> writing = false;
            case "ready?" -> System.out.println("answer " + member.member.isReady());
            case "term?" ->
                System.out.println("answer " + member.ratis().getInfo().getCurrentTerm());
            case "length?" -> System.out.println("answer " + member.lines().size());
            case "dump?" -> System.out.println("answer " + Files.write(Path.of(order[1]), member.lines()));
            default -> throw new IllegalArgumentException(order[0]);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void write(TestMember member, String life) {
        Semaphore room = new Semaphore(IN_FLIGHT);
        for (long count = 0; writing; count++) {
            LockSupport.parkNanos(WRITE_EVERY.toNanos());
            if (member.leads() && room.tryAcquire()) {
                String line = life + "." + count;
                member.submit(line + BALLAST).thenAccept(outcome -> {
                    room.release();
                    if (outcome instanceof Outcome.Applied(byte[] place)) {
                        System.out.println("ack " + line + " " + new String(place, UTF_8) + " .");
                    }
                });
            }
        }
    }
}
