package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The players of one room that have the same owner and the same standby, as one of those two servers sees them. They
 * share a timeline and a numbering, so what the servers tell each other does not grow with the audience.
 */
final class Cohort {
    final long id;
    final long room;
    final Numbering numbering;
    final Set<Track> tracks = new LinkedHashSet<>();

    private final Env env;
    private final Writer packet = new Writer();
    private final Counter delivered;
    private final Counter tooOld;
    private final Counter noPath;
    private Timeline timeline = Timeline.EMPTY;

    /** How far a server has got. */
    record Mark(long index, Timeline timeline) {
        static Mark read(Reader in, long nowNs) {
            return new Mark(in.varint(), Timeline.read(in, nowNs));
        }
    }

    Cohort(Env env, long id, long room, Numbering numbering) {
        this.env = env;
        this.id = id;
        this.room = room;
        this.numbering = numbering;
        delivered = env.counters().get("whep_deliveries_total");
        tooOld = env.counters().dropped("whep_too_old");
        noPath = env.counters().dropped("whep_no_path");
    }

    /** A stock player cannot tell a frame's age, so it is checked again before each send. */
    void send(Frame frame) {
        if (!timeline.isBefore(frame) || frame.isTooOld(env.nowNs())) {
            return;
        }
        timeline = timeline.then(frame);
        long index = numbering.take(timeline.step());
        for (Track track : tracks) {
            if (frame.isTooOld(env.nowNs())) {
                tooOld.increment();
            } else {
                (track.send(packet, index, timeline, frame.payload()) ? delivered : noPath).increment();
            }
        }
    }

    /** Carries on from where the other server got to, if that is further. */
    void follow(Mark other) {
        numbering.overtake(other.index());
        follow(other.timeline());
    }

    void follow(Timeline other) {
        timeline = timeline.later(other);
    }

    Writer writeMark(Writer out, long index) {
        timeline.write(out.varint(index), env.nowNs());
        return out;
    }
}
