package com.stagecast.relay.edge.ice;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class StunTest {
    /** The sample request of RFC 5769, section 2.1. */
    private static final byte[] SAMPLE = HexFormat.of()
            .parseHex("000100582112a442b7e7a701bc34d686fa87dfae802200105354554e207465737420636c69656e74"
                    + "002400046e0001ff80290008932ff9b151263b3600060009"
                    + "6576746a3a68367659202020000800149aeaa70cbfd8cb56781ef2b5b2d3f249c1b571a280280004e57a3bcf");

    private static final String PASSWORD = "VOkJxbRl1RmTxUk/WvJxBt";
    private static final int SIGNED_BYTES = 100;

    @Test
    void readsAndChecksTheSampleOfTheRfc() {
        Stun request = Stun.read(new Reader(SAMPLE));

        assertThat(request.username()).isEqualTo("evtj:h6vY");
        assertThat(request.isSignedWith(PASSWORD)).isTrue();
        assertThat(request.isSignedWith("another")).isFalse();
    }

    @Test
    void masksTheAddressInAResponseAsTheRfcDoes() {
        byte[] response = Stun.read(new Reader(SAMPLE))
                .response(Address.ipv4(0xc0000201, 32853), PASSWORD)
                .toBytes();

        assertThat(HexFormat.of().formatHex(response)).contains("002000080001a147e112a643");
        assertThat(Stun.read(new Reader(response)).isSignedWith(PASSWORD)).isTrue();
    }

    @Property(seed = "1", tries = 3000)
    boolean aChangedByteIsNeverTakenForAuthentic(
            @ForAll @IntRange(max = SIGNED_BYTES - 1) int at, @ForAll @IntRange(min = 1, max = 255) int flip) {
        byte[] damaged = SAMPLE.clone();
        damaged[at] ^= (byte) flip;
        try {
            return !Stun.read(new Reader(damaged)).isSignedWith(PASSWORD);
        } catch (MalformedException refused) {
            return true;
        }
    }
}
