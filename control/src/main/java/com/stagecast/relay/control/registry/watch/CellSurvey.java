package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.load.InFlight;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.control.uplink.ReplyParts;
import com.stagecast.relay.control.uplink.Uplink;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a question to every cell, and gathers the replies. A reply counts for the cell on its sender's certificate and
 * no other, and a cell that is slow, dead or babbling costs a caller only its own part of the answer.
 */
public final class CellSurvey implements Cells {
    public static final int MAX_OPEN = 1024;

    /** The heap that an open question takes with its names, and a listener or an event with its name's header. */
    private static final int QUESTION_BYTES = 1024;

    private static final int ITEM_BYTES = 200;

    /** A reply is held as it came, and again as text, which may take two bytes a character. */
    private static final int HEAP_PER_REPLY_BYTE = 3;

    private static final long ASK_AGAIN_NS = 250 * Timing.MS;
    private static final long TIMEOUT_NS = 4 * ASK_AGAIN_NS;

    /** A directory writes this many pages in a few milliseconds, for which its voters' reports wait. */
    private static final int LEAST_QUESTIONS_AT_ONCE = 8;

    /** A look-up or a count costs a directory far less than a page. */
    private static final int SHORT_QUESTIONS_PER_PAGE = 8;

    /** A directory that has said it is behind may be too slow even for those, so each then takes a place. */
    private static final long BEHIND_REMEMBERED_NS = 10 * Timing.SECOND;

    private static final long SLACK_NS = 15 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Predicate<String> mayBeFed;
    private final Map<Long, Survey<?>> open = new LinkedHashMap<>();

    private final Map<String, InFlight> askedByCell = new HashMap<>();
    private final Map<String, Long> behindAtNs = new HashMap<>();

    /** For what share of about the last second each cell has had no room. */
    private final Map<String, Double> timeBehind = new HashMap<>();

    private long lookedAtNs;
    private long shortQuestions;
    private long countsAllUntilNs;
    private String laggard = "";

    /** How many of the open ones count towards {@link #MAX_OPEN}. */
    private int counted;

    private final Writer out = new Writer();
    private long checkAtNs = Long.MAX_VALUE;

    /**
     * The replies by cell, and the cells that gave none or could not vouch for theirs.
     *
     * @param areFarApart whether one of several came only after its cell was asked again
     */
    public record Replies<R>(SortedMap<String, R> byCell, List<String> silentCells, boolean areFarApart) {
        Replies<R> withSilent(Stream<String> more) {
            return new Replies<>(
                    byCell, Stream.concat(silentCells.stream(), more).sorted().toList(), areFarApart);
        }
    }

    private final class Survey<R> {
        final long nonce = env.random().nextLong();
        final long deadlineNs;
        final boolean isCounted;
        final ReadBudget.@Nullable Share share;
        final Map<String, Question<R>> unanswered = new TreeMap<>();
        final Map<Link, ReplyParts> parts = new HashMap<>();
        final Map<Link, Integer> partsAskedFor = new HashMap<>();
        final SortedMap<String, R> replies = new TreeMap<>();
        final SortedSet<String> silent = new TreeSet<>();
        final Consumer<Replies<R>> done;
        long askAtNs;
        int timesAsked;
        boolean areFarApart;

        Survey(long latestNs, boolean isCounted, ReadBudget.@Nullable Share share, Consumer<Replies<R>> done) {
            this.isCounted = isCounted;
            this.share = share;
            deadlineNs = Math.min(latestNs, env.nowNs() + TIMEOUT_NS);
            this.done = done;
        }

        void onPart(Link from, Reader in) {
            if (partsAskedFor.merge(from, -1, Integer::sum) >= 0) {
                from.excuseMessage(); // Or many readers would crowd out each other, and the cell's votes.
                hold(HEAP_PER_REPLY_BYTE * in.remaining());
            }
            Question<R> question = unanswered.get(from.cell());
            Reader whole = question == null
                    ? null
                    : parts.computeIfAbsent(from, _ -> new ReplyParts()).add(in);
            if (question != null && whole != null) {
                boolean isCurrent = whole.bool();
                boolean mayLackSome = whole.list(Reader::text).stream().anyMatch(mayBeFed);
                R reply = question.readReply(whole);
                hold(ITEM_BYTES * question.itemsIn(reply));
                replies.put(from.cell(), reply);
                areFarApart = timesAsked > 1 && replies.size() > 1;
                if (!isCurrent || mayLackSome) {
                    silent.add(from.cell());
                }
                unanswered.remove(from.cell());
                asked(from.cell()).onFinished(nonce);
            }
        }

