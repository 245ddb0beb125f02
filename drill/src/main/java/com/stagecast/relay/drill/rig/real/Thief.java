package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Stall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Replays stolen time on a voice server that this process has started. Its hub and each shard stand still in the stalls of
 * a core of their own, at any instruction, and cannot move to another. The JVM's other threads run on.
 */
public final class Thief implements AutoCloseable {
    private static final Pattern VOICE_THREAD = Pattern.compile("voice(?:-([0-9]+))?");
    private static final long LOOK_EVERY_NS = 250 * Timing.MS;

    private final Process victim;
    private final Plan plan;
    private final Consumer<String> onTrouble;
    private final ReadWriteLock stopping = new ReentrantReadWriteLock(true);
    private volatile boolean closed;

    /**
     * What is stolen from one server.
     *
     * @param firstCore that of the hub. The shards take the numbers that follow
     * @param startNs when the replay began, by {@link System#nanoTime}
     */
    public record Plan(StolenTime time, int firstCore, long startNs) {}

    /** Goes on until it is closed, or the process or the replay ends. It tells of a refusal on another thread. */
    public Thief(Process victim, Plan plan, Consumer<String> onTrouble) {
        this.victim = victim;
        this.plan = plan;
        this.onTrouble = onTrouble;
        Thread.ofPlatform().name("thief").daemon().start(this::findThreads);
    }

    /** Returns once every thread runs again, since none can be stopped twice over. */
    @Override
    public void close() {
        stopping.writeLock().lock();
        try {
            closed = true;
        } finally {
            stopping.writeLock().unlock();
        }
    }

    private boolean goesOn() {
        return !closed
                && victim.isAlive()
                && System.nanoTime() - plan.startNs() < plan.time().forNs();
    }

    /** A server that is starting has yet to make them. */
    private void findThreads() {
        Set<Integer> found = new HashSet<>();
        for (; goesOn(); LockSupport.parkNanos(LOOK_EVERY_NS)) {
            for (Path task : tasks()) {
                Matcher name = VOICE_THREAD.matcher(nameOf(task));
                int index = !name.matches() ? -1 : name.group(1) == null ? 0 : Integer.parseInt(name.group(1));
                if (index >= 0 && found.add(index)) {
                    long id = Long.parseLong(task.getFileName().toString());
                    Thread.ofPlatform().name("thief").daemon().start(() -> rob(id, plan.firstCore() + index));
                }
            }
        }
    }

    /** Oldest first, which matters since a new thread has its parent's name for a moment. */
    private List<Path> tasks() {
        try (Stream<Path> all = Files.list(Path.of("/proc/" + victim.pid() + "/task"))) {
            return all.toList();
        } catch (IOException ended) {
            return List.of();
        }
    }

    private static String nameOf(Path task) {
        try {
            return Files.readString(task.resolve("comm")).strip();
        } catch (IOException ended) {
            return "";
        }
    }

    private void rob(long thread, int core) {
        Priority.AUDIO.take(); // or on a busy machine the stalls would last longer than they should
        ThreadStop stop = new ThreadStop();
        try {
            for (Iterator<Stall> stalls = plan.time().stalls(core).iterator(); stalls.hasNext(); ) {
                Stall stall = stalls.next().laterBy(plan.startNs());
                if (stall.toNs() - System.nanoTime() > 0) {
                    sleepUntil(stall.fromNs());
                    if (!hold(stop, thread, stall.toNs())) {
                        return;
                    }
                }
            }
        } catch (IOException refused) {
            // The kernel also refuses a thread that is just ending.
            LockSupport.parkNanos(Timing.SECOND);
            if (goesOn()) {
                onTrouble.accept("stolen_time missed: " + refused.getMessage());
            }
        }
    }

    /** Returns false if there is nothing more to do. */
    private boolean hold(ThreadStop stop, long thread, long untilNs) throws IOException {
        stopping.readLock().lock();
        try {
            if (!goesOn() || !stop.stop(thread)) {
                return false;
            }
            sleepUntil(untilNs);
            stop.resume(thread);
            return true;
        } finally {
            stopping.readLock().unlock();
        }
    }

    private static void sleepUntil(long timeNs) {
        for (long leftNs = timeNs - System.nanoTime(); leftNs > 0; leftNs = timeNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
        }
    }
}
