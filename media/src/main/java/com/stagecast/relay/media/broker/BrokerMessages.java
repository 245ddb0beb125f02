package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.message.SenderLog;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A broker's messages. It keeps them whether or not anybody subscribes, and forwards them under its lease, as it does frames. It repeats each
 * sender's {@link Manifest}, and a speaker's passes the frames' gate each time, so every barrier waits for it.
 */
final class BrokerMessages {
    /** A speaker's manifest then reaches listeners no older than bundled audio does. */
    private static final long VOUCH_EVERY_NS = 50 * Timing.MS;

    /** Shows a lost last message soon. */
    private static final long WHILE_LIVE_EVERY_NS = 200 * Timing.MS;

    private static final long AT_REST_EVERY_NS = Timing.SECOND;

    /** A message may wait for all of its life behind one that is lost, and then needs a manifest. */
    private static final long LIVELY_FOR_NS = RoomMessage.LIFE_NS + Timing.SECOND;

    /** A room's move, or a short loss of the slot, leaves its messages in place for this long. */
    private static final long KEEP_ELSEWHERE_NS = 2 * RoomMessage.LIFE_NS;

    private final Env env;
    private final Catalog catalog;
    private final Node self;
    private final Lease lease;
    private final Tenures tenures;
    private final Airtime airtime;
    private final Witness witness;
    private final Publisher bridges;
    private final Long2ObjectMap<Kept> byRoom = new Long2ObjectOpenHashMap<>();
    private final Queue<Visit> visits = new PriorityQueue<>(Comparator.comparingLong(Visit::atNs));
    private final FrameBuffer probe = new FrameBuffer();
    private final Counter admitted;

    private static final class Kept {
        final RoomLog log = new RoomLog();
        long dueNs = Long.MAX_VALUE;
        long restingDueNs;
        long oursNs;
    }

    /** It is void unless its room is still due then. */
    private record Visit(long atNs, long room) {}

    BrokerMessages(
            Env env,
            Catalog catalog,
            Node self,
            Lease lease,
            Tenures tenures,
            Airtime airtime,
            Witness witness,
            Publisher bridges) {
        this.env = env;
        this.catalog = catalog;
        this.self = self;
        this.lease = lease;
        this.tenures = tenures;
        this.airtime = airtime;
        this.witness = witness;
        this.bridges = bridges;
        admitted = env.counters().get("messages_admitted_total");
        bridges.messages().serve(room -> byRoom.containsKey(room) && mayForward(room) ? byRoom.get(room).log : null);
    }

    /**
     * Takes a message, in any order and however often. One that is no longer live counts only as a retained value.
     *
     * @return false if there is no such room, or its speaker could not be heard now
     */
    boolean offer(long id, RoomMessage message) {
        if (!message.isInRange()) {
            throw new MalformedException("a message's number, topic or data is out of range");
        }
        long now = env.nowNs();
        Room room = catalog.room(id);
        MessageSender sender = message.sender();
        long floorGrant = room == null || sender.isBackend() ? 0 : admit(room, sender);
        if (room == null || (!sender.isBackend() && floorGrant == 0)) {
            env.counters().dropped("fenced_message").increment();
            return false;
        }
        Kept kept = keep(id);
        SenderLog log = open(kept, sender);
        if (log != null && log.add(message, now)) {
            admitted.increment();
            if (floorGrant != 0) {
                log.vouch(floorGrant, probe.expiresNs(), probe.leewayNs());
            }
            if (message.retain() && !sender.isBackend()) {
                kept.log.keepLatest(sender, message.topic());
            }
            if (mayForward(id)) {
                bridges.messages().publish(id, message);
                bridges.messages().publishManifest(id, log);
            }
            visitBy(id, kept, now + VOUCH_EVERY_NS);
        }
        return true;
    }

    /** Whether it keeps that message. */
    boolean has(long room, MessageSender sender, long number) {
        Kept kept = byRoom.get(room);
        SenderLog log = kept == null ? null : kept.log.find(sender);
        return log != null && log.get(number) != null;
    }

    /** Whether its sender would stay within the limits on retained values. */
    boolean mayRetain(long room, RoomMessage message) {
        Kept kept = byRoom.get(room);
        SenderLog log = kept == null ? null : kept.log.find(message.sender());
        if (log == null || !message.retain() || message.clears()) {
            return true;
        }
        List<RoomMessage> others = log.messages().stream()
                .filter(each -> log.retains(each) && !each.topic().equals(message.topic()))
                .toList();
        return others.size() < RoomMessage.MAX_RETAINED
                && others.stream().mapToInt(RoomMessage::bytes).sum() + message.bytes()
                        <= RoomMessage.MAX_RETAINED_BYTES;
    }

