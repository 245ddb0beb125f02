package com.stagecast.relay.recorder.ogg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the packets of Ogg Opus (RFC 7845), no further ahead than one page, so that it suits a live pipe. Chained
 * streams follow each other on one timeline. Of streams that run side by side, it takes the first that is Opus.
 */
public final class OpusReader {
    /** A packet, and when it starts, counted from the first. */
    public record Packet(byte[] bytes, long startUs, int durationUs) {}

    private static final int HEAD_BYTES = 19;
    private static final int CHANNELS_AT = 9;
    private static final int FAMILY_AT = 18;
    private static final int MAX_GATHERED_BYTES = 1 << 16;
    private static final long MAX_GRANULE = 1L << 52;
    /** Muxers round their timestamps, so a jump under the shortest packet is not a silence. */
    private static final long MIN_GAP_US = 2500;

    private final InputStream in;
    private final Queue<Packet> ready = new ArrayDeque<>();
    private final ByteArrayOutputStream partial = new ByteArrayOutputStream();
    private long offset;
    private long endUs;
    private boolean amongFirstPages;
    private @Nullable Link link;

    /** One Opus stream of a chain. */
    private static final class Link {
        final int serial;
        int nextPage;
        boolean inTags = true;
        boolean inLostPacket;
        boolean inPacket;
        /** Where granule 0 lies on the timeline. A recording of a live stream starts at any granule. */
        @Nullable
        Long originUs;

        Link(Page head) {
            serial = head.serial();
            nextPage = head.number() + 1;
        }
    }

    public OpusReader(InputStream in) {
        this.in = in;
    }

    /**
     * Returns null at the end.
     *
     * @throws BadAudioException once all the packets before the trouble have been returned
     */
    public @Nullable Packet next() throws IOException {
        while (ready.isEmpty()) {
            Page page = Page.read(in, offset);
            if (page == null) {
                requireLink();
                return null;
            }
            offset += page.size();
            take(page);
        }
        return ready.remove();
    }

    private void take(Page page) {
        if (page.has(Page.FIRST)) {
            if (!amongFirstPages) {
                link = null;
                partial.reset();
            }
            if (link == null && new String(page.body(), ISO_8859_1).startsWith("OpusHead")) {
                checkHead(page.body());
                link = new Link(page);
            }
        } else if (requireLink().serial == page.serial()) {
            place(requireLink(), page, split(requireLink(), page));
        }
        amongFirstPages = page.has(Page.FIRST);
    }

    private Link requireLink() {
        if (link == null) {
            throw new BadAudioException(
                    offset == 0 ? "it is empty" : "it is Ogg, but no Opus stream starts before byte " + offset);
        }
        return link;
    }

    private static void checkHead(byte[] head) {
        if (head.length < HEAD_BYTES || (head[CHANNELS_AT - 1] & 0xf0) != 0) {
            throw new BadAudioException("its Opus header is cut short or of an unknown version");
        }
        boolean oneStream = head[FAMILY_AT] == 0 || (head.length > HEAD_BYTES && head[HEAD_BYTES] == 1);
        if (!oneStream) {
            throw new BadAudioException("it has " + (head[CHANNELS_AT] & 0xff)
                    + " channels in separate streams, and the relay carries one mono or stereo stream");
        }
    }

    /** The audio packets that end on this page. */
    private List<byte[]> split(Link stream, Page page) {
        // The halves of two different packets must not be taken for one (RFC 7845, section 3).
        boolean mismatched = page.lacing().length > 0 && page.has(Page.CONTINUES) != stream.inPacket;
        if (page.number() != stream.nextPage || mismatched) {
            partial.reset();
            stream.inLostPacket = page.has(Page.CONTINUES);
        }
        stream.nextPage = page.number() + 1;
        List<byte[]> packets = new ArrayList<>();
        int at = 0;
        for (byte lace : page.lacing()) {
            int length = lace & 0xff;
            // The tags are skipped unread, since cover art can make them megabytes long.
            if (!stream.inTags && !stream.inLostPacket && partial.size() < MAX_GATHERED_BYTES) {
                partial.write(page.body(), at, length);
            }
            at += length;
            stream.inPacket = length == Page.FULL_SEGMENT;
            if (!stream.inPacket) {
                if (partial.size() > 0) {
                    packets.add(partial.toByteArray());
                }
                partial.reset();
                stream.inTags = false;
                stream.inLostPacket = false;
            }
        }
        return packets;
    }

    /** A page whose granule is further on than its packets account for follows a silence. */
    private void place(Link stream, Page page, List<byte[]> packets) {
        if (!packets.isEmpty() && page.granule() >= 0 && page.granule() < MAX_GRANULE) {
            long startUs = Opus.microsecondsOf(page.granule())
                    - packets.stream().mapToLong(this::durationUs).sum();
            if (stream.originUs == null) {
                stream.originUs = endUs - startUs;
            } else if (stream.originUs + startUs - endUs >= MIN_GAP_US) {
                endUs = stream.originUs + startUs;
            }
        }
        for (byte[] packet : packets) {
            int durationUs = durationUs(packet);
            ready.add(new Packet(packet, endUs, durationUs));
            endUs += durationUs;
        }
    }

    private int durationUs(byte[] packet) {
        try {
            int durationUs = Opus.durationUs(packet);
            Frame.checkFits(packet, durationUs);
            return durationUs;
        } catch (MalformedException | IllegalArgumentException e) {
            throw new BadAudioException("after %.2f s, %s".formatted(endUs / 1e6, e.getMessage()));
        }
    }
}
