package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** What a listener says on its session with a voice server. Any of it may be lost, and is safe to repeat. */
public sealed interface Request {
    /** How long a session lasts after its last {@link Ping}. */
    int LEASE_MS = 7000;

    /** How long a standby plays after a {@link Cover}. */
    int COVER_MS = 1000;

    /** How long a standby heeds a {@link Warn}. By then a {@link Cover} has followed, if one is needed. */
    int WARN_MS = 200;

    /** How long a server heeds a {@link Behind}. */
    int BEHIND_MS = 10_000;

    /** The most frames by which a repeat can follow its original. */
    int LONGEST_LAG = 6;

    /** Beside a ping's repeats: the listener is so far away that its standby is to send it one frame of each hand-off. */
    int FAR = 1 << LONGEST_LAG;

    /** Beside a ping's repeats: the listener can read a {@link CompactBody}. */
    int COMPACT = FAR << 1;

    /** The most that a listener reports in a {@link Ping} for loss without a queue. */
    int MOST_STRAIN_FROM_LOSS_MS = 70;

    /**
     * Renews the lease, asks the time, and states what the listener wants of this server.
     *
     * @param askedNs the listener's clock, which the server echoes, and by which it times the listener's reports
     * @param wantsSeat whether this is to be its server, rather than its standby
     * @param repeats if bit n is set, each frame is to be sent again with the frame n + 1 after it; {@link #FAR} and {@link #COMPACT}
     * @param other the name of its other server: to its server the standby, and to its standby the server. Empty for none
     * @param avoid the name of a server that has just failed it, or empty
     * @param strainMs how much longer than the quickest its last audio took, or as much for the share that was lost;
     *     a client may leave it out
     * @param experience for the operators; a client may leave it out too
     * @param signals only to its server, and only from a listener that reacts or has a hand
     */
    record Ping(
            long askedNs,
            boolean wantsSeat,
            int repeats,
            String other,
            String avoid,
            int strainMs,
            @Nullable Experience experience,
            @Nullable Signals signals)
            implements Request {
        public Ping(long askedNs, boolean wantsSeat, int repeats, String other, String avoid, int strainMs) {
            this(askedNs, wantsSeat, repeats, other, avoid, strainMs, null);
        }

        public Ping(
                long askedNs,
                boolean wantsSeat,
                int repeats,
                String other,
                String avoid,
                int strainMs,
                @Nullable Experience experience) {
            this(askedNs, wantsSeat, repeats, other, avoid, strainMs, experience, null);
        }

        @Override
        public Writer write(Writer out) {
            out.u8(1)
                    .varint(askedNs)
                    .bool(wantsSeat)
                    .u8(repeats)
                    .text(other)
                    .text(avoid)
                    .varint(strainMs);
            if (signals != null) {
                return signals.write((experience == null ? Experience.NONE : experience).write(out));
            }
            return experience == null ? out : experience.write(out);
        }
    }

    /** Asks for the frames after one mark, up to and with another. */
    record Resend(Mark after, Mark upTo) implements Request {
        @Override
        public Writer write(Writer out) {
            return upTo.write(after.write(out.u8(2)));
        }
    }

    /**
     * Asks a standby for the frames after a mark, and to play on for {@link #COVER_MS}. No seat moves.
     *
     * @param arrivesUs the standby's clock when this should arrive, or 0 if the request is never to be taken for stale
     */
    record Cover(Mark after, long arrivesUs) implements Request {
        @Override
        public Writer write(Writer out) {
            return after.write(out.u8(3)).u64(arrivesUs);
        }
    }

    /** Ends a cover early. */
    record Rest() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(4);
        }
    }

    /**
     * Echoes a {@link Reply.Challenge} from the address that it was sent to.
     *
     * @param after unless it is {@link Mark#NONE}, this is also a {@link Cover}, or to the server a {@link Resend}. A
     *     client may leave it out
     */
    record Proof(long nonce, Mark after) implements Request {
        @Override
        public Writer write(Writer out) {
            return after.write(out.u8(5).u64(nonce));
        }
    }

    /** Ends the session. */
    record Leave() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(6);
        }
    }

    /** Asks its server for a {@link Reply.Renewed}. */
    record Renew() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(7);
        }
    }

    /** Shows a standby the sealed part of a renewed ticket. Its session lasts only as long as the newest that it saw. */
    record Show(byte[] ticket) implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(8).bytes(ticket);
        }
    }

    /**
     * Tells a standby that a far listener may soon need cover. Around a hand-off it sends one or two single frames after the mark, and
     * otherwise nothing.
     */
    record Warn(Mark after) implements Request {
        @Override
        public Writer write(Writer out) {
            return after.write(out.u8(9));
        }
    }

    /** Asks its server for a {@link Reply.Speaker}. */
    record WhoSpeaks() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(10);
        }
    }

    /** Tells its server that the device cannot keep up. For {@link #BEHIND_MS}, it is sent every frame in the largest bundles. */
    record Behind() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(11);
        }
    }

    /** Asks for messages. Only a server that has sent a manifest knows this request. */
    record ResendMessages(Wanted wanted) implements Request {
        @Override
        public Writer write(Writer out) {
            return wanted.write(out.u8(12));
        }
    }

    /** Answers a {@link Reply.Survey}. */
    record Report(QualityReport quality) implements Request {
        @Override
        public Writer write(Writer out) {
            return quality.write(out.u8(20));
        }
    }

    Writer write(Writer out);

    static Request read(Reader in) {
        return switch (in.u8()) {
            case 1 ->
                new Ping(
                        in.varint(),
                        in.bool(),
                        in.u8(),
                        in.text(),
                        in.text(),
                        in.remaining() == 0 ? 0 : in.count(),
                        in.remaining() == 0 ? null : Experience.read(in),
                        in.remaining() == 0 ? null : Signals.read(in));
            case 2 -> new Resend(Mark.read(in), Mark.read(in));
            case 3 -> new Cover(Mark.read(in), in.remaining() == 0 ? 0 : in.u64());
            case 4 -> new Rest();
            case 5 -> new Proof(in.u64(), in.remaining() == 0 ? Mark.NONE : Mark.read(in));
            case 6 -> new Leave();
            case 7 -> new Renew();
            case 8 -> new Show(in.bytes());
            case 9 -> new Warn(Mark.read(in));
            case 10 -> new WhoSpeaks();
            case 11 -> new Behind();
            case 12 -> new ResendMessages(Wanted.read(in));
            case 20 -> new Report(QualityReport.read(in));
            default -> throw new MalformedException("unknown request of a listener");
        };
    }
}
