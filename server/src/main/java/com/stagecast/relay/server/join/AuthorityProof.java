package com.stagecast.relay.server.join;

import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Base64;

/** A member's word for its {@code ca.pem}, for a joined server that missed a change of the certificate authority. */
final class AuthorityProof {
    private static final String PURPOSE = "certificate authority";

    private AuthorityProof() {}

    static Enrolment.Authority sign(Identity member, String nonce, String pem) {
        Writer proof = new Writer();
        member.certificate().write(proof);
        proof.raw(member.key().sign(PURPOSE, body(nonce, pem)));
        return new Enrolment.Authority(pem, Base64.getEncoder().encodeToString(proof.toBytes()));
    }

    static boolean isGenuine(Enrolment.Authority said, String nonce, Trust trust) {
        try {
            Reader proof = new Reader(Base64.getDecoder().decode(said.proof()));
            Certificate signer = Certificate.read(proof);
            return signer.roles().contains(Role.REGISTRY)
                    && trust.accepts(signer, PURPOSE, body(nonce, said.pem()), proof.raw(SigningKey.SIGNATURE_BYTES));
        } catch (MalformedException | IllegalArgumentException e) {
            return false;
        }
    }

    private static byte[] body(String nonce, String pem) {
        return new Writer().text(nonce).text(pem).toBytes();
    }
}
