package com.stagecast.relay.protocol.secure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TicketTest {
    @Test
    void whatTravelsInTheClearOpensNothingWithoutItsSecret() {
        Random random = new Random(1);
        byte[] key = Keys.random(random, Keys.BYTES);
        Ticket ticket = Ticket.issue(key, random, new byte[] {7});

        assertThat(ticket.openWith(List.of(key))).containsExactly(7);
        assertThat(new Ticket(ticket.sealed(), new byte[Keys.BYTES]).openWith(List.of(key)))
                .isNull();
        assertThat(ticket.openWith(List.of(Keys.random(random, Keys.BYTES)))).isNull();
    }
}
