package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Random;

/** The new addresses that listeners have spoken from and not yet proved: at most one for each session. */
final class AddressChecks {
    private final Random random;
    private final Long2ObjectMap<Check> bySession = new Long2ObjectOpenHashMap<>();

    private record Check(Address address, long nonce) {}

    AddressChecks(Random random) {
        this.random = random;
    }

    /** The same until the address changes again. */
    Reply.Challenge challenge(long session, Address address) {
        Check check = bySession.get(session);
        if (check == null || !check.address().equals(address)) {
            check = new Check(address, random.nextLong());
            bySession.put(session, check);
        }
        return new Reply.Challenge(check.nonce());
    }

    /** Whether the request answers the address's challenge, which is good once. */
    boolean prove(long session, Address address, Request request) {
        return request instanceof Request.Proof proof && bySession.remove(session, new Check(address, proof.nonce()));
    }

    void forget(long session) {
        bySession.remove(session);
    }
}
