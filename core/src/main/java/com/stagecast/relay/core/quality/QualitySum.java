package com.stagecast.relay.core.quality;

import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.QualityReport.Platform;
import com.stagecast.relay.protocol.listen.QualityReport.Transport;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reports, summed into histograms of a fixed size that fit one datagram. Each report has a weight: the seconds of listening that
 * it stands for. So sums from servers that ask at different rates can be added.
 */
public final class QualitySum {
    private final long[][] histograms = new long[Measure.values().length][];
    private final Map<Client, Tally> byClient =
            new TreeMap<>(Comparator.comparing(Client::platform).thenComparing(Client::transport));
    private long unansweredWeight;

    public record Client(Platform platform, Transport transport) {}

    public record Tally(long reports, long weight, long poorWeight) {
        Tally plus(Tally other) {
            return new Tally(reports + other.reports, weight + other.weight, poorWeight + other.poorWeight);
        }
    }

    public QualitySum() {
        Arrays.setAll(histograms, i -> new long[Measure.values()[i].buckets()]);
    }

    public void add(QualityReport report, long weight) {
        Client client = new Client(report.platform(), report.transport());
        byClient.merge(client, new Tally(1, weight, report.isPoor() ? weight : 0), Tally::plus);
        for (Measure measure : Measure.values()) {
            histograms[measure.ordinal()][measure.bucketOf(report)] += measure.isIn(report) ? weight : 0;
        }
    }

    public void addUnanswered(long weight) {
        unansweredWeight += weight;
    }

    public void add(QualitySum other) {
        unansweredWeight += other.unansweredWeight;
        other.byClient.forEach((client, tally) -> byClient.merge(client, tally, Tally::plus));
        for (int measure = 0; measure < histograms.length; measure++) {
            for (int bucket = 0; bucket < histograms[measure].length; bucket++) {
                histograms[measure][bucket] += other.histograms[measure][bucket];
            }
        }
    }

    public Map<Client, Tally> byClient() {
        return Collections.unmodifiableMap(byClient);
    }

    public Tally total() {
        return byClient.values().stream().reduce(new Tally(0, 0, 0), Tally::plus);
    }

    public long unansweredWeight() {
        return unansweredWeight;
    }

    public boolean has(Measure measure) {
        return Arrays.stream(histograms[measure.ordinal()]).anyMatch(weight -> weight > 0);
    }

    /** The lowest bound that this share of the weight is within, for a measure that it {@link #has}. */
    public int percentile(Measure measure, int percent) {
        long[] buckets = histograms[measure.ordinal()];
        long left = Math.ceilDiv(Arrays.stream(buckets).sum() * percent, 100);
        int bucket = 0;
        while (left > 0) {
            left -= buckets[bucket++];
        }
        return measure.bound(bucket - 1);
    }

    public Writer write(Writer out) {
        out.varint(unansweredWeight)
                .list(
                        byClient.entrySet(),
                        (w, each) -> w.choice(each.getKey().platform)
                                .choice(each.getKey().transport)
                                .varint(each.getValue().reports)
                                .varint(each.getValue().weight)
                                .varint(each.getValue().poorWeight));
        Arrays.stream(histograms).flatMapToLong(Arrays::stream).forEach(out::varint);
        return out;
    }

    public static QualitySum read(Reader in) {
        QualitySum sum = new QualitySum();
        sum.unansweredWeight = in.count();
        in.list(r -> Map.entry(
                        new Client(r.choice(Platform.values()), r.choice(Transport.values())),
                        new Tally(r.count(), r.count(), r.count())))
                .forEach(each -> sum.byClient.put(each.getKey(), each.getValue()));
        for (long[] buckets : sum.histograms) {
            Arrays.setAll(buckets, _ -> in.count());
        }
        return sum;
    }
}
