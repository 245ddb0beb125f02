package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first byte of each message between a speaker and a broker, and the messages that have fields. */
public enum SpeakMessage implements Tagged {
    /** Speaker to broker: a {@link Ping}. */
    PING(0),
    /** Broker to speaker: a {@link Status}, in answer to a ping or when the floor changes. */
    STATUS(1),
    /**
     * Speaker to broker, for each status: its {@code askedNs}, and the speaker's monotonic clock in microseconds. It may
     * go on with the least that a server's wall clock read then, in milliseconds, and its round trip to that server in
     * microseconds.
     */
    CLOCK(2),
    /** Speaker to broker: frames, oldest first, up to the end of the message. */
    FRAMES(3),
    /** Broker to speaker: a first and a last sequence that did not arrive. */
    MISSING(4),
    /** Speaker to broker. It may go on with a {@link Sent}. */
    GOODBYE(5),
    /** Broker to speaker: a reason. The session is over. */
    REFUSED(6),
    /**
     * Broker to speaker: asks for a token that did not fit in the hello. Speaker to broker: the number of a piece of it,
     * and that piece.
     */
    TOKEN(7),
    /** Broker to a source that {@linkplain Ping hears}, for each {@link #CLOCK} while it is part of a stage: a {@link Cast}. */
    CAST(8),
    /**
     * A voice's id, and a frame. From a broker to a mixer it is what that voice said. From a mixer to a broker, and on to
     * the voice, it is the mix of the others.
     */
    VOICE(9),
    /** Broker to a source that sends {@link Offer}s, behind a status: it is a voice whose audio comes too late for a mix. */
    LATE(10),
    /** A voice to a broker: its mark in the mix of the others, if that is stuck. */
    STUCK(11),
    /** A live mixer to a broker, as its goodbye, and on to the other mixers: a {@link LeftOff}. */
    LEFT_OFF(12),
    /** Speaker to broker: a {@link Send}. */
    SEND(13),
    /** Broker to speaker: a {@link Receipt}. */
    RECEIPT(14);

    /** A hello has room for this much of a token. A longer one follows in pieces of this size. */
    public static final int TOKEN_PIECE_BYTES = 1080;

    public static final int MAX_TOKEN_BYTES = 4096;

    private final int tag;