        /** A cell with no link up is not waited for. */
        boolean awaitsAny() {
            return mesh.links(Role.DIRECTORY).stream()
                    .anyMatch(link -> unanswered.containsKey(link.cell()) && link.isUp());
        }

        void ask() {
            timesAsked++;
            askAtNs = Math.min(deadlineNs, env.nowNs() + ASK_AGAIN_NS);
            unanswered.forEach((cell, question) -> {
                // Only a leader replies. If none did, another member may have become that since its last ping.
                for (Link link : timesAsked == 1 ? Mesh.leadersAmong(membersOf(cell)) : membersOf(cell)) {
                    partsAskedFor.put(link, ReplyParts.MAX_PARTS);
                    link.send(question.write(out, nonce));
                }
            });
        }

        void hold(int bytes) {
            if (share != null) {
                share.add(bytes);
            }
        }

        boolean isRefused() {
            return share != null && share.isClosed();
        }

        void finishIfOver() {
            if (isRefused() || !awaitsAny() || env.nowNs() >= deadlineNs) {
                open.remove(nonce);
                counted -= isCounted ? 1 : 0;
                silent.addAll(unanswered.keySet());
                unanswered.keySet().forEach(cell -> asked(cell).onCutShort(nonce));
                if (!isRefused()) {
                    done.accept(new Replies<>(replies, List.copyOf(silent), areFarApart));
                }
            }
        }
    }

    /**
     * Makes a survey.
     *
     * @param mayBeFed whether a voice server that its directory takes for dead may be playing
     */
    public CellSurvey(Env env, Mesh mesh, Predicate<String> mayBeFed) {
        this.mayBeFed = mayBeFed;
        this.env = env;
        this.mesh = mesh;
    }

    /** For a caller who must have its answer by this time, however many rounds of questions that takes. */
    public Cells until(long latestNs) {
        return until(latestNs, null);
    }

    /**
     * The same for a read that pays for its replies and its further questions in bytes. Once it is refused, nothing calls back.
     * A laggard that has no room for it is not asked, and so is silent.
     */
    public Cells until(long latestNs, ReadBudget.@Nullable Share share) {
        return until(latestNs, share, _ -> true);
    }

    /** The same for a read to which only some cells matter. The others are not asked, and are silent only if they come to matter meanwhile. */
    public Cells until(long latestNs, ReadBudget.@Nullable Share share, Predicate<String> matters) {
        String spared = share == null || laggard.isEmpty() || asked(laggard).hasRoom() ? "" : laggard;
        return new Cells() {
            @Override
            public <R> void ask(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
                checkRoom();
                Map<String, Question<R>> questions = toEveryCell(questionForCell);
                List<String> unasked =
                        questions.keySet().stream().filter(matters.negate()).toList();
                unasked.forEach(questions::remove);
                start(
                        questions,
                        latestNs,
                        true,
                        share,
                        spared,
                        replies ->
                                done.accept(replies.withSilent(unasked.stream().filter(matters))));
            }

            @Override
            public <R> void askFurther(Map<String, Question<R>> questionsByCell, Consumer<Replies<R>> done) {
                start(questionsByCell, latestNs, share == null, share, spared, done);
            }
        };
    }

    @Override
    public <R> void ask(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
        until(Long.MAX_VALUE).ask(questionForCell, done);
    }

    /** Whether every cell that answers, but for a laggard, keeps up with the reads of listeners so far. */
    public boolean isKeptUpWith() {
        behindAtNs.values().removeIf(atNs -> env.nowNs() - atNs > TIMEOUT_NS);
        laggard = behindAtNs.containsKey(laggard) ? laggard : "";
        timeBehind.keySet().retainAll(behindAtNs.keySet());
        double weight = Math.min(1, (double) (env.nowNs() - lookedAtNs) / TIMEOUT_NS);
        lookedAtNs = env.nowNs();
        boolean keptUp = true;
        for (Cell cell : mesh.catalog().cells()) {
            timeBehind.computeIfPresent(cell.name(), (_, share) -> share * (1 - weight));
            if (!asked(cell.name()).hasRoom()) {
                timeBehind.merge(cell.name(), weight, Double::sum);
                behindAtNs.put(cell.name(), env.nowNs());
                keptUp &= cell.name().equals(laggard);
            }
        }
        return keptUp;
    }

