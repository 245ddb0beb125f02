package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import java.util.function.LongConsumer;

/** Decides the fate of each datagram in a {@link World}. */
public interface Network {
    /** Calls {@code arriveAfterNs} once for each copy that arrives, so not at all for one that is lost. */
    void carry(Address from, Address to, byte[] datagram, LongConsumer arriveAfterNs);

    static Network withDelay(long oneWayNs) {
        return (from, to, datagram, arriveAfterNs) -> arriveAfterNs.accept(oneWayNs);
    }
}
