package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What an offer asks of its stream. Only players that ask for the same can share a {@link Cohort}.
 *
 * @param longestUs the most audio in one packet
 * @param beacons whether a packet of padding is sent whenever there has been no audio for a while
 */
record Wishes(long longestUs, Takes takes, boolean beacons) {
    static Wishes of(Description offer) {
        return new Wishes(offer.longestPacketUs(), offer.takes(), offer.takesBeacons());
    }

    static Wishes read(Reader in) {
        return new Wishes(Math.min(in.varint(), Frame.MAX_DURATION_US), in.choice(Takes.values()), in.bool());
    }

    Writer write(Writer out) {
        return out.varint(longestUs).choice(takes).bool(beacons);
    }
}
