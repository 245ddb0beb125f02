package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.quality.QualityMessage;
import com.stagecast.relay.core.quality.QualitySum;
import com.stagecast.relay.media.voice.room.Audience;
import com.stagecast.relay.media.voice.room.Audiences;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Asks a random sample of this server's listeners what they have got, and keeps the last minute's answers for its directory.
 * The sample's size is bounded, so the cost does not grow with the audience. Only an answer that was asked for counts, and
 * only once, so a listener who lies counts for no more than any other.
 */
public final class Survey {
    private static final double QUESTIONS_PER_S = 50;
    private static final double QUESTIONS_PER_S_IN_A_ROOM = 10;

    /** A report covers up to this long, so asking more often would tell little, and cost a phone's radio. */
    private static final int SHORTEST_INTERVAL_S = 10;

    /** An unanswered question is repeated each second for this long, or the worst links would be missed most. */
    private static final long OPEN_NS = 3 * Timing.SECOND;

    private static final long KEPT_NS = 60 * Timing.SECOND;
    private static final int VISITS_PER_S = 2;

    private final Env env;
    private final SeatTable table;
    private final Audiences audiences;
    private final Counter goodSeconds;
    private final Counter poorSeconds;

    /** The draw needs no secrecy. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final Deque<Sample> kept = new ArrayDeque<>();
    private final Map<Seat, Sample> open = new LinkedHashMap<>();
    private boolean isHeld;
    private long planAtNs;

    private static final class Sample {
        final long room;
        final long askedNs;

        /** The seconds of listening that it stands for. One that was asked for a diagnosis stands for none. */
        int weight;

        @Nullable
        QualityReport report;

        Sample(long room, long askedNs) {
            this.room = room;
            this.askedNs = askedNs;
        }
    }

    Survey(Env env, SeatTable table, Audiences audiences) {
        this.env = env;
        this.table = table;
        this.audiences = audiences;
        goodSeconds = env.counters().get("listening_seconds_total:good");
        poorSeconds = env.counters().get("listening_seconds_total:poor");
    }

    public void answerDirectories(Mesh mesh) {
        mesh.on(Topic.QUALITY, this::onQuestion);
    }

    /** Nobody is drawn during a rush of joins. */
    public void step(Long2IntMap listenersByRoom, boolean isRushed, long nowNs) {
        isHeld = isRushed;
        if (nowNs < planAtNs) {
            return;
        }
        planAtNs = nowNs + Timing.SECOND;
        plan(listenersByRoom);
        while (!kept.isEmpty() && nowNs - kept.getFirst().askedNs >= KEPT_NS) {
            kept.removeFirst();
        }
        open.values().removeIf(sample -> nowNs - sample.askedNs >= OPEN_NS);
        open.forEach((seat, sample) -> {
            boolean isOverdue = sample.report == null && nowNs - sample.askedNs >= Timing.SECOND / 2;
            if (isOverdue && !isHeld && seat.state() == Seat.State.SEATED) {
                seat.askForReport();
            }
        });
    }

    public void onReport(Seat seat, QualityReport report) {
        Sample sample = open.get(seat);
        if (sample == null || sample.report != null) {
            return;
        }
        sample.report = report;
        if (seat.audience.broadcast.speaker != SpeakerState.LOST) { // dead air has an alert of its own
            (report.isPoor() ? poorSeconds : goodSeconds).add(sample.weight);
        }
    }

    /** The same, for an edge that knows its listener only by name. */
    public void onReport(long room, String participant, QualityReport report) {
        Seat seat = table.find(room, participant);
        if (seat != null) {
            onReport(seat, report);
        }
    }

    /** Takes each visit of the {@link Round} to a seated listener. */
    void visit(Seat seat, long nowNs) {
        Audience room = seat.audience;
        if (isHeld
                || room.surveyIntervalS == 0
                || ++room.visitsSinceSurvey < room.surveyStride * room.surveyIntervalS) {
            return;
        }
        room.visitsSinceSurvey = 0;
        // Rounding up to whole visits adds half of one on average.
        room.surveyStride = VISITS_PER_S * random.nextDouble(0.5, 1.5) - 0.5 / room.surveyIntervalS;
        if (!seat.pass().isCanary()) {
            Sample sample = open.get(seat);
            if (sample == null || sample.report != null) {
                sample = ask(seat, nowNs);
            }
            if (sample.weight == 0) {
                kept.add(sample);
            }
            sample.weight += room.surveyIntervalS;
        }
    }

    /** Each room has a share of its own, so that a large one does not crowd out the small. */
    private void plan(Long2IntMap listenersByRoom) {
        double wantedPerS = listenersByRoom
                .values()
                .intStream()
                .mapToDouble(each -> each / intervalS(each))
                .sum();
        double thinning = Math.max(1, wantedPerS / QUESTIONS_PER_S);
        for (Long2IntMap.Entry room : Long2IntMaps.fastIterable(listenersByRoom)) {
            Audience audience = audiences.find(room.getLongKey());
            if (audience != null) {
                audience.surveyIntervalS = (int) Math.ceil(thinning * intervalS(room.getIntValue()));
                if (audience.surveyStride == 0) { // rooms that come together are not all asked together
                    audience.surveyStride = VISITS_PER_S * random.nextDouble();
                }
            }
        }
    }

    private static double intervalS(int listeners) {
        return Math.max(SHORTEST_INTERVAL_S, listeners / QUESTIONS_PER_S_IN_A_ROOM);
    }

    private Sample ask(Seat seat, long nowNs) {
        Sample sample = new Sample(seat.audience.room, nowNs);
        open.put(seat, sample);
        seat.askForReport();
        return sample;
    }

    private void onQuestion(Link from, Reader in) {
        if (from.role() != Role.DIRECTORY) {
            throw new MalformedException("only a directory asks about quality");
        }
        switch (QualityMessage.read(in)) {
            case QualityMessage.AskSum(long nonce, long room) ->
                from.send(new QualityMessage.Sum(nonce, sum(room)).write());
            case QualityMessage.AskReport(long nonce, long room, String participant) -> {
                QualityReport report = freshReport(table.find(room, participant));
                if (report != null) {
                    from.send(new QualityMessage.Report(nonce, report).write());
                }
            }
            default -> throw new MalformedException("not a question about quality");
        }
    }

    /** Null if there is none yet. The listener is then asked. */
    private @Nullable QualityReport freshReport(@Nullable Seat seat) {
        if (seat == null || seat.state() != Seat.State.SEATED) {
            return null;
        }
        Sample sample = open.computeIfAbsent(seat, _ -> new Sample(seat.audience.room, env.nowNs()));
        if (sample.report == null) {
            seat.askForReport();
        }
        return sample.report;
    }

    private QualitySum sum(long room) {
        QualitySum sum = new QualitySum();
        long nowNs = env.nowNs();
        for (Sample sample : kept) {
            if (sample.room == room && sample.report != null) {
                sum.add(sample.report, sample.weight);
            } else if (sample.room == room && nowNs - sample.askedNs >= OPEN_NS) {
                sum.addUnanswered(sample.weight);
            }
        }
        return sum;
    }
}
