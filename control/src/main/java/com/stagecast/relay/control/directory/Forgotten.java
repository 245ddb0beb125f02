package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.BitSet;

/**
 * The seats whose assignments were forgotten so lately that a ticket for them may still be good. Each is one bit, which
 * it shares with others: so this holds no name, never outgrows two megabytes, and may take a new seat for one of them.
 */
final class Forgotten {
    /** A bit lasts for at least this many sweeps, which is the five minutes of a ticket, and for at most twice as many. */
    static final int SWEEPS_KEPT = 30;

    /** If a full cell's 320,000 have just left, 4% of newcomers are taken for one of them. */
    private static final int INDEX_BITS = 23;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private BitSet newer;
    private BitSet older;

    Forgotten() {
        this(new BitSet(), new BitSet());
    }

    private Forgotten(BitSet newer, BitSet older) {
        this.newer = newer;
        this.older = older;
    }

    void add(Seat seat) {
        newer.set(indexOf(seat));
    }

    boolean mayHave(Seat seat) {
        int index = indexOf(seat);
        return newer.get(index) || older.get(index);
    }

    boolean isEmpty() {
        return newer.isEmpty() && older.isEmpty();
    }

    void onSweep(long sweep) {
        if (sweep % SWEEPS_KEPT == 0) {
            older = newer;
            newer = new BitSet();
        }
    }

    Forgotten copy() {
        return new Forgotten((BitSet) newer.clone(), (BitSet) older.clone());
    }

    void write(Writer out) {
        write(newer, out);
        write(older, out);
    }

    static Forgotten read(Reader in) {
        return new Forgotten(readBits(in), readBits(in));
    }

    /** As the steps from each bit to the next, since nearly all are clear. */
    private static void write(BitSet bits, Writer out) {
        out.varint(bits.cardinality());
        int last = 0;
        for (int index = bits.nextSetBit(0); index >= 0; index = bits.nextSetBit(index + 1)) {
            out.varint(index - last);
            last = index;
        }
    }

    private static BitSet readBits(Reader in) {
        BitSet bits = new BitSet();
        long index = 0;
        for (int left = in.count(); left > 0; left--) {
            index += in.varint();
            if (index >>> INDEX_BITS != 0) {
                throw new MalformedException("a forgotten seat is out of range");
            }
            bits.set((int) index);
        }
        return bits;
    }

    /** Snapshots depend on this, so it uses only a hash that the language defines. */
    private static int indexOf(Seat seat) {
        long hash = (seat.room() * GOLDEN_RATIO + seat.participant().hashCode()) * GOLDEN_RATIO;
        return (int) (hash >>> (Long.SIZE - INDEX_BITS));
    }
}
