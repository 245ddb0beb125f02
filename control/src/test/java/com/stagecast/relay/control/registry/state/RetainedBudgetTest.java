package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedBudgetTest {
    private final Catalog catalog = new Catalog(List.of());
    private final BackendMessages messages = new BackendMessages(catalog);

    @Test
    void aFullClusterRetainsNoMoreButStillReplacesAndSends() {
        int fit = (int) (BackendMessages.MOST_WEIGHT / (200 + 1 + 1024));
        for (int i = 0; i <= fit; i++) {
            catalog.append(
                    new Room(catalog.version() + 1, "room-" + i, List.of(), 1, 2, false, new Floor(0, "", false)));
        }
        for (int i = 0; i < fit; i++) {
            messages.send(value(i).retained(), 1);
        }

        assertThatThrownBy(() -> messages.send(value(fit).retained(), 1)).hasMessageContaining("16 MiB");
        assertThat(messages.send(value(0).retained(), 1)).isEqualTo(new Result.Sent(2, 1));
        assertThat(messages.send(value(fit), 1)).isEqualTo(new Result.Sent(1, 1));
        messages.onEnded(catalog.room("room-0"));
        assertThat(messages.send(value(fit).retained(), 1)).isEqualTo(new Result.Sent(2, 1));
    }

    private static Write.SendMessage value(int room) {
        return new Write.SendMessage("room-" + room, "t", new byte[1024]);
    }
}
