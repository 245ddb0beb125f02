package com.stagecast.relay.edge.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AudioLevelTest {
    private static final String FIXED = "6f00010000000000000001";

    @ParameterizedTest
    @CsvSource({
        "90, bede0001109e0000, -30", // with the bit for voice activity
        "90, bede00022211223300107f00, -127", // behind another element and padding
        "91, 00000009bede000110140000, -20", // behind a contributing source
        "80, 101e0000,", // in the payload
        "90, bede000120140000,", // another id
        "90, bede0001f0001014,", // behind the end of the list
        "90, bede00010000001014,", // cut off by the end of the header
        "90, 1000000110140000,", // two-byte headers
    })
    void isReadOnlyFromItsOwnElement(String first, String rest, Integer dbfs) {
        byte[] packet = HexFormat.of().parseHex(first + FIXED + rest);
        Reader in = new Reader(packet);
        RtpHeader.read(in);

        assertThat(AudioLevel.in(packet, in.position(), 1))
                .isEqualTo(dbfs == null ? Track.NO_LEVEL : Track.level(dbfs));
    }
}
