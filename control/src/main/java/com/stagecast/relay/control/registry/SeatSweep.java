package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One walk through every cell's list at once, a page at a time, which finds the seats that two cells have. */
final class SeatSweep {
    /** No directory holds so many, so one that goes on beyond them must not hold up the others. */
    private static final int MAX_PAGES_OF_A_CELL = 1_000_000 / Question.Seated.PAGE;

    private static final Comparator<Held> BY_GENERATION =
            Comparator.comparingLong(held -> held.seat().generation());

    /** The cells that are still in it, and how many of their pages have been gone through to the end. */
    private final Map<String, Integer> pagesByCell = new TreeMap<>();

    private Seat after = Seat.FIRST;

    record Held(String cell, Seat.At seat) {}

    /** Two seats of one participant in one room. */
    record Pair(Held older, Held newer) {}

    SeatSweep(Collection<String> cells) {
        cells.forEach(cell -> pagesByCell.put(cell, 0));
    }

    boolean isOver() {
        return pagesByCell.size() < 2;
    }

    Map<String, Question<List<Seat.At>>> questions() {
        Map<String, Question<List<Seat.At>>> questions = new TreeMap<>();
        pagesByCell.keySet().forEach(cell -> questions.put(cell, new Question.Seated(after)));
        return questions;
    }

    /** Goes on as far as every cell's page reaches. A cell that gave none is left out of the rest. */
    void onPages(Map<String, List<Seat.At>> pages, Consumer<Pair> found) {
        Seat upTo = pages.values().stream()
                .filter(this::isFull)
                .map(page -> page.getLast().seat())
                .min(Seat.ORDER)
                .orElse(new Seat(Long.MAX_VALUE, ""));
        Map<Seat, List<Held>> bySeat = new LinkedHashMap<>();
        pagesByCell.keySet().retainAll(pages.keySet());
        pages.forEach((cell, page) -> {
            page.stream()
                    .filter(each -> Seat.ORDER.compare(each.seat(), upTo) <= 0)
                    .forEach(each -> bySeat.computeIfAbsent(each.seat(), _ -> new ArrayList<>(1))
                            .add(new Held(cell, each)));
            boolean isUsedUp =
                    page.isEmpty() || Seat.ORDER.compare(page.getLast().seat(), upTo) <= 0;
            if (isUsedUp && (!isFull(page) || pagesByCell.merge(cell, 1, Integer::sum) > MAX_PAGES_OF_A_CELL)) {
                pagesByCell.remove(cell);
            }
        });
        after = upTo;
        bySeat.values().stream().filter(all -> all.size() > 1).forEach(all -> pairUp(all, found));
    }

    private boolean isFull(List<Seat.At> page) {
        return page.size() == Question.Seated.PAGE
                && Seat.ORDER.compare(page.getLast().seat(), after) > 0;
    }

    /** Each with every later one, so that a seat which is made up shields none. A cell counts once. */
    private static void pairUp(List<Held> all, Consumer<Pair> found) {
        Map<String, Held> byCell = new TreeMap<>();
        all.forEach(held -> byCell.put(held.cell(), held));
        List<Held> sorted = byCell.values().stream().sorted(BY_GENERATION).toList();
        for (int older = 0; older < sorted.size(); older++) {
            for (Held newer : sorted.subList(older + 1, sorted.size())) {
                found.accept(new Pair(sorted.get(older), newer));
            }
        }
    }
}
