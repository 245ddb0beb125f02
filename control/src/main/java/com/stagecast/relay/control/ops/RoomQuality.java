package com.stagecast.relay.control.ops;

import com.stagecast.relay.protocol.listen.QualityReport;
import java.util.List;

/**
 * What a sample of a room's listeners has reported in the last minute. Shares are of listening time.
 *
 * @param answeredPercent the share whose clients answered. All other figures are of those alone
 * @param poorPercent the share that had a gap of over 500 ms, or over 5% of its sound concealed
 * @param silentCells cells that did not answer, or whose answer lacks a server
 */
public record RoomQuality(
        long reports,
        double answeredPercent,
        double poorPercent,
        List<Spread> measures,
        List<OfClient> clients,
        List<OfCell> cells,
        List<String> silentCells)
        implements FromCells {
    /** Each percentile is rounded up to the bound of a histogram's bucket. */
    public record Spread(String measure, int p50, int p90, int p99) {}

    public record OfClient(
            QualityReport.Platform platform,
            QualityReport.Transport transport,
            long reports,
            double sharePercent,
            double poorPercent) {}

    public record OfCell(String cell, long reports, double sharePercent, double poorPercent) {}
}
