package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomQuality;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.quality.Measure;
import com.stagecast.relay.core.quality.QualitySum;
import com.stagecast.relay.core.quality.QualitySum.Tally;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers what a room's listeners have got, by their own reports. */
public final class QualityReads {
    /** Each one reaches every voice server. */
    public static final int READS_PER_S = 20;

    private final Allowance reads = new Allowance(Timing.SECOND / READS_PER_S, Timing.SECOND);

    void ofRoom(Room room, Cells cells, long nowNs, Consumer<RoomQuality> done) {
        if (!reads.trySpend(nowNs)) {
            throw new RefusedException(
                    Problem.OVERLOADED,
                    "this member answers " + READS_PER_S + " reads of quality a second; ask less often");
        }
        cells.<Question.Quality.CellSum>ask(
                _ -> new Question.Quality(room.id()), replies -> done.accept(merge(replies)));
    }

    /** A diagnosis's last step. There is none if the listener does not report, since that is no fault in a stock player. */
    static void ofLink(Room room, Read.Assignment seat, Cells cells, Consumer<List<Read.Finding>> done) {
        cells.<Optional<QualityReport>>askFurther(
                Map.of(seat.cell(), new Question.OwnReport(room.id(), seat.participant(), seat.server())),
                replies -> done.accept(replies.byCell().values().stream()
                        .flatMap(Optional::stream)
                        .map(report -> new Read.Finding("link", !report.isPoor(), describe(report)))
                        .toList()));
    }

    private static String describe(QualityReport report) {
        String link = "Their client (" + word(report.platform()) + ", by " + word(report.transport())
                + ") reports a round trip of " + report.roundTripMs() + " ms. ";
        if (report.delayMs() == 0) {
            return link
                    + (report.gapMs() == 0
                            ? "It has had no speech in the last seconds."
                            : "It has waited " + report.gapMs() + " ms for audio.");
        }
        return link + "In the last seconds it lost " + report.lostPermille() / 10.0 + "% of the frames and concealed "
                + report.concealedPermille() / 10.0 + "% of the sound. Its longest gap was " + report.gapMs()
                + " ms, and its delay is " + report.delayMs() + " ms.";
    }

    private static RoomQuality merge(CellSurvey.Replies<Question.Quality.CellSum> replies) {
        QualitySum sum = new QualitySum();
        replies.byCell().values().forEach(reply -> sum.add(reply.sum()));
        Tally all = sum.total();
        List<RoomQuality.OfClient> clients = new ArrayList<>();
        sum.byClient()
                .forEach((client, its) -> clients.add(new RoomQuality.OfClient(
                        client.platform(),
                        client.transport(),
                        its.reports(),
                        percent(its.weight(), all.weight()),
                        poor(its))));
        List<RoomQuality.OfCell> cells = new ArrayList<>();
        SortedSet<String> silent = new TreeSet<>(replies.silentCells());
        replies.byCell().forEach((cell, reply) -> {
            Tally its = reply.sum().total();
            cells.add(new RoomQuality.OfCell(cell, its.reports(), percent(its.weight(), all.weight()), poor(its)));
            if (!reply.isWhole()) {
                silent.add(cell);
            }
        });
        return new RoomQuality(
                all.reports(),
                percent(all.weight(), all.weight() + sum.unansweredWeight()),
                poor(all),
                Stream.of(Measure.values())
                        .filter(sum::has)
                        .map(measure -> spread(sum, measure))
                        .toList(),
                clients,
                cells,
                List.copyOf(silent));
    }

    private static RoomQuality.Spread spread(QualitySum sum, Measure of) {
        return new RoomQuality.Spread(word(of), sum.percentile(of, 50), sum.percentile(of, 90), sum.percentile(of, 99));
    }

    private static double poor(Tally tally) {
        return percent(tally.poorWeight(), tally.weight());
    }

    private static double percent(long part, long whole) {
        return Math.round(1000.0 * Math.min(part, whole) / Math.max(1, whole)) / 10.0;
    }

    private static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
