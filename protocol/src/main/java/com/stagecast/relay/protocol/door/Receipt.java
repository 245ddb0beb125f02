package com.stagecast.relay.protocol.door;

import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A voice server's word that its cell's directory has committed a listener's assignment. The listener shows it when it
 * joins again, and then gets a higher generation in any cell. The participant is signed but not carried, since the
 * token beside it names them.
 */
public record Receipt(long room, long generation, Certificate signer, byte[] signature) {
    /** Generations stay below this, so that they survive a JSON reader that has only doubles. */
    public static final long GENERATION_LIMIT = 1L << 53;

    private static final String PURPOSE = "receipt";

    public static Receipt sign(Identity node, long room, String participant, long generation) {
        byte[] signature = node.key().sign(PURPOSE, body(room, participant, generation));
        return new Receipt(room, generation, node.certificate(), signature);
    }

    public String cell() {
        return signer.cell();
    }

    /** Whether a voice server of the trusted cluster made it for this participant. */
    public boolean isFor(Trust trust, String participant) {
        return signer.roles().contains(Role.VOICE)
                && trust.accepts(signer)
                && SigningKey.verify(signer.publicKey(), PURPOSE, body(room, participant, generation), signature);
    }

    public void write(Writer out) {
        signer.write(out.varint(room).varint(generation));
        out.raw(signature);
    }

    public static Receipt read(Reader in) {
        return new Receipt(in.varint(), in.varint(), Certificate.read(in), in.raw(SigningKey.SIGNATURE_BYTES));
    }

    private static byte[] body(long room, String participant, long generation) {
        return new Writer().varint(room).text(participant).varint(generation).toBytes();
    }
}