    SpeakMessage(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    public Writer start(Writer out) {
        return out.clear().choice(this);
    }

    /**
     * The body of a speaker's hello.
     *
     * @param pass from the last status, or empty; for a few minutes it stands in for the token
     * @param source names this run of the application; connections that share it send the same frames
     * @param yields whether it waits while another source of the same speaker is alive, rather than replace that one
     * @param base as in {@link Ping}
     * @param defers as in {@link Ping}
     * @param tokenBytes the length of a token that follows in pieces, in place of {@code token}; otherwise 0
     * @param origin absent from the hello of a speaker that reaches the brokers itself
     */
    public record Hello(
            String token,
            byte[] pass,
            long source,
            boolean yields,
            long base,
            boolean defers,
            int tokenBytes,
            Origin origin) {
        public Hello(String token, byte[] pass, long source, boolean yields, long base) {
            this(token, pass, source, yields, base, false, 0, Origin.DIRECT);
        }

        public Hello withToken(String whole) {
            return new Hello(whole, pass, source, yields, base, defers, 0, origin);
        }

        public byte[] toBytes() {
            return new Writer()
                    .text(token)
                    .bytes(pass)
                    .u64(source)
                    .bool(yields)
                    .varint(base)
                    .bool(defers)
                    .varint(tokenBytes)
                    .raw(origin.toBytes())
                    .toBytes();
        }

        public static Hello read(Reader in) {
            return new Hello(
                    in.text(),
                    in.bytes(),
                    in.u64(),
                    in.bool(),
                    in.varint(),
                    in.remaining() > 0 && in.bool(),
                    in.remaining() > 0 ? in.count() : 0,
                    Origin.read(in));
        }
    }

    /**
     * Keeps the session.
     *
     * @param base the highest that any broker has given this source, or 0
     * @param supply never {@link Supply#IDLE} for a source that does not yield
     * @param rests whether the next may be {@link #REST_NS} away, as a status has allowed
     * @param defers whether this is a yielding source that must not go live yet, for the other broker may hear a live one
     * @param hears whether it wants the other voices of a stage that it is on
     * @param alone whether the other broker has not lately said that this source is the live one
     * @param offer null from a client of 0.4.0 or earlier, which is never {@code alone} either
     * @param knowsMessages whether it wants to be told that the broker takes messages. Released clients misread that flag
     */
    public record Ping(
            long base,
            Supply supply,
            boolean rests,
            boolean defers,
            boolean hears,
            boolean alone,
            @Nullable Offer offer,
            @Nullable Sent sent,
            boolean knowsMessages) {
        public static final long REST_NS = Timing.SECOND;

        /** As long as the longest status, so that the answer does not amplify. */
        public static final int BYTES = 120;

        public Ping(long base, Supply supply, boolean rests, boolean defers) {
            this(base, supply, rests, defers, false, false, null, null, false);
        }

        public Writer write(Writer out) {
            PING.start(out)
                    .varint(base)
                    .bool(supply == Supply.IDLE)
                    .bool(rests)
                    .bool(defers)
                    .bool(supply == Supply.LATE)
                    .bool(hears)
                    .bool(alone)
                    .varint(offer == null ? 0 : offer.captureUs())
                    .u8(offer == null ? 0 : offer.voices());
            return (sent == null ? out.bool(false) : sent.write(out))
                    .bool(knowsMessages)
                    .padTo(BYTES);
        }

        public static Ping read(Reader in) {
            long base = in.varint();
            boolean idle = in.bool();
            boolean rests = in.bool();
            boolean defers = in.bool();
            Supply audio = in.bool() ? Supply.LATE : Supply.IN_TIME;
            boolean hears = in.bool();
            boolean alone = in.bool();
            Offer offer = new Offer(in.varint(), in.u8());
            Sent sent = Sent.read(in);
            boolean knowsMessages = in.bool();
            in.skip(BYTES - in.position());
            return new Ping(
                    base,
                    idle ? Supply.IDLE : audio,
                    rests,
                    defers,
                    hears,
                    alone,
                    offer.captureUs() > 0 ? offer : null,
                    sent,
                    knowsMessages);
        }
    }

    /**
     * A message for the room. Its times are on the speaker's monotonic clock.
     *
     * @param number from 1 under each grant
     * @param sentNs no earlier than its capture time. Repeats keep it
     */
    public record Send(long grant, long number, long sentNs, OutgoingMessage message, Retention retention) {
        private static final int RETAIN = 1;
        private static final int TIMED = 2;

        public Writer write(Writer out) {
            Long captureNs = message.captureNs();
            SEND.start(out)
                    .varint(grant)
                    .varint(number)
                    .varint(sentNs / 1000)
                    .u8((message.retain() ? RETAIN : 0) | (captureNs == null ? 0 : TIMED));
            if (captureNs != null) {
                out.varint((sentNs - captureNs) / 1000);
            }
            return retention.write(out.text(message.topic()).bytes(message.data()));
        }

        public static Send read(Reader in) {
            long grant = in.varint();
            long number = in.varint();
            long sentUs = in.varint();
            int flags = in.u8();
            long agoUs = (flags & TIMED) == 0 ? 0 : in.varint();
            if (grant == 0
                    || number == 0
                    || number > Frame.MAX_SEQUENCE
                    || Math.max(sentUs, agoUs) > Long.MAX_VALUE / 1000) {
                throw new MalformedException("a message's grant, number or time is out of range");
            }
            Long captureNs = (flags & TIMED) == 0 ? null : Long.valueOf((sentUs - agoUs) * 1000);
            return new Send(
                    grant,
                    number,
                    sentUs * 1000,
                    new OutgoingMessage(in.text(), in.bytes(), captureNs, (flags & RETAIN) != 0),
                    Retention.read(in));
        }
    }

    /**
     * What a speaker retains, for a broker that is new or has missed a message.
     *
     * @param settled the last of its messages whose life has ended, or 0 if it does not say
     * @param numbers those up to that one which it still retains
     */
    public record Retention(long settled, List<Long> numbers) {
        public static final Retention UNSAID = new Retention(0, Collections.emptyList());

        Writer write(Writer out) {
            return out.varint(settled).list(numbers, (to, number) -> to.varint(settled - number));
        }

        static Retention read(Reader in) {
            long settled = in.varint();
            List<Long> numbers = in.list(each -> settled - each.varint());
            if (settled > Frame.MAX_SEQUENCE
                    || numbers.size() > RoomMessage.MAX_RETAINED
                    || numbers.stream().anyMatch(number -> number < 1)) {
                throw new MalformedException("a speaker's retained numbers are out of range");
            }
            return new Retention(settled, numbers);
        }
    }

    /**
     * The answer to a {@link Send}, from a broker that can tell.
     *
     * @param result {@code ACCEPTED} and {@code NO_FLOOR} are final. After {@code TOO_FAST} the speaker tries again
     */
    public record Receipt(long grant, long number, SendResult result) {
        public Writer write(Writer out) {
            return RECEIPT.start(out).varint(grant).varint(number).choice(result);
        }

        public static Receipt read(Reader in) {
            return new Receipt(in.varint(), in.varint(), in.choice(SendResult.values()));
        }
    }

    /**
     * What a hand-off that is under way means for a speaker.
     *
     * @param version the broker's catalog version, which is ahead of its status's until the floor has changed
     * @param heldSince 0, or an earlier grant since which only cues that were called off have given the speaker new ones. Only a voice
     *     server's sources are told, and also outside a hand-off
     */
    public record Forecast(long version, Cue cue, long inMs, long heldSince) {
        public Forecast(long version, Cue cue, long inMs) {
            this(version, cue, inMs, 0);
        }

        Writer write(Writer out) {
            out.varint(version).choice(cue).varint(inMs);
            return heldSince == 0 ? out : out.varint(heldSince);
        }

        static Forecast read(Reader in) {
            return new Forecast(
                    in.varint(), in.choice(Cue.values()), in.varint(), in.remaining() > 0 ? in.varint() : 0);
        }
    }

    /**
     * What a broker knows.
     *
     * @param version the broker's catalog version: of two statuses, the higher one's floor and brokers are right
     * @param grant the grant to speak under, or 0
     * @param base where this source's sequences start, above those of every earlier source; 0 while it must wait
     * @param highest the highest sequence that the broker has admitted from this speaker
     * @param mayRest whether the broker has so many speakers that this one should ping seldom while it is quiet
     * @param room the id of the room that it is about: of two rooms of one name, the lower has ended
     * @param keptOut whether this source must wait for another, which this broker hears and can pass on
     * @param highestMediaUs where the frame with the {@code highest} sequence starts, by which a twin knows it
     * @param leased whether the broker may forward. One that may not can have been replaced, and not know it
     * @param otherA lane A's broker in the other IP family, so that a speaker does not take that address for another broker
     * @param mayPair whether the broker has so many speakers that this one should leave out every second datagram of audio, and ping seldom
     * @param onStage whether it is a voice, which should send nothing while it is silent. Only a source that states levels is told
     * @param takesMessages whether the cluster's level allows a {@link Send}. Only a source that knows messages is told
     */
    public record Status(
            long askedNs,
            long version,
            long grant,
            long base,
            long highest,
            @Nullable Address brokerA,
            @Nullable Address brokerB,
            byte[] pass,
            boolean mayRest,
            long room,
            boolean keptOut,
            long highestMediaUs,
            boolean leased,
            @Nullable Address otherA,
            @Nullable Address otherB,
            boolean mayPair,
            boolean onStage,
            boolean takesMessages,
            @Nullable Forecast forecast) {
        private static final int MAY_PAIR = 1;
        private static final int ON_STAGE = 2;
        private static final int TAKES_MESSAGES = 4;

        public Writer write(Writer out) {
            STATUS.start(out)
                    .u64(askedNs)
                    .varint(version)
                    .varint(grant)
                    .varint(base)
                    .varint(highest);
            optional(optional(out, brokerA), brokerB)
                    .bytes(pass)
                    .bool(mayRest)
                    .varint(room)
                    .bool(keptOut)
                    .varint(highestMediaUs)
                    .bool(leased);
            optional(optional(out, otherA), otherB);
            int flags = (mayPair ? MAY_PAIR : 0) | (onStage ? ON_STAGE : 0) | (takesMessages ? TAKES_MESSAGES : 0);
            if (forecast != null) {
                return forecast.write(out.u8(flags));
            }
            return flags != 0 ? out.u8(flags) : out;
        }

        public static Status read(Reader in) {
            return new Status(
                    in.u64(),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    optional(in),
                    optional(in),
                    in.bytes(),
                    in.bool(),
                    in.varint(),
                    in.bool(),
                    in.varint(),
                    in.bool(),
                    optional(in),
                    optional(in),
                    in.remaining() > 0 && (in.peek() & MAY_PAIR) != 0,
                    in.remaining() > 0 && (in.peek() & ON_STAGE) != 0,
                    in.remaining() > 0 && (in.u8() & TAKES_MESSAGES) != 0,
                    in.remaining() > 0 ? Forecast.read(in) : null);
        }

        private static Writer optional(Writer out, @Nullable Address address) {
            return address == null ? out.bool(false) : out.bool(true).address(address);
        }

        private static @Nullable Address optional(Reader in) {
            return in.bool() ? in.address() : null;
        }
    }
}
