package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The players of one room that have the same owner and the same standby, as one of those two servers sees them. They
 * share a timeline and a numbering, so what the servers tell each other does not grow with the audience.
 */
final class Cohort {
    /** How long a packet may yet wait for a sender thread. */
    private static final long ON_ITS_WAY_OUT_NS = 25 * Timing.MS;

    final long id;
    final long room;
    final Numbering numbering;
    final Set<Track> tracks = new LinkedHashSet<>();

    private final Env env;
    private final SendQueue queue;
    private final Runnable onSent;
    private final Queue<Frame> waiting = new ArrayDeque<>();
    private final List<Packet> packets = new ArrayList<>();
    private final Writer scratch = new Writer();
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

    private record Packet(Frame frame, long index, Timeline place) {}

    Cohort(Env env, SendQueue queue, long id, long room, Numbering numbering, Runnable onSent) {
        this.queue = queue;
        this.onSent = onSent;
        this.env = env;
        this.id = id;
        this.room = room;
        this.numbering = numbering;
        delivered = env.counters().get("whep_deliveries_total");
        tooOld = env.counters().dropped("whep_too_old");
        noPath = env.counters().dropped("whep_no_path");
    }

    /** Queues a frame. Only those that are still in time are kept, which bounds the queue. */
    void offer(Frame frame) {
        while (!waiting.isEmpty() && waiting.element().isTooOld(env.nowNs())) {
            waiting.remove();
            tooOld.add(tracks.size());
        }
        waiting.add(frame);
        queue.add(this);
    }

    void forgetWaiting() {
        waiting.clear();
    }

    /** Returns how many packets it tried to send. */
    int sendWaiting() {
        numberWaiting();
        for (Track track : tracks) {
            for (int i = 0; i < packets.size(); i++) {
                send(track, packets.get(i));
            }
        }
        int count = packets.size() * tracks.size();
        packets.clear();
        onSent.run();
        return count;
    }

    /** Frames are numbered only as they go out, so that a mark never covers one that this server might not send. */
    private void numberWaiting() {
        for (Frame frame = waiting.poll(); frame != null; frame = waiting.poll()) {
            if (timeline.isBefore(frame) && !frame.hasExpired(env.nowNs() + ON_ITS_WAY_OUT_NS)) {
                timeline = timeline.then(frame);
                packets.add(new Packet(frame, numbering.take(timeline.step()), timeline));
            }
        }
    }

    /** A stock player cannot tell a frame's age, so it is checked again before each send. */
    private void send(Track track, Packet packet) {
        if (packet.frame().hasExpired(env.nowNs() + ON_ITS_WAY_OUT_NS)) {
            tooOld.increment();
        } else {
            boolean sent = track.send(
                    scratch, packet.index(), packet.place(), packet.frame().payload());
            (sent ? delivered : noPath).increment();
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
