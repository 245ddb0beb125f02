package com.stagecast.relay.bench;

import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** Real listeners on a few threads. */
final class Crowd implements AutoCloseable {
    /** Joins are paced by the server, since a stampede is not what is being measured. */
    private static final int MAX_JOINING = 100;

    static final double HELD_SHARE = 0.999;
    static final double HELD_P99_MS = 100;
    private static final long STALLED_AFTER_NS = 15 * Timing.SECOND;

    /**
     * What was played of the window's frames.
     *
     * @param latencyUs of the frames that came from the measured server
     * @param played from any server
     * @param fewest by any one listener
     * @param lagNs the longest that a thread of listeners fell behind, which is no fault of the server's
     */
    record Heard(Histogram latencyUs, long played, long fewest, long wrong, long lagNs) {
        double p99Ms() {
            return latencyUs.getValueAtPercentile(99) / 1e3;
        }

        boolean holds(double delivered) {
            return delivered >= HELD_SHARE && p99Ms() < HELD_P99_MS && wrong == 0;
        }
    }

    /** Starts one listener on a swarm, from another thread. */
    interface Entrance extends AutoCloseable {
        void listen(int number, int room, Swarm swarm, Ear ear);

        /** The furthest that a thread of its own has fallen behind since the last call. */
        default long takeLagNs() {
            return 0;
        }

        /** So many of its WebSockets read nothing more. */
        default void stall(int sockets) {}

        @Override
        default void close() {}
    }

    private record Section(Swarm swarm, Tally tally, List<Ear> ears) {}

    private final List<Section> sections = new ArrayList<>();
    private final Entrance entrance;
    private int started;

    Crowd(Network network, int threads, boolean socketEach, Entrance entrance) throws IOException {
        this.entrance = entrance;
        for (int i = 0; i < threads; i++) {
            sections.add(new Section(network.swarm("listeners-" + i, socketEach), new Tally(), new ArrayList<>()));
        }
    }

    /** Deals listeners round the rooms up to a total, and returns how many hear audio, once all do or no more are starting to. */
    int join(int listeners, int rooms, long joinsPerSecond) {
        return join(listeners, rooms, joinsPerSecond, started);
    }

    /** The same for an empty crowd whose listeners all come to one room at once. */
    int stampede(int listeners) {
        for (; started < listeners; started++) {
            start(started, 0);
        }
        return join(listeners, 1, 0, 0);
    }

    private int join(int listeners, int rooms, long joinsPerSecond, int first) {
        long startNs = System.nanoTime();
        long progressNs = startNs;
        int hearing = first;
        while (hearing < listeners && System.nanoTime() - progressNs < STALLED_AFTER_NS) {
            long allowed = first + (System.nanoTime() - startNs) * joinsPerSecond / Timing.SECOND;
            for (; started < Math.min(allowed, Math.min(listeners, hearing + MAX_JOINING)); started++) {
                start(started, started % rooms);
            }
            Testbed.sleepUntil(System.nanoTime() + 10 * Timing.MS);
            int before = hearing;
            hearing = each(section -> section.tally().hearing).stream()
                    .mapToInt(Integer::intValue)
                    .sum();
            progressNs = hearing > before ? System.nanoTime() : progressNs;
        }
        return hearing;
    }

    void stall(int sockets) {
        entrance.stall(sockets);
    }

    int size() {
        return started;
    }

    int onMeasuredServer() {
        return each(section ->
                        section.ears().stream().filter(Ear::isOnMeasuredServer).count())
                .stream()
                .mapToInt(Long::intValue)
                .sum();
    }

    /** Has those who now sit on the measured server report what they do from now on. */
    Victims watch(Victims victims) {
        each(section -> {
            section.ears().forEach(ear -> ear.watch(victims));
            return victims;
        });
        return victims;
    }

    long worstGapNs(Predicate<Ear> whose) {
        return Collections.max(each(section -> section.ears().stream()
                .filter(whose)
                .mapToLong(Ear::worstGapNs)
                .max()
                .orElse(0)));
    }

    void react() {
        sections.forEach(section -> section.swarm().post(() -> section.ears().forEach(Ear::react)));
    }

    long least(ToLongFunction<Ear> figure) {
        return Collections.min(
                each(section -> section.ears().stream().mapToLong(figure).min().orElse(Long.MAX_VALUE)));
    }

    void count(long fromNs, long untilNs) {
        entrance.takeLagNs();
        each(section -> {
            section.tally().fromNs = fromNs;
            section.tally().untilNs = untilNs;
            return section.swarm().takeWorstLagNs();
        });
    }

    /** Ends the window, and forgets what was played in it. */
    void forget() {
        count(Long.MAX_VALUE, Long.MAX_VALUE);
        each(section -> {
            section.tally().latencyUs.reset();
            section.ears().forEach(Ear::forget);
            return section;
        });
    }

    Heard heard() {
        Histogram all = new Tally().latencyUs;
        long fewest = Long.MAX_VALUE;
        long played = 0;
        long wrong = 0;
        long lagNs = entrance.takeLagNs();
        for (Heard part : each(Crowd::heard)) {
            all.add(part.latencyUs());
            fewest = Math.min(fewest, part.fewest());
            played += part.played();
            wrong += part.wrong();
            lagNs = Math.max(lagNs, part.lagNs());
        }
        return new Heard(all, played, fewest, wrong, lagNs);
    }

    /** The listeners vanish without a word. */
    @Override
    public void close() {
        sections.forEach(section -> section.swarm().close());
        entrance.close();
    }

    private void start(int number, int room) {
        Section section = sections.get(number % sections.size());
        Ear ear = new Ear(section.tally(), room);
        section.swarm().post(() -> section.ears().add(ear));
        entrance.listen(number, room, section.swarm(), ear);
    }

    private static Heard heard(Section section) {
        return new Heard(
                section.tally().latencyUs.copy(),
                section.ears().stream().mapToLong(Ear::played).sum(),
                section.ears().stream().mapToLong(Ear::played).min().orElse(Long.MAX_VALUE),
                section.tally().wrong,
                section.swarm().takeWorstLagNs());
    }

    private <T> List<T> each(Function<Section, T> question) {
        return sections.stream()
                .map(section ->
                        section.swarm().ask(() -> question.apply(section)).join())
                .toList();
    }
}
