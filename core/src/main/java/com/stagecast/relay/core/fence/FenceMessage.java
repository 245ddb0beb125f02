package com.stagecast.relay.core.fence;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** What brokers, voting bridges and the registry say to keep leases and pass the barrier. Any of it may be lost. */
public sealed interface FenceMessage {
    /**
     * A broker asks every registry member and every voting bridge for a lease. A bridge that has just started asks the
     * registry the same, through its room server, to learn how far it must catch up before it votes.
     */
    record LeaseRequest(long nonce) implements FenceMessage {}

    /**
     * Good once the asker's catalog has reached the version. The registry's leader sends it only after a log entry
     * that it submitted after the request arrived has been applied.
     */
    record LeaseGrant(long nonce, long version) implements FenceMessage {}

    /** A bridge will never again vote with a version below this. Its room server passes that on to the registry. */
    record Progress(String bridge, long version) implements FenceMessage {}

    /** The registry asks a broker to confirm a fence. The room is 0 for a fence that is not about one room. */
    record Query(long room, long version) implements FenceMessage {}

    /** The broker has reached the version, and captured nothing it admitted for the room in the last {@code quietNs}. */
    record Ack(long room, long version, long quietNs) implements FenceMessage {}

    /**
     * The registry asks a broker for a deadline on the voices that a notice ends. The first that it gets fixes one.
     *
     * @param asker names one leader's run of one barrier
     * @param untilNs 0, or a later deadline on the broker's clock
     */
    record Close(long room, long version, long asker, long untilNs) implements FenceMessage {}

    /**
     * Nothing that the notice ends can be played through this broker after {@code leftNs}, unless this asker allows it.
     *
     * @param clockNs the broker's clock
     * @param talkingOn whether the speaker has use for a later deadline
     */
    record Promise(long version, long asker, long clockNs, long leftNs, boolean talkingOn) implements FenceMessage {}

    /** Clears the writer, and writes this message with its topic. */
    default Writer write(Writer out) {
        out.clear().choice(Topic.FENCE);
        return switch (this) {
            case LeaseRequest(long nonce) -> out.u8(1).u64(nonce);
            case LeaseGrant(long nonce, long version) -> out.u8(2).u64(nonce).varint(version);
            case Progress(String bridge, long version) -> out.u8(3).text(bridge).varint(version);
            case Query(long room, long version) -> out.u8(4).varint(room).varint(version);
            case Ack(long room, long version, long quietNs) ->
                out.u8(5).varint(room).varint(version).varint(quietNs);
            case Close(long room, long version, long asker, long untilNs) ->
                out.u8(6).varint(room).varint(version).u64(asker).u64(untilNs);
            case Promise(long version, long asker, long clockNs, long leftNs, boolean talkingOn) ->
                out.u8(7).varint(version).u64(asker).u64(clockNs).varint(leftNs).bool(talkingOn);
        };
    }

    static FenceMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new LeaseRequest(in.u64());
            case 2 -> new LeaseGrant(in.u64(), in.varint());
            case 3 -> new Progress(in.text(), in.varint());
            case 4 -> new Query(in.varint(), in.varint());
            case 5 -> new Ack(in.varint(), in.varint(), in.varint());
            case 6 -> new Close(in.varint(), in.varint(), in.u64(), in.u64());
            case 7 -> new Promise(in.varint(), in.u64(), in.u64(), in.varint(), in.bool());
            default -> throw new MalformedException("unknown fence message");
        };
    }
}
