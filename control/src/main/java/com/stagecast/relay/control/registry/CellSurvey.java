package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.control.uplink.ReplyParts;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Puts a question to every cell, and gathers the replies. A reply counts for the cell on its sender's certificate and
 * no other, and a cell that is slow, dead or babbling costs a caller only its own part of the answer.
 */
final class CellSurvey implements Cells {
    static final int MAX_OPEN = 1024;

    /** No room has this id. */
    private static final long EVERYBODY = 0;

    private static final long ASK_AGAIN_NS = 250 * Timing.MS;
    private static final long TIMEOUT_NS = 4 * ASK_AGAIN_NS;

    private final Env env;
    private final Mesh mesh;
    private final Predicate<String> mayBeFed;
    private final Map<Long, Survey<?>> open = new LinkedHashMap<>();

    /** How many of those count against everybody, or against one room alone. */
    private final Long2IntOpenHashMap openAgainst = new Long2IntOpenHashMap();

    private final Writer out = new Writer();
    private long checkAtNs = Long.MAX_VALUE;

    /**
     * The replies by cell, and the cells that gave none or could not vouch for theirs.
     *
     * @param areFarApart whether one of several came only after its cell was asked again
     */
    record Replies<R>(SortedMap<String, R> byCell, List<String> silentCells, boolean areFarApart) {}

    private final class Survey<R> {
        final long nonce = env.random().nextLong();
        final long deadlineNs;
        final long against;
        final Map<String, Question<R>> unanswered = new TreeMap<>();
        final Map<Link, ReplyParts> parts = new HashMap<>();
        final Map<Link, Integer> partsAskedFor = new HashMap<>();
        final SortedMap<String, R> replies = new TreeMap<>();
        final SortedSet<String> silent = new TreeSet<>();
        final Consumer<Replies<R>> done;
        long askAtNs;
        int timesAsked;
        boolean areFarApart;

        Survey(long latestNs, long against, Consumer<Replies<R>> done) {
            this.against = against;
            deadlineNs = Math.min(latestNs, env.nowNs() + TIMEOUT_NS);
            this.done = done;
        }

        void onPart(Link from, Reader in) {
            if (partsAskedFor.merge(from, -1, Integer::sum) >= 0) {
                from.excuseMessage(); // Or many readers would crowd out each other, and the cell's votes.
            }
            Question<R> question = unanswered.get(from.cell());
            Reader whole = question == null
                    ? null
                    : parts.computeIfAbsent(from, _ -> new ReplyParts()).add(in);
            if (question != null && whole != null) {
                boolean isCurrent = whole.bool();
                boolean mayLackSome = whole.list(Reader::text).stream().anyMatch(mayBeFed);
                replies.put(from.cell(), question.readReply(whole));
                areFarApart = timesAsked > 1 && replies.size() > 1;
                if (!isCurrent || mayLackSome) {
                    silent.add(from.cell());
                }
                unanswered.remove(from.cell());
            }
        }

        /** Those who may yet answer. A cell with no link up is not waited for. */
        List<Link> awaited() {
            return mesh.links(Role.DIRECTORY).stream()
                    .filter(link -> link.isUp() && unanswered.containsKey(link.cell()))
                    .toList();
        }

        void ask() {
            timesAsked++;
            askAtNs = Math.min(deadlineNs, env.nowNs() + ASK_AGAIN_NS);
            for (Link link : awaited()) {
                partsAskedFor.put(link, ReplyParts.MAX_PARTS);
                link.send(Objects.requireNonNull(unanswered.get(link.cell())).write(out, nonce));
            }
        }

        void finishIfOver() {
            if (awaited().isEmpty() || env.nowNs() >= deadlineNs) {
                open.remove(nonce);
                openAgainst.computeIfPresent(against, (_, count) -> count == 1 ? null : count - 1);
                silent.addAll(unanswered.keySet());
                done.accept(new Replies<>(replies, List.copyOf(silent), areFarApart));
            }
        }
    }

    /** @param mayBeFed whether a voice server that its directory takes for dead may be playing */
    CellSurvey(Env env, Mesh mesh, Predicate<String> mayBeFed) {
        this.mayBeFed = mayBeFed;
        this.env = env;
        this.mesh = mesh;
    }

    /** For a caller who must have its answer by this time, however many rounds of questions that takes. */
    Cells until(long latestNs) {
        return until(latestNs, EVERYBODY);
    }

    /** The same for one who may have hundreds of further questions, which then keep out only others of that kind and room. */
    Cells until(long latestNs, long room) {
        return new Cells() {
            @Override
            public <R> void ask(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
                checkRoom(room);
                start(toEveryCell(questionForCell), latestNs, EVERYBODY, done);
            }

            @Override
            public <R> void askFurther(Map<String, Question<R>> questionsByCell, Consumer<Replies<R>> done) {
                start(questionsByCell, latestNs, room, done);
            }
        };
    }

    @Override
    public <R> void ask(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
        until(Long.MAX_VALUE).ask(questionForCell, done);
    }

    private void checkRoom(long room) {
        if (openAgainst.get(EVERYBODY) + (room == EVERYBODY ? 0 : openAgainst.get(room)) >= MAX_OPEN) {
            throw new RefusedException(Problem.OVERLOADED, "this member has " + MAX_OPEN + " questions to cells open");
        }
    }

    /** Asks every cell, for a caller whose first question was let in. */
    <R> void askFurther(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
        askFurther(toEveryCell(questionForCell), done);
    }

    @Override
    public <R> void askFurther(Map<String, Question<R>> questionsByCell, Consumer<Replies<R>> done) {
        start(questionsByCell, Long.MAX_VALUE, EVERYBODY, done);
    }

    private <R> Map<String, Question<R>> toEveryCell(Function<String, Question<R>> questionForCell) {
        Map<String, Question<R>> questions = new TreeMap<>();
        for (Cell cell : mesh.catalog().cells()) {
            questions.put(cell.name(), questionForCell.apply(cell.name()));
        }
        return questions;
    }

    private <R> void start(
            Map<String, Question<R>> questionsByCell, long latestNs, long against, Consumer<Replies<R>> done) {
        Survey<R> survey = new Survey<>(latestNs, against, done);
        survey.unanswered.putAll(questionsByCell);
        open.put(survey.nonce, survey);
        openAgainst.addTo(against, 1);
        survey.ask();
        checkAtNs = Math.min(checkAtNs, survey.askAtNs);
        survey.finishIfOver();
    }

    void onMessage(Link from, Reader in) {
        Survey<?> survey = from.role() == Role.DIRECTORY ? open.get(in.u64()) : null;
        if (survey == null) {
            env.counters().dropped("unasked_reply").increment();
            return;
        }
        survey.onPart(from, in);
        survey.finishIfOver();
    }

    long onTick(long now) {
        if (now >= checkAtNs) {
            checkAtNs = Long.MAX_VALUE;
            for (Survey<?> survey : new ArrayList<>(open.values())) {
                if (now >= survey.askAtNs) {
                    survey.ask();
                    survey.finishIfOver();
                }
                checkAtNs = Math.min(checkAtNs, survey.askAtNs);
            }
        }
        return checkAtNs;
    }
}
