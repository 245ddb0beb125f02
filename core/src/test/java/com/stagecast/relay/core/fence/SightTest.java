package com.stagecast.relay.core.fence;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.fence.FenceMessage.Progress;
import com.stagecast.relay.core.fence.FenceMessage.Sight;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SightTest {
    @Test
    void aReportOfManyBrokersWithTheLongestNamesFitsItsDatagrams() {
        String name = "n".repeat(63);

        assertThat(Sight.of(
                        new Progress(name, Long.MAX_VALUE, 0, true),
                        Collections.nCopies(50, new Sight.Heard(name, true))))
                .isNotEmpty()
                .allMatch(part -> part.write(new Writer()).length() <= Datagram.MAX_MESSAGE_BYTES);
    }
}
