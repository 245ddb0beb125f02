package com.stagecast.relay.edge.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LedgerTest {
    @Test
    void aRegistrationFromBeforeTwinsWereDeclaredStaysATwin() {
        assertThat(Ledger.Line.read("7 name 3%2Fcy 1000 token"))
                .isEqualTo(new Ledger.Line(7, true, "name", "3/cy", 1000, "token"));
    }

    @Test
    void aRegistrationThatIsNoTwinIsNoneAfterARestart() {
        Ledger.Line own = new Ledger.Line(7, false, "name", "3/cy", 1000, "token");

        assertThat(Ledger.Line.read(own.write().strip())).isEqualTo(own);
    }
}
