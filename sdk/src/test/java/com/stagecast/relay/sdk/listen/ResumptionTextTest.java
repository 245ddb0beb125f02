package com.stagecast.relay.sdk.listen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.door.Renewal;
import java.util.Base64;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ResumptionTextTest {
    /** Saved by the first release that had resumptions, for "fan0" in "final". */
    private static final String SAVED =
            "ATBlMzAuZXlKemRXSWlPaUptWVc0d0lpd2ljbTl2YlNJNkltWnBibUZzSW4wLmIyeGsAAAGizoviAc4BAvDJq5Lt_pgDF8Q-"
                    + "clIvIXmB2dvZBg5jZWxsLTEtdm9pY2UtMgEABmNlbGwtMSnzZx0i4t--LHk0eosR_LjW41Dd-EV6ugwTsXF7TMKLop0-r9U_"
                    + "vK9DzDoYccf36MVpx7wDaE9ddi68mVC7mmCySHfYI5olG_1hHG2KXYtZhGklgOR4EeUt1HtgZLRrBJ8DUVPJ6mCoFQ6BUKj8"
                    + "GTt1F63N8WdtjnIPxQO0rmyo3uacnWtoOf2XYz1oT5pkGc9tfHVDLTziGdEg4m9YoAYBRiTJhndJdqoOicALwssR-2rU4jiJ"
                    + "bY-G7f8flZGWnP-j5S5UojVXjVjNImnegcB9HmPfCEmNqBlQpUfNLONIpL17exxAZfNwEjuYZRXrL4388UBS2jIXXeBgxVAN"
                    + "UWIkY_NTsWuZ7pzUxAkDBAoAABAbWAQKAAASG1gECgAADxtYBAQKAAARG1gECgAADxtYBAoAABkbWAQKAAAbG1gDmoGAGAEA"
                    + "AAAAAM4cJdY";

    private static final String TOKEN = "e30."
            + Base64.getUrlEncoder().encodeToString("{\"sub\":\"fan0\",\"room\":\"final\"}".getBytes(UTF_8)) + ".c2ln";

    private final Resumption saved = Objects.requireNonNull(Resumption.restore(SAVED, TOKEN, 0));

    @Test
    void readsBackAsItWasWritten() {
        assertThat(saved.room()).isEqualTo("final");
        assertThat(saved.servers()).hasSize(3);
        assertThat(saved.toText()).isEqualTo(SAVED);
    }

    @Test
    void isPassedOverOnceNoTicketCouldHaveLasted() {
        assertThat(Resumption.restore(SAVED, TOKEN, saved.savedMs() + Renewal.LIFE_MS))
                .isNotNull();
        assertThat(Resumption.restore(SAVED, TOKEN, saved.savedMs() + Renewal.LIFE_MS + 1))
                .isNull();
    }

    @Test
    void isPassedOverIfAnyBitIsWrongOrItIsCutShort() {
        byte[] bytes = Base64.getUrlDecoder().decode(SAVED);
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThat(Resumption.restore(Base64.getUrlEncoder().encodeToString(damaged), TOKEN, 0))
                    .isNull();
        }
        for (int length = 0; length < SAVED.length(); length++) {
            assertThat(Resumption.restore(SAVED.substring(0, length), TOKEN, 0)).isNull();
        }
        assertThat(Resumption.restore("not base64 \u00e9", TOKEN, 0)).isNull();
    }
}
