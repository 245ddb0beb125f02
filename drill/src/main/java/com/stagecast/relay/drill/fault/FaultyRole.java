package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Stands between a role and its host, as the role's {@link Env} and the host's {@link Machine}. */
final class FaultyRole implements Env, Machine {
    private static final int MAX_DELAYED = 1 << 18;

    private static final long LONGEST_QUEUE_NS = Timing.SECOND;
    private static final int UDP_AND_IP_BYTES = 28;

    private final Harness harness;
    private final Role role;
    private final Env host;
    private final RandomGenerator luck;
    private final DelayLine delayed;
    private final DelayLine.Outlet wire;
    private @Nullable Machine machine;
    private @Nullable Flood flood;

    /** A role's threads share one link. */
    private final AtomicLong linkFreeNs;

    private final boolean isBranch;

    /** When any of the role's threads last sent frames to each node. */
    private final Map<String, AtomicLong> audioSentNs;

    private boolean framesComeNext;

    FaultyRole(Harness harness, Role role, Env host) {
        this(harness, role, host, null);
    }

    private FaultyRole(Harness harness, Role role, Env host, @Nullable FaultyRole root) {
        isBranch = root != null;
        linkFreeNs = root == null ? new AtomicLong() : root.linkFreeNs;
        this.harness = harness;
        this.role = role;
        this.host = host;
        luck = new SplittableRandom(host.random().nextLong());
        delayed = new DelayLine(MAX_DELAYED, host.counters().dropped("drill_delay_full"));
        wire = host::send;
        audioSentNs = root == null ? new ConcurrentHashMap<>() : root.audioSentNs;
    }

    void run(Machine real) {
        machine = real;
    }

    Machine machine() {
        return Objects.requireNonNull(machine);
    }

    void wake() {
        host.post(() -> {});
    }

    Role role() {
        return role;
    }

    Map<String, Long> audioSentAgoNs() {
        Map<String, Long> agoNs = new HashMap<>();
        audioSentNs.forEach((peer, sentNs) -> agoNs.put(peer, nowNs() - sentNs.get()));
        return agoNs;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        Conditions conditions = harness.conditions();
        Node peer = conditions.deafToServers() || !conditions.cutFrom().isEmpty() ? harness.peerAt(from) : null;
        if (happens(conditions.loss()) || (peer != null && !conditions.hears(peer.name()))) {
            return;
        }
        if (flood != null) {
            flood.overhear(from, datagram);
        }
        machine().onDatagram(from, datagram);
        if (conditions.readNs() > 0 && !(host instanceof SimProcess)) { // which has a cost for datagrams instead
            LockSupport.parkNanos(conditions.readNs());
        }
    }

    @Override
    public long onTick() {
        if (!isBranch && harness.conditions().flooding() != (flood != null)) {
            flood = flood == null ? new Flood(harness.context(this), role, luck) : null;
        }
        long next = machine().onTick();
        if (flood != null) {
            next = Math.min(next, flood.onTick());
        }
        if (!delayed.isEmpty()) {
            delayed.release(nowNs(), wire);
        }
        return Math.min(next, delayed.nextNs());
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        Conditions conditions = harness.conditions();
        Node peer = datagram[0] == Datagram.AUDIO ? null : harness.peerAt(to);
        long delayNs = conditions.delayNs();
        if (peer != null) {
            delayNs += harness.distanceNs(peer);
            if (framesComeNext) {
                audioSentNs
                        .computeIfAbsent(peer.name(), _ -> new AtomicLong(nowNs()))
                        .set(nowNs());
            }
        }
        framesComeNext = false;
        boolean blocked = peer == null ? conditions.muteToListeners() : !conditions.reaches(peer.name());
        if (blocked || happens(conditions.loss())) {
            return;
        }
        if (conditions.byteNs() > 0) {
            if (linkFreeNs.get() - nowNs() > LONGEST_QUEUE_NS) {
                return;
            }
            long takesNs = (length + UDP_AND_IP_BYTES) * conditions.byteNs();
            delayNs += Math.max(0, linkFreeNs.updateAndGet(freeNs -> Math.max(freeNs, nowNs()) + takesNs) - nowNs());
        }
        for (int copies = happens(conditions.duplicate()) ? 2 : 1; copies > 0; copies--) {
            if (delayNs == 0) {
                host.send(to, datagram, length);
            } else {
                delayed.hold(nowNs() + delayNs, to, datagram, 0, length);
            }
        }
    }

    /** Copies are for listeners. They take the host's quick path only while no fault is meant for them. */
    @Override
    public void sendCopies(Copies copies) {
        if (harness.conditions().sparesListeners()) {
            host.sendCopies(copies);
        } else {
            Env.super.sendCopies(copies);
        }
    }

    private boolean happens(double chance) {
        return chance > 0 && luck.nextDouble() < chance;
    }

    @Override
    public long nowNs() {
        return host.nowNs();
    }

    @Override
    public long wallMs() {
        return host.wallMs() + harness.conditions().wallOffsetMs();
    }

    @Override
    public Random random() {
        return host.random();
    }

    @Override
    public void post(Runnable task) {
        host.post(task);
    }

    @Override
    public void postUnhurried(Runnable task) {
        host.postUnhurried(task);
    }

    @Override
    public int offloadBatch() {
        return host.offloadBatch();
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        host.offload(work, done);
    }

    @Override
    public void framesComeNext() {
        framesComeNext = true;
    }

    @Override
    public void gatherUntil(long timeNs) {
        host.gatherUntil(timeNs);
    }

    @Override
    public double load() {
        return host.load();
    }

    @Override
    public long behindNs() {
        return host.behindNs();
    }

    @Override
    public long waitedNs() {
        return host.waitedNs();
    }

    @Override
    public long sendDelayNs() {
        return host.sendDelayNs();
    }

    @Override
    public void readNodesFirst() {
        host.readNodesFirst();
    }

    @Override
    public List<Branch> branch(int count) {
        return host.branch(count).stream().map(this::wrap).toList();
    }

    private Branch wrap(Branch real) {
        FaultyRole faulty = new FaultyRole(harness, role, real.env(), this);
        return new Branch(faulty, itsMachine -> {
            faulty.run(itsMachine);
            real.start().accept(faulty);
        });
    }

    @Override
    public Counters counters() {
        return host.counters();
    }
}
