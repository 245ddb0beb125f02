package com.stagecast.relay.system.upgrade;

import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.secure.Voucher;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Random;

/** Further {@link Codec}s, for what one node seals or signs and another opens. */
@SuppressWarnings("UnusedMethod") // they are found by their names
final class Credentials {
    static final SigningKey KEY = SigningKey.generate(new Random(1));

    private Credentials() {}

    static void writeTicket(Writer out, byte[] contents) {
        Ticket.issue(KEY.secret(), new Random(1), contents).write(out);
    }

    static byte[] writeVoucher(Address proved) {
        return Voucher.issue(KEY.secret(), proved);
    }

    static byte[] writeReceipt(Node signer, long room, String participant, long generation, Receipt.Stamp stamp) {
        return Receipt.sign(Provision.of(KEY, signer).identity(), room, participant, generation, stamp)
                .toBytes();
    }
}
