package com.stagecast.relay.protocol.door;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.Sha256;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A voice server's word that it had admitted a participant with a token, and still had them when it signed. For a
 * while it stands in for that token in any cell, and it always raises the generation of the next join. The participant
 * is signed but not carried, since the token beside it names them.
 *
 * @param bearer what its bearer says of itself, in an optional last byte that is not signed
 */
public record Receipt(long room, long generation, Stamp stamp, Certificate signer, byte[] signature, Bearer bearer) {
    /** Generations stay below this, so that they survive a JSON reader that has only doubles. */
    public static final long GENERATION_LIMIT = 1L << 53;

    private static final String PURPOSE = "receipt";

    /** How the client that shows a receipt ranks among its participant's devices. */
    public enum Bearer {
        /** It keeps its rank, unless the receipt's session was replaced. */
        UNSAID,
        /** It keeps its rank in any case, since it connects again with no user asking for that. */
        SAME_DEVICE,
        /** See {@link Receipt#restored}. */
        RESTORED
    }

    /**
     * What a receipt stands in for, and since when.
     *
     * @param token its {@link Receipt#digest}
     * @param renewedS Unix time
     * @param move 0, or the {@linkplain #markOf mark} of the move in which its bearer was asked to leave the cell
     */
    public record Stamp(long token, long renewedS, int move) {
        /** The mark is written above the time, as one number. */
        private static final int TIME_BITS = 40;

        public Stamp(long token, long renewedS) {
            this(token, renewedS, 0);
        }

        /** Tells one move of a capped room from the others that a receipt can live to see. */
        public static int markOf(long move) {
            return 1 + (int) (move % 8191);
        }

        public Stamp markedFor(long move) {
            return new Stamp(token, renewedS, markOf(move));
        }

        static Stamp read(Reader in) {
            long token = in.u64();
            long renewed = in.varint();
            return new Stamp(token, renewed & ((1L << TIME_BITS) - 1), (int) (renewed >>> TIME_BITS));
        }

        public static Stamp at(long wallMs, long token) {
            return new Stamp(token, Math.max(0, wallMs) / 1000);
        }

        public boolean hasLapsed(long wallMs) {
            return Renewal.hasLapsed(renewedS * 1000, wallMs);
        }

        Writer write(Writer out) {
            return out.u64(token).varint((long) move << TIME_BITS | renewedS);
        }
    }

    /** Tells a token from any other that its holder could make while a receipt lasts. */
    public static long digest(String token) {
        return new Reader(Sha256.of(token.getBytes(UTF_8))).u64();
    }

    public static Receipt sign(Identity node, long room, String participant, long generation, Stamp stamp) {
        byte[] signature = node.key().sign(PURPOSE, body(room, participant, generation, stamp));
        return new Receipt(room, generation, stamp, node.certificate(), signature, Bearer.UNSAID);
    }

    /**
     * A saved receipt, as an app that has started afresh shows it. Whatever is saved may be restored twice, or late, so that app is a
     * new device. Only the listener that was given a receipt goes on from it as the same one.
     */
    public static byte[] restored(byte[] saved) {
        return saved.length == 0 ? saved : new Writer().raw(saved).bool(true).toBytes();
    }

    public boolean isRestored() {
        return bearer == Bearer.RESTORED;
    }

    public String cell() {
        return signer.cell();
    }

    /** Whether a voice server of the trusted cluster made it for this participant. */
    public boolean isFor(Trust trust, String participant) {
        return signer.roles().contains(Role.VOICE)
                && trust.accepts(signer)
                && SigningKey.verify(
                        signer.publicKey(), PURPOSE, body(room, participant, generation, stamp), signature);
    }

    public byte[] toBytes() {
        Writer out = stamp.write(new Writer().varint(room).varint(generation));
        signer.write(out);
        return out.raw(signature).toBytes();
    }

    public static Receipt read(Reader in) {
        return new Receipt(
                in.varint(),
                in.varint(),
                Stamp.read(in),
                Certificate.read(in),
                in.raw(SigningKey.SIGNATURE_BYTES),
                in.remaining() == 0 ? Bearer.UNSAID : in.bool() ? Bearer.RESTORED : Bearer.SAME_DEVICE);
    }

    private static byte[] body(long room, String participant, long generation, Stamp stamp) {
        return stamp.write(new Writer().varint(room).text(participant).varint(generation))
                .toBytes();
    }
}
