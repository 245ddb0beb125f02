package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.QualityReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QualityOrderTest {
    @Test
    void eightWholeNumbersAreAReport() {
        assertThat(QualityOrder.parse("quality 5 3 900 100 50 131 400 31"))
                .isEqualTo(new QualityReport(
                        QualityReport.Platform.BROWSER, QualityReport.Transport.WEBRTC, 900, 100, 50, 131, 400, 31));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "1.5", "NaN", "9999999999", "1 2", "٣"})
    void anyOtherLastFieldMakesItNoReport(String last) {
        assertThat(QualityOrder.parse("quality 5 3 900 100 50 131 400 " + last)).isNull();
    }
}
