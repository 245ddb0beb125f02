package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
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
    /** One turn of the {@link SendQueue}: about a millisecond. */
    static final int MOST_PLAYERS = 128;

    final long id;
    final long room;
    final Terms terms;
    final Numbering numbering;
    final Set<Track> tracks = new LinkedHashSet<>();

    private final Env env;
    private final SendQueue queue;
    private final Packer packer;
    private final Queue<List<Frame>> waiting = new ArrayDeque<>();
    private final List<Packet> packets = new ArrayList<>();
    private final Writer scratch = new Writer();
    private final Counter delivered;
    private final Counter datagrams;
    private final Counter tooOld;
    private final Counter noPath;
    private Runnable onSent = () -> {};
    private Timeline timeline = Timeline.EMPTY;
    private int framesPerPacket = 1;

    /** How far a server has got, and how it packs. */
    record Mark(long index, int framesPerPacket, Timeline timeline) {
        static Mark read(Reader in, long nowNs) {
            return new Mark(in.varint(), Math.max(1, in.u8()), Timeline.read(in, nowNs));
        }
    }

    /**
     * What both servers know of a cohort from its start.
     *
     * @param id also gives the phase of its packets
     * @param longestUs that its players take in one packet
     */
    record Terms(long id, long room, long longestUs) {
        static Terms read(Reader in) {
            return new Terms(in.u64(), in.varint(), Math.min(in.varint(), Frame.MAX_DURATION_US));
        }

        Writer write(Writer out) {
            return out.u64(id).varint(room).varint(longestUs);
        }
    }

    Cohort(Env env, SendQueue queue, Terms terms, Numbering numbering) {
        this.queue = queue;
        this.terms = terms;
        this.env = env;
        id = terms.id();
        room = terms.room();
        packer = new Packer(Math.floorMod(id, Packer.PHASES), terms.longestUs(), this::onRun);
        this.numbering = numbering;
        delivered = env.counters().get("whep_deliveries_total");
        datagrams = env.counters().get("whep_packets_total");
        tooOld = env.counters().dropped("whep_too_old");
        noPath = env.counters().dropped("whep_no_path");
    }

    void whenSent(Runnable task) {
        onSent = task;
    }

    void offer(Frame frame, int newFramesPerPacket) {
        if (!timeline.isBefore(frame)) {
            return;
        }
        framesPerPacket = newFramesPerPacket;
        long wasDueNs = packer.dueNs();
        packer.add(frame, framesPerPacket, env.nowNs());
        if (packer.dueNs() != wasDueNs && packer.dueNs() != Long.MAX_VALUE) {
            queue.timers.after(packer.dueNs() - env.nowNs(), this::flushIfDue);
        }
    }

    void forgetWaiting() {
        packer.forget();
        waiting.clear();
    }

    /** Returns how many packets it tried to send. */
    int sendWaiting(Track.Spare spare) {
        numberWaiting();
        for (Track track : tracks) {
            for (int i = 0; i < packets.size(); i++) {
                send(track, packets.get(i), spare);
            }
        }
        int count = packets.size() * tracks.size();
        packets.clear();
        onSent.run();
        return count;
    }

    private void flushIfDue() {
        if (env.nowNs() >= packer.dueNs()) {
            packer.flush();
        }
    }

    /** Only runs that are still in time are kept, which bounds the queue. */
    private void onRun(List<Frame> run) {
        while (!waiting.isEmpty() && waiting.element().getLast().isTooOld(env.nowNs())) {
            tooOld.add((long) waiting.remove().size() * tracks.size());
        }
        waiting.add(run);
        queue.add(this);
    }

    /** Frames are numbered only as they go out, so that a mark never covers one that this server might not send. */
    private void numberWaiting() {
        long sentByNs = env.nowNs() + Packet.ON_ITS_WAY_OUT_NS;
        for (List<Frame> run = waiting.poll(); run != null; run = waiting.poll()) {
            int from = 0;
            while (from < run.size()
                    && (!timeline.isBefore(run.get(from)) || run.get(from).hasExpired(sentByNs))) {
                from++;
            }
            if (from < run.size()) {
                packets.add(number(run.subList(from, run.size())));
            }
        }
    }

    private Packet number(List<Frame> run) {
        Timeline place = timeline.then(run.getFirst());
        long expiresNs = Long.MAX_VALUE;
        for (Frame frame : run) {
            timeline = timeline.then(frame);
            expiresNs = Math.min(expiresNs, frame.expiresNs());
        }
        return new Packet(numbering.take(place.step()), place, Packer.payloadOf(run), run.size(), expiresNs);
    }

    private void send(Track track, Packet packet, Track.Spare spare) {
        long nowNs = env.nowNs();
        if (!packet.isInTime(nowNs)) {
            tooOld.add(packet.frames());
        } else if (track.send(scratch, packet, spare, nowNs) == 0) {
            noPath.add(packet.frames());
        } else {
            delivered.add(packet.frames());
            datagrams.increment();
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
        timeline.write(out.varint(index).u8(framesPerPacket), env.nowNs());
        return out;
    }
}
