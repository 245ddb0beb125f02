package com.stagecast.relay.core.fence;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What brokers, voting bridges and the registry say to keep leases and pass the barrier. Any of it may be lost. */
public sealed interface FenceMessage {
    /**
     * A broker asks every registry member and every bridge for a lease. A voter that has just started asks the same of the
     * registry, through its room server, and later of the brokers, to learn how far it must catch up before it votes. A broker
     * with no lease passes that on to the other lane's.
     */
    record LeaseRequest(long nonce) implements FenceMessage {}

    /**
     * Good once the asker's catalog has reached the version. The registry's leader sends it only after a log entry
     * that it submitted after the request arrived has been applied.
     */
    record LeaseGrant(long nonce, long version) implements FenceMessage {}

    /** A room server's own answer to a voter that has just started: it has passed on no report of that voter's above this version. */
    record Recollection(long nonce, long version) implements FenceMessage {}

    /** A room server tells a voter whose reports lag that its cell's voters have reported under this version's list of room servers. */
    record ListInUse(long version) implements FenceMessage {}

    /** The {@link LeaseGrant} of a voice server, as its bridge passes it on. */
    record Vote(String second, long nonce, long version) implements FenceMessage {}

    /**
     * A voter has this version. Its room server passes that on to the registry.
     *
     * @param sentUs when the voter said so, or earlier, on the sender's clock
     * @param isCaughtUp whether it may vote with this version, which so has all that its earlier runs are held to
     */
    record Progress(String voter, long version, long sentUs, boolean isCaughtUp) implements FenceMessage {
        public static final long INTERVAL_NS = 200 * Timing.MS;

        /** For how long after it is sent the registry counts it. */
        public static final long LIFE_NS = 2 * Timing.SECOND;

        private Writer writeFields(Writer out) {
            return out.text(voter).varint(version).u64(sentUs).bool(isCaughtUp);
        }

        private static Progress readFields(Reader in) {
            return new Progress(in.text(), in.varint(), in.u64(), in.bool());
        }
    }

    /**
     * A bridge's regular report, which also names the brokers from which anything has come of late. It counts only when all
     * of its parts have come, or a lost datagram would say that the bridge hears none of the brokers in it.
     *
     * @param id the same in each part, and by each room server
     */
    record Sight(Progress progress, long id, int part, int parts, List<Heard> brokers) implements FenceMessage {

        /** What a datagram has left beside the longest name of a bridge. */
        private static final int BYTES_OF_BROKERS = Datagram.MAX_MESSAGE_BYTES - 128;

        /** A broker with a full link is heard, but may answer no ping. */
        public record Heard(String broker, boolean answers) {}

        /** As many as it takes to name them all, and at least one. */
        public static Stream<Sight> of(Progress progress, List<Heard> brokers) {
            int longest = brokers.stream()
                    .mapToInt(each -> each.broker().length())
                    .max()
                    .orElse(0);
            List<List<Heard>> parts = brokers.isEmpty()
                    ? List.of(brokers)
                    : brokers.stream()
                            .gather(Gatherers.windowFixed(BYTES_OF_BROKERS / (longest + 2)))
                            .toList();
            return IntStream.range(0, parts.size())
                    .mapToObj(part -> new Sight(progress, progress.sentUs(), part, parts.size(), parts.get(part)));
        }

        public Sight with(Progress restated) {
            return new Sight(restated, id, part, parts, brokers);
        }
    }

    /** A broker's shortest round trip to the bridges of another region than its own. */
    record Distance(String region, long roundTripNs) implements FenceMessage {}

    /** The registry asks a broker to confirm a fence. The room is 0 for a fence that is not about one room. */
    record Query(long room, long version) implements FenceMessage {}

    /**
     * The broker has reached the version, and captured nothing it admitted for the room in the last {@code quietNs}. That
     * is negative if a bridge may date a frame later than now.
     *
     * @param missedUpTo it may let nobody talk on under a notice up to this version, and would under a new one; or 0
     */
    record Ack(long room, long version, long quietNs, long missedUpTo) implements FenceMessage {}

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
     * @param mayHoldOver whether its lease may allow it too, so that the notice must be {@linkplain Settle settled}
     * @param holdoverInNs no lease that it asks for sooner than this does
     */
    record Promise(
            long version,
            long asker,
            long clockNs,
            long leftNs,
            boolean talkingOn,
            boolean mayHoldOver,
            long holdoverInNs)
            implements FenceMessage {}

    /**
     * The wait that the registry is about to commit for a notice. A broker admits the successor only once it has been
     * committed, but counts it from now, so that an election in between adds nothing to it.
     */
    record Countdown(long room, long version, long leftNs) implements FenceMessage {}