    /** For a read that has waited too long. If one cell has lately held reads up for twice as long as any other, they stop waiting
     * for it, and this says so. The others are not blameless, since the reads that it held up fill their windows for a moment. */
    public boolean leaveLoneLaggardBehind() {
        double most = timeBehind.values().stream().reduce(0.0, Math::max);
        List<String> worst = timeBehind.entrySet().stream()
                .filter(each -> 2 * each.getValue() >= most)
                .map(Map.Entry::getKey)
                .toList();
        laggard = worst.size() == 1 && mesh.catalog().cells().size() > 1 ? worst.getFirst() : "";
        return !laggard.isEmpty();
    }

    private List<Link> membersOf(String cell) {
        return mesh.links(Role.DIRECTORY).stream()
                .filter(link -> link.cell().equals(cell) && link.isUp())
                .toList();
    }

    private InFlight asked(String cell) {
        return askedByCell.computeIfAbsent(cell, _ -> new InFlight(env, LEAST_QUESTIONS_AT_ONCE, SLACK_NS));
    }

    private void checkRoom() {
        if (counted >= MAX_OPEN) {
            throw new RefusedException(Problem.OVERLOADED, "this member has " + MAX_OPEN + " questions to cells open");
        }
    }

    /** Asks every cell, for a caller whose first question was let in. */
    public <R> void askFurther(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
        askFurther(toEveryCell(questionForCell), done);
    }

    @Override
    public <R> void askFurther(Map<String, Question<R>> questionsByCell, Consumer<Replies<R>> done) {
        start(questionsByCell, Long.MAX_VALUE, true, null, "", done);
    }

    private <R> Map<String, Question<R>> toEveryCell(Function<String, Question<R>> questionForCell) {
        Map<String, Question<R>> questions = new TreeMap<>();
        for (Cell cell : mesh.catalog().cells()) {
            questions.put(cell.name(), questionForCell.apply(cell.name()));
        }
        return questions;
    }

    private <R> void start(
            Map<String, Question<R>> questionsByCell,
            long latestNs,
            boolean isCounted,
            ReadBudget.@Nullable Share share,
            String spared,
            Consumer<Replies<R>> done) {
        Survey<R> survey = new Survey<>(latestNs, isCounted, share, done);
        survey.hold(QUESTION_BYTES);
        if (survey.isRefused()) {
            return;
        }
        survey.unanswered.putAll(questionsByCell);
        if (survey.unanswered.remove(spared) != null) {
            survey.silent.add(spared);
        }
        if (share != null && takesAPlace(questionsByCell.values())) {
            survey.unanswered.keySet().forEach(cell -> asked(cell).onBegun(survey.nonce));
        }
        open.put(survey.nonce, survey);
        counted += isCounted ? 1 : 0;
        survey.ask();
        checkAtNs = Math.min(checkAtNs, survey.askAtNs);
        survey.finishIfOver();
    }

    /** In the cells' windows, which are counted in pages. */
    private boolean takesAPlace(Collection<? extends Question<?>> questions) {
        boolean isShort =
                questions.stream().allMatch(each -> each instanceof Question.Find || each instanceof Question.Count);
        return !isShort || env.nowNs() < countsAllUntilNs || shortQuestions++ % SHORT_QUESTIONS_PER_PAGE == 0;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() == Role.DIRECTORY && Uplink.saysBehind(in)) {
            asked(from.cell()).onBehind();
            countsAllUntilNs = env.nowNs() + BEHIND_REMEMBERED_NS;
            return;
        }
        Survey<?> survey = from.role() == Role.DIRECTORY ? open.get(in.u64()) : null;
        if (survey == null) {
            env.counters().dropped("unasked_reply").increment();
            return;
        }
        survey.onPart(from, in);
        survey.finishIfOver();
    }

    public long onTick(long now) {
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
