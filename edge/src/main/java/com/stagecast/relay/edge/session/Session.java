package com.stagecast.relay.edge.session;

import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** One client's stay on an edge, as a listener or a speaker. Use it on the voice server's thread. */
public interface Session {
    Status status();

    /** Whether the client should connect again. */
    enum Move {
        NO,
        /** This server drains or reaches no broker. The client picks a moment, so that not all come at once. */
        SOON,
        /** It needs a standby, and its turn has come. */
        NOW
    }

    /** Has a new receipt signed. A server that is too busy does not call back, nor does one that has lost the client. */
    void renew(Renewed done);

    /** Takes a receipt, and for a speaker the pass that goes with it. */
    interface Renewed {
        void accept(byte[] receipt, byte[] pass);
    }

    /** Confines a speaker to the grant of this number. */
    default void bindTo(long grant) {}

    /** Sends a speaker's message to its room, under its client's own number. */
    default void sendMessage(long grant, long number, OutgoingMessage message, Consumer<SendResult> onResult) {
        onResult.accept(SendResult.NO_FLOOR);
    }

    /** Takes a listener's reactions and its hand. Null unless it has a seat. */
    default Signals.@Nullable Answer signal(Signals signals) {
        return null;
    }

    /** Null unless it is a WebRTC listener's. */
    default @Nullable Rtp rtp() {
        return null;
    }

    /**
     * The RTP stream that a listener's messages go with.
     *
     * @param timestampAt gives the timestamp of sound that is captured at that time
     * @param owner the server whose absence makes this one send the stream, or empty if it is this one
     */
    record Rtp(Takes takes, LongToIntFunction timestampAt, String owner) {}

    /** The other servers that may ever take it over. */
    default List<String> standbys() {
        return List.of();
    }

    /** Ends it at the client's wish. */
    void close();

    /** Ends the WebRTC session that this one only follows. */
    default void leave() {}

    /** As {@link #close}, and then says whether it is sure not to come back with the node's next run. */
    default void closeForGood(Consumer<Boolean> done) {
        close();
        done.accept(true);
    }

    /**
     * What a client is told about its session.
     *
     * @param ageNs how old the room's last frame was when it left this server
     * @param hasStandby whether another server would carry on if this one died
     * @param onAir whether the brokers take this session's audio
     * @param yielding whether its participant has the floor, and is heard from another source
     * @param late whether its audio comes so late that listeners may not hear it
     * @param ready whether its audio arrives in time and this server reaches a broker, so that it could go on air
     * @param boundTo the only grant under which it may be heard, or 0 if that is any, or is not yet known
     * @param packets how many RTP packets this server has sent a WebRTC listener
     * @param rtpOffset the stream's timestamp, less its time on the speaker's clock
     */
    record Status(
            long room,
            String participant,
            boolean speaks,
            long ageNs,
            boolean hasStandby,
            Move move,
            boolean onAir,
            boolean yielding,
            boolean late,
            boolean ready,
            long boundTo,
            int packets,
            OptionalInt rtpOffset) {
        public boolean mustMove() {
            return move != Move.NO;
        }

        public static Status ofListener(
                long room,
                String participant,
                long ageNs,
                boolean standby,
                Move move,
                int packets,
                OptionalInt rtpOffset) {
            return new Status(
                    room, participant, false, ageNs, standby, move, false, false, false, false, 0, packets, rtpOffset);
        }

        public static Status ofSpeaker(
                long room,
                String participant,
                boolean move,
                boolean onAir,
                boolean yielding,
                boolean late,
                boolean ready,
                long boundTo) {
            return new Status(
                    room,
                    participant,
                    true,
                    0,
                    false,
                    move ? Move.SOON : Move.NO,
                    onAir,
                    yielding,
                    late,
                    ready,
                    boundTo,
                    0,
                    OptionalInt.empty());
        }
    }
}