    /**
     * Asks when a lane's holdovers end. The lane's broker answers once it has the catalog version {@code scheduledBy}, and any member
     * of the registry once the lane's voters have.
     */
    record Settle(long room, long version, long scheduledBy, Lane lane) implements FenceMessage {}

    /**
     * The lane gets no more holdovers under this notice, and those so far are over in {@code leftNs}.
     *
     * @param silentInNs when nothing that the notice ends can be played by this lane, or {@link #UNKNOWN}
     */
    record Settled(long room, long version, long leftNs, long silentInNs) implements FenceMessage {
        public static final long UNKNOWN = -1;
    }

    /** Clears the writer, and writes this message with its topic. */
    default Writer write(Writer out) {
        return append(out.clear().choice(Topic.FENCE));
    }

    /** Writes it without its topic. A datagram between the registry and a broker may hold many. */
    default Writer append(Writer out) {
        return switch (this) {
            case LeaseRequest(long nonce) -> out.u8(1).u64(nonce);
            case LeaseGrant(long nonce, long version) -> out.u8(2).u64(nonce).varint(version);
            case Recollection(long nonce, long version) -> out.u8(11).u64(nonce).varint(version);
            case ListInUse(long version) -> out.u8(13).varint(version);
            case Distance(String region, long roundTripNs) ->
                out.u8(12).text(region).varint(roundTripNs);
            case Progress progress -> progress.writeFields(out.u8(3));
            case Sight(Progress progress, long id, int part, int parts, List<Sight.Heard> brokers) ->
                progress.writeFields(out.u8(8))
                        .u64(id)
                        .u8(part)
                        .u8(parts)
                        .list(brokers, (to, each) -> to.text(each.broker()).bool(each.answers()));
            case Vote(String second, long nonce, long version) ->
                out.u8(9).text(second).u64(nonce).varint(version);
            case Countdown(long room, long version, long leftNs) ->
                out.u8(10).varint(room).varint(version).varint(leftNs);
            case Query(long room, long version) -> out.u8(4).varint(room).varint(version);
            case Ack(long room, long version, long quietNs, long missedUpTo) ->
                out.u8(5).varint(room).varint(version).u64(quietNs).varint(missedUpTo);
            case Close(long room, long version, long asker, long untilNs) ->
                out.u8(6).varint(room).varint(version).u64(asker).u64(untilNs);
            case Promise(
                    long version,
                    long asker,
                    long clockNs,
                    long leftNs,
                    boolean talkingOn,
                    boolean mayHoldOver,
                    long holdoverInNs) ->
                out.u8(7)
                        .varint(version)
                        .u64(asker)
                        .u64(clockNs)
                        .varint(leftNs)
                        .bool(talkingOn)
                        .bool(mayHoldOver)
                        .varint(holdoverInNs);
            case Settle(long room, long version, long scheduledBy, Lane lane) ->
                out.u8(22).varint(room).varint(version).varint(scheduledBy).choice(lane);
            case Settled(long room, long version, long leftNs, long silentInNs) ->
                out.u8(23).varint(room).varint(version).varint(leftNs).u64(silentInNs);
        };
    }

    static void readAll(Reader in, Consumer<FenceMessage> hearer) {
        while (in.remaining() > 0) {
            hearer.accept(read(in));
        }
    }

    static FenceMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new LeaseRequest(in.u64());
            case 2 -> new LeaseGrant(in.u64(), in.varint());
            case 3 -> Progress.readFields(in);
            case 4 -> new Query(in.varint(), in.varint());
            case 5 -> new Ack(in.varint(), in.varint(), in.u64(), in.varint());
            case 6 -> new Close(in.varint(), in.varint(), in.u64(), in.u64());
            case 7 -> new Promise(in.varint(), in.u64(), in.u64(), in.varint(), in.bool(), in.bool(), in.varint());
            case 8 ->
                new Sight(
                        Progress.readFields(in),
                        in.u64(),
                        in.u8(),
                        in.u8(),
                        in.list(each -> new Sight.Heard(each.text(), each.bool())));
            case 9 -> new Vote(in.text(), in.u64(), in.varint());
            case 10 -> new Countdown(in.varint(), in.varint(), in.varint());
            case 11 -> new Recollection(in.u64(), in.varint());
            case 12 -> new Distance(in.text(), in.varint());
            case 13 -> new ListInUse(in.varint());
            case 22 -> new Settle(in.varint(), in.varint(), in.varint(), in.choice(Lane.values()));
            case 23 -> new Settled(in.varint(), in.varint(), in.varint(), in.u64());
            default -> throw new MalformedException("unknown fence message");
        };
    }
}
