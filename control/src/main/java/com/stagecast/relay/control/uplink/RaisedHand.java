package com.stagecast.relay.control.uplink;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A hand that is up. Hands are ordered by when they were raised, and then by name. */
public record RaisedHand(long raisedAtMs, String participant) implements Comparable<RaisedHand> {
    @Override
    public int compareTo(RaisedHand other) {
        int byTime = Long.compare(raisedAtMs, other.raisedAtMs);
        return byTime != 0 ? byTime : participant.compareTo(other.participant);
    }

    Writer write(Writer out) {
        return out.varint(raisedAtMs).text(participant);
    }

    static RaisedHand read(Reader in) {
        return new RaisedHand(in.varint(), in.text());
    }
}
