package com.stagecast.relay.recorder.ogg;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.stagecast.relay.recorder.ogg.OpusReader.Packet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The files are espeak-ng's voice, encoded by opusenc and ffmpeg. */
class OpusReaderTest {
    @Test
    void readsWhatOpusencWrites() throws IOException {
        List<Packet> packets = read(file("opusenc.opus"));

        assertThat(packets).hasSizeGreaterThan(25).allMatch(packet -> packet.durationUs() == 20_000);
        assertThat(gapsUs(packets)).isEmpty();
    }

    @Test
    void keepsAPauseThatFfmpegLeftAsAJumpInTime() throws IOException {
        assertThat(gapsUs(read(file("pause.opus")))).containsExactly(2_000_000L);
    }

    @Test
    void playsChainedStreamsOneAfterTheOther() throws IOException {
        List<Packet> chain = read(join(file("opusenc.opus"), file("opusenc.opus"), file("pause.opus")));

        assertThat(chain)
                .hasSize(2 * read(file("opusenc.opus")).size()
                        + read(file("pause.opus")).size());
        assertThat(gapsUs(chain)).containsExactly(2_000_000L);
    }

    @Test
    void findsTheOpusBesideAnotherStream() throws IOException {
        List<Page> opus = pages(file("opusenc.opus"));
        List<Page> flac = pages(file("flac.ogg"));
        List<Page> both = new ArrayList<>(List.of(flac.get(0), opus.get(0), flac.get(1), opus.get(1), flac.get(2)));
        both.addAll(opus.subList(2, opus.size()));

        assertThat(read(bytes(both))).hasSameSizeAs(read(file("opusenc.opus")));
    }

    @Test
    void joinsPacketsAndTagsThatSpanPagesAndStartsAtAnyGranule() throws IOException {
        Page head = pages(file("opusenc.opus")).getFirst();
        int serial = head.serial();
        byte[] full = {(byte) 255};
        List<Packet> packets = read(bytes(List.of(
                head,
                new Page(0, -1, serial, 1, full, new byte[255]),
                new Page(Page.CONTINUES, 0, serial, 2, new byte[] {9}, new byte[9]),
                new Page(0, -1, serial, 3, full, new byte[255]),
                new Page(Page.CONTINUES, 1L << 40, serial, 4, new byte[] {45}, new byte[45]))));

        assertThat(packets).singleElement().matches(packet -> packet.bytes().length == 300 && packet.startUs() == 0);
    }

    @Test
    void dropsHalfAPacketWhoseOtherHalfIsNotThere() throws IOException {
        Page head = pages(file("opusenc.opus")).getFirst();
        int serial = head.serial();
        List<Packet> packets = read(bytes(List.of(
                head,
                new Page(0, 0, serial, 1, new byte[] {9}, new byte[9]),
                new Page(Page.CONTINUES, 480, serial, 2, new byte[] {5, 6}, new byte[11]),
                new Page(0, -1, serial, 3, new byte[] {(byte) 255}, new byte[255]),
                new Page(0, 960, serial, 4, new byte[] {7}, new byte[7]))));

        assertThat(packets).map(packet -> packet.bytes().length).containsExactly(6, 7);
    }

    @Test
    void readsBackPacketsOfEveryDurationAndSize() throws IOException {
        Random random = new Random(1);
        List<byte[]> written = new ArrayList<>();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (OpusWriter writer = new OpusWriter(out, 1)) {
            for (int size = 1; size <= 1100; size++) {
                byte[] packet = new byte[size];
                packet[0] = (byte) (random.nextInt(32) << 3 | random.nextInt(2));
                written.add(packet);
                writer.write(packet);
            }
        }
        List<Packet> packets = read(out.toByteArray());

        assertThat(packets).map(Packet::bytes).containsExactlyElementsOf(written);
        assertThat(gapsUs(packets)).isEmpty();
    }

    @Test
    void namesWhatIsWrong() throws IOException {
        byte[] good = file("opusenc.opus");
        byte[] flipped = good.clone();
        flipped[good.length - 9] ^= 1;
        ByteArrayOutputStream oversize = new ByteArrayOutputStream();
        try (OpusWriter writer = new OpusWriter(oversize, 1)) {
            writer.write(new byte[1101]);
        }

        assertThatThrownBy(() -> read(new byte[0])).hasMessage("it is empty");
        assertThatThrownBy(() -> read("RIFF....WAVE".getBytes(US_ASCII))).hasMessage("it is not an Ogg file");
        assertThatThrownBy(() -> read(file("flac.ogg"))).hasMessageContaining("no Opus stream");
        assertThatThrownBy(() -> read(file("surround.opus"))).hasMessageContaining("6 channels");
        assertThatThrownBy(() -> read(flipped)).hasMessageContaining("damaged");
        assertThatThrownBy(() -> read(Arrays.copyOf(good, good.length - 1))).hasMessageContaining("cut short");
        assertThatThrownBy(() -> read(oversize.toByteArray())).hasMessageContaining("1101 bytes");
    }

    @Test
    void anyPagesWithGoodChecksumsAreReadInOrderOrRefusedByName() throws IOException {
        List<Page> original = pages(file("pause.opus"));
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            byte[] input = bytes(original.stream()
                    .map(page -> random.nextInt(12) == 0 ? mutate(page, random) : page)
                    .toList());
            Throwable thrown =
                    catchThrowable(() -> assertThat(gapsUs(read(input))).allMatch(gapUs -> gapUs > 0));

            assertThat(thrown == null || thrown instanceof BadAudioException)
                    .as("seed %d: %s", seed, thrown)
                    .isTrue();
        }
    }

    private static Page mutate(Page page, Random random) {
        byte[] lacing = new byte[random.nextInt(4)];
        random.nextBytes(lacing);
        byte[] body = Arrays.copyOf(
                page.body(),
                IntStream.range(0, lacing.length).map(i -> lacing[i] & 0xff).sum());
        if (body.length > 0) {
            body[random.nextInt(Math.min(body.length, 20))] = (byte) random.nextInt();
        }
        long granule = random.nextLong() >> random.nextInt(64);
        return new Page(random.nextInt(8), granule, page.serial(), page.number() + random.nextInt(2), lacing, body);
    }

    private static List<Long> gapsUs(List<Packet> packets) {
        return IntStream.range(1, packets.size())
                .mapToObj(i -> packets.get(i).startUs()
                        - packets.get(i - 1).startUs()
                        - packets.get(i - 1).durationUs())
                .filter(gapUs -> gapUs != 0)
                .toList();
    }

    private static List<Packet> read(byte[] bytes) throws IOException {
        OpusReader reader = new OpusReader(new ByteArrayInputStream(bytes));
        List<Packet> packets = new ArrayList<>();
        for (Packet packet = reader.next(); packet != null; packet = reader.next()) {
            packets.add(packet);
        }
        return packets;
    }

    private static List<Page> pages(byte[] bytes) throws IOException {
        InputStream in = new ByteArrayInputStream(bytes);
        List<Page> pages = new ArrayList<>();
        for (Page page = Page.read(in, 0); page != null; page = Page.read(in, 0)) {
            pages.add(page);
        }
        return pages;
    }

    private static byte[] bytes(List<Page> pages) {
        return join(pages.stream().map(Page::toBytes).toArray(byte[][]::new));
    }

    private static byte[] join(byte[]... parts) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(out::writeBytes);
        return out.toByteArray();
    }

    private static byte[] file(String name) throws IOException {
        try (InputStream in = OpusReaderTest.class.getResourceAsStream("/ogg/" + name)) {
            return in.readAllBytes();
        }
    }
}
