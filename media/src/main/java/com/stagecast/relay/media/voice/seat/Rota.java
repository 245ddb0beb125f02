package com.stagecast.relay.media.voice.seat;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Visits each of its members twice a second, a few at a time. */
public final class Rota<T> {
    private static final int STEPS_PER_ROUND = 25;

    private final Queue<T> members = new ArrayDeque<>();
    private final ToIntFunction<T> peek;
    private int leftInRound;
    private int stepsLeft;

    @SuppressWarnings("unused") // keeps the compiler from dropping the loads
    private int peeked;

    /** @param peek reads a field of each object that a visit will need, and does nothing else */
    public Rota(ToIntFunction<T> peek) {
        this.peek = peek;
    }

    public void add(T member) {
        members.add(member);
    }

    public boolean isEmpty() {
        return members.isEmpty();
    }

    int size() {
        return members.size();
    }

    Stream<T> stream() {
        return members.stream();
    }

    /** Whether the next step begins a round. */
    boolean isAtStart() {
        return stepsLeft == 0;
    }

    /** Call it every 20 ms. The visit says whether its member stays. */
    public void step(Predicate<T> visit) {
        if (isAtStart()) {
            stepsLeft = STEPS_PER_ROUND;
            leftInRound = members.size();
        }
        int visits = Math.ceilDiv(leftInRound, stepsLeft--);
        leftInRound -= visits;
        prefetch(visits);
        for (; visits > 0; visits--) {
            T member = members.remove();
            if (visit.test(member)) {
                members.add(member);
            }
        }
    }

    /** Sending pushes the members out of the cache between rounds. In a loop this short, the misses overlap. */
    private void prefetch(int count) {
        int sum = 0;
        Iterator<T> next = members.iterator();
        for (int i = 0; i < count; i++) {
            sum += peek.applyAsInt(next.next());
        }
        peeked = sum;
    }
}
