package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * Says which of a sender's messages there are, so that a receiver can ask for those that it lacks and nobody has to acknowledge any.
 *
 * <p>It is also a speaker's fence. A message lives far longer than a barrier waits, so a broker keeps admitting the speaker's manifest as
 * it would a frame, and a listener hands a message over only while it has one that has not expired.
 *
 * @param first the lowest number that may still be live, or one above {@code last}
 * @param last the highest number so far
 * @param settled any message up to this number that {@code retained} does not list has been replaced or cleared
 * @param retained the numbers of the retained messages, rising
 * @param floorGrant under which the speaker, or its stage, held the floor when it was last vouched for
 * @param vouchedUntilNs until when a speaker's messages may be handed over, or {@link #UNVOUCHED}
 */
public record Manifest(
        MessageSender sender,
        long first,
        long last,
        long settled,
        List<Long> retained,
        long floorGrant,
        long vouchedUntilNs)
        implements RoomItem {
    public static final long UNVOUCHED = Long.MIN_VALUE;

    /** A list may name a replaced message beside its successor, until the writer has that one. */
    public static final int MAX_LISTED = 2 * RoomMessage.MAX_RETAINED;

    static final int TYPE = 2;

    /** Whether the sender's messages may be handed over at that time. */
    public boolean vouches(long atNs) {
        return sender.isBackend() || atNs < vouchedUntilNs;
    }

    /** This manifest, expiring so much sooner. */
    public Manifest earlierBy(long ns) {
        long untilNs = vouchedUntilNs == UNVOUCHED ? UNVOUCHED : vouchedUntilNs - ns;
        return new Manifest(sender, first, last, settled, retained, floorGrant, untilNs);
    }

    @Override
    public Writer write(Writer out, long stampNs) {
        sender.write(out.u8(TYPE)).varint(last).varint(last + 1 - first).varint(last - settled);
        out.list(retained, (to, number) -> to.varint(last - number));
        if (!sender.isBackend()) {
            out.text(sender.participant())
                    .varint(floorGrant)
                    .varint(vouches(stampNs) ? (vouchedUntilNs - stampNs) / Timing.MS : 0);
        }
        return out;
    }

    static Manifest read(Reader in, long stampNs) {
        MessageSender sender = MessageSender.read(in);
        long last = in.varint();
        long first = last + 1 - in.varint();
        long settled = last - in.varint();
        int listed = in.count();
        if (last > RoomMessage.MAX_NUMBER || first < 1 || settled < 0 || listed > MAX_LISTED) {
            throw new MalformedException("a manifest's numbers are out of range");
        }
        List<Long> retained = new ArrayList<>();
        for (long before = 0; retained.size() < listed; before = retained.get(retained.size() - 1)) {
            retained.add(last - in.varint());
            if (retained.get(retained.size() - 1) <= before) {
                throw new MalformedException("a manifest's retained numbers must rise");
            }
        }
        if (sender.isBackend()) {
            return new Manifest(sender, first, last, settled, retained, 0, UNVOUCHED);
        }
        String participant = in.text();
        long floorGrant = in.varint();
        long leftNs = Math.min(in.count() * Timing.MS, Timing.MAX_AGE_NS);
        if (participant.length() > Names.MAX_BYTES) {
            throw new MalformedException("a sender's name is too long");
        }
        return new Manifest(
                new MessageSender(sender.grant(), sender.source(), participant),
                first,
                last,
                settled,
                retained,
                floorGrant,
                leftNs == 0 ? UNVOUCHED : stampNs + leftNs);
    }
}
