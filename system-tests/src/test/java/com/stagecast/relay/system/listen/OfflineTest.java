package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.sdk.listen.Cause;
import java.util.List;
import org.junit.jupiter.api.Test;

class OfflineTest {
    @Test
    void aListenerThatLosesItsOwnNetworkDoesNotBlameTheFeed() {
        Show show = new Show(1, 2, 1);
        List<Phone> crowd = show.seat(5, 20);

        show.loses = (from, to, _) -> crowd.stream()
                .map(phone -> phone.process.address())
                .anyMatch(own -> own.equals(from) || own.equals(to));
        show.run(4000);

        assertThat(crowd)
                .allSatisfy(phone ->
                        assertThat(phone.causes).contains(Cause.SERVER_LOST).doesNotContain(Cause.NO_FEED));
    }
}
