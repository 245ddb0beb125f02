package com.stagecast.relay.recorder.ogg;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.stagecast.relay.edge.rtp.Opus;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes Ogg Opus. Players ignore jumps in time, so a gap is filled with packets (RFC 7845, section 4.1). */
public final class OpusWriter implements PacketSink, AutoCloseable {
    private static final int SHORTEST_US = 2500;
    private static final int LONGEST_SILENCE_US = 20_000;
    private static final int CELT_FULL_BAND_CONFIG = 28;
    private static final int STEREO = 4;
    /** The header is written before it is known who will speak, and one channel would mix any stereo down. */
    private static final byte CHANNELS = 2;

    private static final int FRAME_COUNT_BITS = 3;
    /** The delay of libopus, which nearly every encoder is. */
    private static final short PRE_SKIP = 312;

    private static final int PAGE_US = 500_000;

    private final OutputStream out;
    private final int serial;
    private final List<byte[]> page = new ArrayList<>();
    private int segments;
    private int pageNumber;
    private long pageStartUs;
    private long endUs;
    private int lastToc = CELT_FULL_BAND_CONFIG << 3 | STEREO;

    /** @param serial random, so that recordings can be joined with {@code cat} */
    public OpusWriter(OutputStream out, int serial) {
        this.out = out;
        this.serial = serial;
    }

    @Override
    public long endUs() {
        return endUs;
    }

    @Override
    public void write(byte[] packet) throws IOException {
        int durationUs = Opus.durationUs(packet);
        if (pageNumber == 0) {
            writeHeaders();
        }
        if (endUs - pageStartUs >= PAGE_US || segments + Page.segmentsOf(packet) > Page.MAX_SEGMENTS) {
            flush();
        }
        page.add(packet);
        segments += Page.segmentsOf(packet);
        endUs += durationUs;
        lastToc = packet[0] & 0xff;
    }

    /** Fills with empty frames, which a decoder hides by carrying on from the last sound. */
    @Override
    public void concealUntil(long untilUs) throws IOException {
        byte[] lost = {(byte) (lastToc & ~FRAME_COUNT_BITS)};
        while (untilUs - endUs >= Opus.durationUs(lost)) {
            write(lost);
        }
    }

    /** Fills with silence, to within 2.5 ms. */
    @Override
    public void silenceUntil(long untilUs) throws IOException {
        for (int step = 3; step >= 0; step--) {
            byte[] silence = {
                (byte) ((CELT_FULL_BAND_CONFIG + step) << 3 | (lastToc & STEREO)), (byte) 0xff, (byte) 0xfe
            };
            while (untilUs - endUs >= SHORTEST_US << step) {
                write(silence);
            }
        }
    }

    /** Sends on what has been written, for a reader that is waiting. */
    public void flush() throws IOException {
        if (!page.isEmpty()) {
            writePage(0, page);
            page.clear();
            segments = 0;
            pageStartUs = endUs;
        }
    }

    /** The last page must hold audio, and there must be more than the pre-skip, so a little silence may be added. */
    @Override
    public void close() throws IOException {
        try (out) {
            if (page.isEmpty() || Opus.ticksOf(endUs) <= PRE_SKIP) {
                silenceUntil(endUs + LONGEST_SILENCE_US);
            }
            writePage(Page.LAST, page);
        }
    }

    private void writeHeaders() throws IOException {
        ByteBuffer head = ByteBuffer.allocate(19).order(LITTLE_ENDIAN).put("OpusHead".getBytes(US_ASCII));
        head.put((byte) 1).put(CHANNELS).putShort(PRE_SKIP).putInt(48_000);
        writePage(Page.FIRST, List.of(head.array()));
        byte[] vendor = "Stagecast".getBytes(US_ASCII);
        ByteBuffer tags = ByteBuffer.allocate(16 + vendor.length).order(LITTLE_ENDIAN);
        tags.put("OpusTags".getBytes(US_ASCII)).putInt(vendor.length).put(vendor);
        writePage(0, List.of(tags.array()));
    }

    private void writePage(int flags, List<byte[]> packets) throws IOException {
        out.write(Page.of(flags, Opus.ticksOf(endUs), serial, pageNumber++, packets)
                .toBytes());
        out.flush();
    }
}
