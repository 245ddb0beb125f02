package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.registry.watch.CellSurvey.Replies;
import com.stagecast.relay.control.uplink.Question;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** How the cells are asked. Each call calls back once, with whatever replies have come in time. */
public interface Cells {
    /** Asks every cell, or throws if too many questions are open. */
    <R> void ask(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done);

    /** Asks some cells, for a caller whose first question was let in. */
    <R> void askFurther(Map<String, Question<R>> questionsByCell, Consumer<Replies<R>> done);
}
