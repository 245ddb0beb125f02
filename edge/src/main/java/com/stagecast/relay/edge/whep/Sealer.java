package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Red;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.rtp.Srtp;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and sends one player's audio, on its cohort's {@link Transmitter}. A player that reports loss gets each packet a
 * second time with the next: inside it if the player takes redundant audio, and otherwise as a copy, which SRTP drops if the first arrived.
 */
final class Sealer {
    /** Its last byte counts its length. */
    private static final byte[] PADDING = {0, 0, 0, 4};

    private final Format format;
    private final Srtp srtp;
    private @Nullable Way path;
    private long lossyUntilNs = Long.MIN_VALUE;
    private @Nullable Packet last;
    private @Nullable Writer copyOfLast;

    // The voice server's thread reads the counts, and closes.
    private volatile int packets;
    private volatile int bytes;
    private volatile boolean closed;

    Sealer(Format format) {
        this.format = format;
        srtp = new Srtp(format.keys().sending());
    }

    /** The path is null while the player has proved no address. */
    void aim(@Nullable Address newPath, long repairUntilNs) {
        path = newPath == null ? null : new Way(newPath);
        lossyUntilNs = repairUntilNs;
    }

    /** Takes effect at once, even for packets that wait for a stalled transmitter. */
    void close() {
        closed = true;
    }

    int packets() {
        return packets;
    }

    int bytes() {
        return bytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // only this thread writes the counts
    void send(Dispatch dispatch, Packet packet, long nowNs) {
        if (closed) {
            return;
        } else if (path == null) {
            dispatch.pathless += packet.frames();
            return;
        }
        boolean repairs = dispatch.spare != Dispatch.Spare.NOTHING && nowNs < lossyUntilNs;
        Packet earlier = repairs && last != null && last.isInTime(nowNs) ? last : null;
        if (earlier != null && copyOfLast != null) {
            dispatch.copies++;
            dispatch.send(path, copyOfLast);
        }
        List<Packet> doubtful = packet.doubtful();
        List<Packet> redundant = doubtful.isEmpty() && earlier != null ? List.of(earlier) : doubtful;
        byte[] red = redundant.isEmpty() || format.redType().isEmpty() ? null : withEarlier(redundant, packet, nowNs);
        int type = red == null ? format.payloadType() : format.redType().orElseThrow();
        long index = packet.index() - format.base();
        Timeline place = packet.place();
        Writer out = dispatch.scratch.clear();
        new RtpHeader(false, place.afterSilence(), type, (int) index, place.timestamp(), Track.SSRC).write(out);
        byte[] payload = red == null ? packet.payload() : red;
        srtp.seal(out, payload, index);
        dispatch.send(path, out);
        packets++;
        bytes += payload.length;
        dispatch.redundant += red == null ? 0 : 1;
        dispatch.frames += packet.frames();
        dispatch.datagrams++;
        boolean copies = repairs
                && dispatch.spare == Dispatch.Spare.DATAGRAMS
                && (format.redType().isEmpty() || packet.hasVoices());
        copyOfLast = copies ? new Writer().raw(out.array(), 0, out.length()) : null;
        last = repairs ? packet : null;
    }

    /** Sends a packet that holds no audio. */
    void pad(Env port, Writer scratch, long cohortsIndex, int timestamp) {
        if (!closed && path != null) {
            long index = cohortsIndex - format.base();
            new RtpHeader(true, false, format.payloadType(), (int) index, timestamp, Track.SSRC).write(scratch.clear());
            srtp.seal(scratch, PADDING, index);
            port.sendCopies(path.carrying(scratch));
        }
    }

    private byte @Nullable [] withEarlier(List<Packet> earlier, Packet packet, long nowNs) {
        List<Red.Block> blocks = new ArrayList<>(earlier.size());
        for (Packet each : earlier) {
            if (each.isInTime(nowNs) && !each.hasVoices() && !packet.hasVoices()) {
                blocks.add(
                        new Red.Block(packet.place().timestamp() - each.place().timestamp(), each.payload()));
            }
        }
        return Red.of(format.payloadType(), blocks, packet.payload());
    }
}
