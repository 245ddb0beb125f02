package com.stagecast.relay.raft.store;

import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/** The kinds of entry in a log or an {@link Archive}. An entry is its kind's number, then its body. */
public enum Entry implements Tagged {
    /** A command for the replicated state. */
    COMMAND(0),
    /** Changes nothing. A member that has applied it has applied all that was acknowledged before it. */
    BARRIER(1),
    /** As {@link #RECOVERED}, under the first release's rules. It is no longer written. */
    RECOVERED_BY_FIRST_RELEASE(2),
    /** As {@link #RECOVERED}, under the second release's rules. It is no longer written. */
    RECOVERED_BY_SECOND_RELEASE(3),
    /** An operator restored or recovered the group, at the Unix time in the body. */
    RECOVERED(4),
    /** Changes nothing. Members compare their states as they are here. */
    COMPARISON(5);

    private final int tag;

    Entry(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    public byte[] with(byte[] body) {
        return new Writer().choice(this).raw(body).toBytes();
    }

    public static Entry kindOf(byte[] entry) {
        return new Reader(entry).choice(values());
    }

    public static byte[] apply(byte[] entry, ReplicatedState state) {
        Reader in = new Reader(entry);
        return switch (in.choice(values())) {
            case COMMAND -> state.apply(in.raw(in.remaining()));
            case BARRIER, COMPARISON -> new byte[0];
            case RECOVERED_BY_FIRST_RELEASE -> {
                state.onRecoveredByRelease(1, in.u64());
                yield new byte[0];
            }
            case RECOVERED_BY_SECOND_RELEASE -> {
                state.onRecoveredByRelease(2, in.u64());
                yield new byte[0];
            }
            case RECOVERED -> {
                state.onRecovered(in.u64());
                yield new byte[0];
            }
        };
    }
}
