package com.stagecast.relay.control.registry.upgrade;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.drain.Judge;
import com.stagecast.relay.control.registry.drain.Turnstile;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Judges a raise of a level. It first outwaits what was heard before the call, so a host that was stopped by then counts as unknown.
 * One that goes back later is too old, says so, and does no harm.
 */
public final class Raises {
    private static final int MAX_WAITING = 64;

    private final Env env;
    private final Mesh mesh;
    private final String self;
    private final CellSurvey survey;
    private final Deque<Waiting> waiting = new ArrayDeque<>();

    private record Waiting(long untilNs, Write.RaiseLevel raise, Consumer<Judge.Verdict> done) {}

    public Raises(NodeContext context, Mesh mesh, CellSurvey survey) {
        this.env = context.env();
        this.self = context.self().name();
        this.mesh = mesh;
        this.survey = survey;
    }

    public Judge.Inquiry inquiryInto(Write.RaiseLevel raise) {
        return done -> {
            if (raise.level() <= mesh.catalog().level(raise.cell())) {
                done.accept(() -> Turnstile.UNJUDGED); // It changes nothing.
            } else if (waiting.size() >= MAX_WAITING) {
                throw new RefusedException(Problem.OVERLOADED, "this member has " + MAX_WAITING + " raises open");
            } else {
                waiting.add(new Waiting(env.nowNs() + Link.DOWN_AFTER_NS, raise, done));
            }
        };
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        while (!waiting.isEmpty() && nowNs >= waiting.getFirst().untilNs()) {
            ask(waiting.removeFirst());
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().untilNs();
    }

    private void ask(Waiting call) {
        Map<String, Question<Map<String, NodeBuild>>> questions = new TreeMap<>();
        mesh.catalog().cells().stream()
                .map(Cell::name)
                .filter(cell ->
                        call.raise().cell().isEmpty() || call.raise().cell().equals(cell))
                .forEach(cell -> questions.put(cell, new Question.Builds()));
        survey.askFurther(
                questions,
                replies -> call.done().accept(() -> {
                    new Builds(mesh, self, replies.byCell()).check(call.raise());
                    return Turnstile.UNJUDGED;
                }));
    }
}
