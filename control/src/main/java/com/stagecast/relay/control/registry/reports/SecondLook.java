package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.registry.watch.CellSurvey.Replies;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.uplink.Question;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Somebody who changes cells between one cell's reply and another's may be in neither, so replies that are far apart are
 * asked for again. If the new ones are too, both rounds count: whoever had left a cell in the first is in another in the
 * second.
 */
final class SecondLook {
    private SecondLook() {}

    /** @param merge makes one reply of a cell's later and earlier ones */
    static <R> void takeIfNeeded(
            Cells survey, Question<R> question, Replies<R> first, BinaryOperator<R> merge, Consumer<Replies<R>> done) {
        if (!first.areFarApart()) {
            done.accept(first);
            return;
        }
        Map<String, Question<R>> again = new TreeMap<>();
        first.byCell().keySet().forEach(cell -> again.put(cell, question));
        survey.askFurther(again, second -> done.accept(combine(first, second, merge)));
    }

    private static <R> Replies<R> combine(Replies<R> first, Replies<R> second, BinaryOperator<R> merge) {
        SortedMap<String, R> byCell = new TreeMap<>(second.byCell());
        BinaryOperator<R> pick = second.areFarApart() ? merge : (later, _) -> later;
        first.byCell().forEach((cell, reply) -> byCell.merge(cell, reply, pick));
        SortedSet<String> silent = new TreeSet<>(first.silentCells());
        silent.addAll(second.silentCells());
        return new Replies<>(byCell, List.copyOf(silent), second.areFarApart());
    }
}
