package com.stagecast.relay.core.quality;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QualitySumTest {
    private final QualitySum sum = new QualitySum();

    @Test
    void anAbsurdReportCountsAsOneListenerInTheLastBuckets() {
        int most = Integer.MAX_VALUE;
        sum.add(QualityReport.of(1, 1, 20, 0, 0, 90, 150, 20), 95);
        sum.add(QualityReport.of(255, 255, most, most, most, most, most, most), 5);

        assertThat(sum.percentile(Measure.GAP_MS, 95)).isEqualTo(25);
        assertThat(sum.percentile(Measure.GAP_MS, 96)).isEqualTo(10_000);
        assertThat(sum.percentile(Measure.CONCEALED_PERMILLE, 99)).isEqualTo(1000);
        assertThat(sum.byClient())
                .containsEntry(
                        new QualitySum.Client(QualityReport.Platform.OTHER, QualityReport.Transport.OTHER),
                        new QualitySum.Tally(1, 5, 5));
    }

    @Test
    void aSumOfEveryKindOfClientFitsADatagramAndIsReadBackWhole() {
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            int figure = random.nextInt(1 << random.nextInt(16));
            sum.add(QualityReport.of(i % 6, i % 5, figure, figure, figure, figure, figure, figure), 100_000);
        }

        byte[] written = sum.write(new Writer()).toBytes();

        assertThat(new QualityMessage.Sum(1, sum).write().length()).isLessThan(Datagram.MAX_MESSAGE_BYTES);
        assertThat(QualitySum.read(new Reader(written)))
                .usingRecursiveComparison()
                .isEqualTo(sum);
    }
}
