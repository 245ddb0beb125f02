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
            "AQVmaW5hbARmYW4wAAABos6L4gHOAQLwyauS7f6YAxfEPnJSLyF5gdnb2QYOY2VsbC0xLXZvaWNlLTIBAAZjZWxsLTEp82cdIuLf"
                    + "vix5NHqLEfy41uNQ3fhFeroME7Fxe0zCi6KdPq_VP7yvQ8w6GHHH9-jFace8A2hPXXYuvJlQu5pgskh32COaJRv9YRxtil2LWYRp"
                    + "JYDkeBHlLdR7YGS0awSfA1FTyepgqBUOgVCo_Bk7dRetzfFnbY5yD8UDtK5sqN7mnJ1raDn9l2M9aE-aZBnPbXx1Qy084hnRIOJv"
                    + "WKAGAUYkyYZ3SXaqDonAC8LLEftq1OI4iW2Phu3_H5WRlpz_o-UuVKI1V41YzSJp3oHAfR5j3whJjagZUKVHzSzjSKS9e3scQGXz"
                    + "cBI7mGUV6y-N_PFAUtoyF13gYMVQDVFiJGPzU7Frme6c1MQJAwQKAAAQG1gECgAAEhtYBAoAAA8bWAQECgAAERtYBAoAAA8bWAQK"
                    + "AAAZG1gECgAAGxtYA5qBgBgBAAAAAAB4JW95";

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