    /**
     * Takes the sender's own word on its last number and on all that it retains. That ends a value whose clearing this broker has missed. Call it before a refill, so
     * that no listener takes a part of the values for all.
     */
    void settle(long room, MessageSender sender, long last, List<Long> retained) {
        SenderLog log = catalog.room(room) == null ? null : open(keep(room), sender);
        if (log != null) {
            List<Long> rising = retained.stream().distinct().sorted().toList();
            log.onManifest(new Manifest(sender, last + 1, last, last, rising, 0, Manifest.UNVOUCHED), 0, env.nowNs());
            visitBy(room, keep(room), env.nowNs() + VOUCH_EVERY_NS);
        }
    }

    long onTick() {
        long now = env.nowNs();
        while (!visits.isEmpty() && now >= visits.element().atNs()) {
            Visit visit = visits.remove();
            Kept kept = byRoom.get(visit.room());
            if (kept != null && kept.dueNs == visit.atNs()) {
                kept.dueNs = Long.MAX_VALUE;
                visit(visit.room(), kept, now);
            }
        }
        return visits.isEmpty() ? Long.MAX_VALUE : visits.element().atNs();
    }

    private Kept keep(long room) {
        Kept kept = byRoom.computeIfAbsent(room, _ -> new Kept());
        kept.oursNs = env.nowNs();
        visitBy(room, kept, env.nowNs() + AT_REST_EVERY_NS);
        return kept;
    }

    private @Nullable SenderLog open(Kept kept, MessageSender sender) {
        SenderLog log = kept.log.open(sender, env.nowNs());
        if (log != null) {
            log.asOrigin(env.nowNs());
        }
        return log;
    }

    private void visitBy(long room, Kept kept, long atNs) {
        if (atNs < kept.dueNs) {
            kept.dueNs = atNs;
            visits.add(new Visit(atNs, room));
        }
    }

    private void visit(long id, Kept kept, long now) {
        Room room = catalog.room(id);
        kept.oursNs = room != null && carries(room) ? now : kept.oursNs;
        if (room == null || kept.log.isEmpty() || now - kept.oursNs >= KEEP_ELSEWHERE_NS) {
            byRoom.remove(id);
            return;
        }
        boolean isRestOver = now >= kept.restingDueNs;
        kept.restingDueNs = isRestOver ? now + AT_REST_EVERY_NS : kept.restingDueNs;
        long dueNs = kept.restingDueNs;
        for (SenderLog log : kept.log.senders()) {
            boolean isBackend = log.sender().isBackend();
            boolean isGranted = isBackend || isGranted(room, log.sender());
            boolean isLively = now - log.grownNs() < LIVELY_FOR_NS
                    || (!isBackend && !log.messages().isEmpty());
            if (!isGranted) {
                continue; // the log forgets it
            }
            log.asOrigin(now);
            dueNs = isLively ? Math.min(dueNs, now + (isBackend ? WHILE_LIVE_EVERY_NS : VOUCH_EVERY_NS)) : dueNs;
            if ((isLively || isRestOver) && bridges.subscribers(id).length > 0 && mayForward(id)) {
                long floorGrant = isLively && !isBackend ? admit(room, log.sender()) : 0;
                if (floorGrant != 0) {
                    log.vouch(floorGrant, probe.expiresNs(), probe.leewayNs());
                }
                bridges.messages().publishManifest(id, log);
            }
        }
        kept.log.expire(now);
        visitBy(id, kept, dueNs);
    }

    /** A catalog that is not under a lease may lack a removal. */
    private boolean mayForward(long id) {
        Room room = catalog.room(id);
        return room != null && carries(room) && lease.isHeld(env.nowNs());
    }

    private boolean carries(Room room) {
        return Stream.of(catalog.slot(room, self.lane()), catalog.slotLeftBy(room, self.lane()))
                .anyMatch(slot -> slot != null && slot.isHeldBy(self.name()));
    }

    private boolean isGranted(Room room, MessageSender sender) {
        return airtime.standing(room, sender.participant()).grant() == sender.grant();
    }

    /**
     * Admits an empty frame of the speaker that is captured now, and leaves it in {@link #probe}.
     *
     * @return the floor's grant under which it was admitted, or 0
     */
    private long admit(Room room, MessageSender sender) {
        long now = env.nowNs();
        Stage.Voice voice = room.stage().voice(sender.participant());
        long stageGrant = voice != null && voice.grant() == sender.grant() ? airtime.floorGrantFor(room, voice) : 0;
        long floorGrant = stageGrant != 0 ? stageGrant : sender.grant();
        probe.set(new Frame(floorGrant, 0, false, 0, 1, now, self.lane(), 0, new byte[0]));
        Leeway.give(probe, Leeway.wantedNs(bridges.subscribers(room.id())), lease.askedNs());
        Tenures.Tenure tenure = tenures.admit(room, probe, now);
        String speaker = stageGrant != 0 ? Names.STAGE : sender.participant();
        if (tenure == null || !lease.isHeld(now) || !airtime.admitUnspoken(room, tenure.epoch, speaker, probe)) {
            return 0;
        }
        witness.onAdmitted(room.id(), probe.silentAtNs());
        tenure.onAdmitted(probe.silentAtNs());
        return floorGrant;
    }
}
