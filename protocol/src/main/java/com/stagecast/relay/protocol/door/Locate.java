package com.stagecast.relay.protocol.door;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A client's question to a door. It is padded, and no {@link Route} is longer, so a door amplifies nothing.
 *
 * <pre>LOCATE | nonce (8) | version | purpose | step | room | preferred cell | displaced | receipt's cell | guess | needs a free seat | zeros, to 400 or 800 bytes</pre>
 *
 * @param preferredCell empty to leave the choice to the door
 * @param isProbe whether it is twice as long, which pays for an {@code OFFER} from a door that names itself first
 * @param isDisplaced whether the listener says that it has lost a seat, and so is not to wait behind newcomers
 * @param receiptCell the cell that may still hold its seat, and whose servers are then named even if they are full. Otherwise empty
 * @param isGuess whether it has no receipt, and names that cell only in case an earlier run of its app has a seat there
 * @param needsFreeSeat whether it knows that it replaces no seat, other than in the receipt's cell
 */
public record Locate(
        Purpose purpose,
        Step step,
        String room,
        String preferredCell,
        boolean isProbe,
        boolean isDisplaced,
        String receiptCell,
        boolean isGuess,
        boolean needsFreeSeat) {
    public static final int BYTES = 400;

    private static final int PURPOSE_AT = 1 + Long.BYTES + 1;

    public Locate(Purpose purpose, Step step, String room, String preferredCell) {
        this(purpose, step, room, preferredCell, false, false, "", false, false);
    }

    /** What the client is looking for. */
    public enum Purpose implements Tagged {
        /** A seat, for which the cell's directory must be up. */
        JOIN(0),
        /** A server that takes its ticket, which needs no directory. */
        RESUME(1),
        /** The room's brokers. */
        SPEAK(2);

        private final int tag;

        Purpose(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** How the client came to this door. */
    public enum Step implements Tagged {
        FIRST(0),
        /** The cells that it was given did not take it, so any cell will do. */
        AGAIN(1),
        /** Another door named this one. */
        REFERRED(2);

        private final int tag;

        Step(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public Writer write(Writer out, long nonce) {
        out.clear().u8(Datagram.LOCATE).u64(nonce).u8(Datagram.VERSION);
        return out.choice(purpose)
                .choice(step)
                .text(room)
                .text(preferredCell)
                .bool(isDisplaced)
                .text(receiptCell)
                .bool(isGuess)
                .bool(needsFreeSeat)
                .padTo(isProbe ? 2 * BYTES : BYTES);
    }

    /** Whether a whole datagram of this type asks for brokers. */
    public static boolean asksForBrokers(byte[] datagram) {
        return datagram.length > PURPOSE_AT && datagram[PURPOSE_AT] == Purpose.SPEAK.tag();
    }

    /** Reads one past its type and nonce. Null if it is of another version. */
    public static @Nullable Locate read(Reader in) {
        if (in.limit() < BYTES) {
            throw new MalformedException("a locate is not padded");
        }
        if (in.u8() != Datagram.VERSION) {
            return null;
        }
        return new Locate(
                in.choice(Purpose.values()),
                in.choice(Step.values()),
                in.text(),
                in.text(),
                in.limit() >= 2 * BYTES,
                in.bool(),
                in.text(),
                in.bool(),
                in.bool());
    }
}
