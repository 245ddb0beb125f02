package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.wire.Writer;

/** A player's address, with the host's note of the route to it. Looking that up for each packet costs as much as encrypting it. */
final class Way implements Copies {
    private static final Writer NOTHING = new Writer();

    private final Address address;
    private final long[] note = new long[1];
    private Writer datagram = NOTHING;

    Way(Address address) {
        this.address = address;
    }

    Copies carrying(Writer next) {
        datagram = next;
        return this;
    }

    @Override
    public int count() {
        return 1;
    }

    @Override
    public int length() {
        return datagram.length();
    }

    @Override
    public Address to(int index) {
        return address;
    }

    @Override
    public byte[] copy(int index) {
        return datagram.array();
    }

    @Override
    public long[] routeNotes() {
        return note;
    }
}
