package com.stagecast.relay.control.uplink;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.quality.QualityMessage;
import com.stagecast.relay.core.quality.QualitySum;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Passes the registry's questions about quality on to the cell's voice servers, and adds up their answers. It keeps nothing afterwards. */
final class QualityPolls {
    private static final int MAX_OPEN = 512;
    private static final long ASK_AGAIN_NS = 100 * Timing.MS;

    /** The registry waits for a second, and may be far away. */
    private static final int TIMES_ASKED = 6;

    private final Env env;
    private final Mesh mesh;
    private final Map<Long, Poll> open = new LinkedHashMap<>();

    private static final class Poll {
        final QualityMessage question;
        final List<Link> awaited;
        final List<QualityMessage> answers = new ArrayList<>();
        final Consumer<Poll> done;
        long askAtNs;
        int timesAsked;

        Poll(QualityMessage question, List<Link> servers, Consumer<Poll> done) {
            this.question = question;
            this.done = done;
            awaited = new ArrayList<>(servers);
        }

        <A> Stream<A> answers(Class<A> kind) {
            return answers.stream().filter(kind::isInstance).map(kind::cast);
        }

        /** Says whether it is over. */
        boolean step(long nowNs) {
            if (awaited.isEmpty() || (nowNs >= askAtNs && timesAsked == TIMES_ASKED)) {
                done.accept(this);
                return true;
            } else if (nowNs >= askAtNs) {
                timesAsked++;
                askAtNs = nowNs + ASK_AGAIN_NS;
                awaited.forEach(server -> server.send(question.write()));
            }
            return false;
        }
    }

    QualityPolls(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
        mesh.on(Topic.QUALITY, this::onAnswer);
    }

    void sum(long nonce, Question.Quality question, Consumer<Question.Quality.CellSum> done) {
        start(new QualityMessage.AskSum(nonce, question.room()), mesh.links(Role.VOICE).stream(), poll -> {
            QualitySum sum = new QualitySum();
            poll.answers(QualityMessage.Sum.class).forEach(answer -> sum.add(answer.sum()));
            done.accept(new Question.Quality.CellSum(sum, poll.awaited.isEmpty()));
        });
    }

    void report(long nonce, Question.OwnReport question, Consumer<Optional<QualityReport>> done) {
        start(
                new QualityMessage.AskReport(nonce, question.room(), question.participant()),
                Stream.ofNullable(mesh.link(question.server(), Role.VOICE)),
                poll -> done.accept(poll.answers(QualityMessage.Report.class)
                        .map(QualityMessage.Report::report)
                        .findFirst()));
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        if (open.isEmpty()) {
            return Long.MAX_VALUE;
        }
        open.values().removeIf(poll -> poll.step(nowNs));
        return open.values().stream().mapToLong(poll -> poll.askAtNs).min().orElse(Long.MAX_VALUE);
    }

    /** The registry repeats a question under its nonce, which starts nothing new. */
    private void start(QualityMessage question, Stream<Link> servers, Consumer<Poll> done) {
        if (open.size() < MAX_OPEN) {
            open.putIfAbsent(
                    question.nonce(),
                    new Poll(question, servers.filter(Link::isUp).toList(), done));
        } else {
            env.counters().dropped("too_many_quality_questions").increment();
        }
    }

    private void onAnswer(Link from, Reader in) {
        QualityMessage answer = QualityMessage.read(in);
        Poll poll = open.get(answer.nonce());
        if (poll != null && poll.awaited.remove(from)) {
            poll.answers.add(answer);
        }
    }
}
