package com.stagecast.relay.edge.rtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.protocol.wire.MalformedException;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OpusFramesTest {
    private static final HexFormat HEX = HexFormat.of();

    @ParameterizedTest
    @CsvSource({
        "78aabb, 78aabb, 78aabb",
        "79aabb, 78aa 78bb, 79aabb",
        "7a01aabbcc, 78aa 78bbcc, 7a01aabbcc",
        "7b03aabbcc, 78aa 78bb 78cc, 7b03aabbcc",
        "7b830002aabbcc, 78 78aabb 78cc, 7b830002aabbcc",
        "7b4102aabb0000, 78aabb, 78aabb",
        "7b03, 78 78 78, 7b03"
    })
    void readsAndWritesEachCode(String packet, String apart, String shortest) {
        OpusFrames frames = OpusFrames.read(HEX.parseHex(packet));

        assertThat(frames.toPackets()).map(HEX::formatHex).containsExactly(apart.split(" "));
        assertThat(HEX.formatHex(frames.toPacket())).isEqualTo(shortest);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "79aa", "7a", "7a02aa", "7b00", "7b07", "7b03aabb", "7b41ffaa", "7b82fc"})
    void refusesWhatTheStandardForbids(String packet) {
        assertThatThrownBy(() -> OpusFrames.read(HEX.parseHex(packet))).isInstanceOf(MalformedException.class);
    }

    @Property(seed = "1", tries = 500)
    void framesOfAnyLengthComeBackAsTheyWere(
            @ForAll @Size(min = 1, max = 6) List<@IntRange(max = 1275) Integer> sizes) {
        byte[] packet = new OpusFrames(0xfc, sizes.stream().map(byte[]::new).toList()).toPacket();

        assertThat(OpusFrames.read(packet).frames()).map(frame -> frame.length).isEqualTo(sizes);
        assertThat(Opus.durationUs(packet)).isEqualTo(20_000 * sizes.size());
    }
}
