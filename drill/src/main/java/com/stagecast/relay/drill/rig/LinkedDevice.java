package com.stagecast.relay.drill.rig;

import com.stagecast.relay.drill.fault.DelayLine;
import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.drill.swarm.Delaying;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Bottleneck;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link Device} on any {@link Port}. It is the SDK's {@link Env}, and the port's {@link Machine}. */
public final class LinkedDevice implements Device, Env, Machine, Delaying {
    /** About what a socket of the default size holds. */
    private static final int BUFFER_DATAGRAMS = 256;

    private static final long NEVER_FROZEN = Long.MIN_VALUE;

    private final Port port;
    private Env world;
    private final Timer clock;
    private final LinkModel model;
    private final long wallOffsetMs;
    private final Watcher watcher;
    private final RandomGenerator luck;
    private final LinkDirection up;
    private final LinkDirection down;
    private final DelayLine outbound;
    private final DelayLine inbound;
    private final DelayLine.Outlet toWire = this::transmit;
    private final DelayLine.Outlet toMachine = this::release;
    private final List<Runnable> frozenTasks = new ArrayList<>();
    private @Nullable Machine machine;
    private @Nullable SharedLink shared;
    private @Nullable Tenancy tenancy;
    private long frozenUntilNs = NEVER_FROZEN;
    private long stallFromNs = Long.MAX_VALUE;
    private long stallUntilNs = Long.MIN_VALUE;
    private double extraLoss;
    private long extraDelayNs;
    private ToLongFunction<Address> distanceNs = _ -> 0;
    private boolean exchangingKeys;
    private boolean closed;
    private long delayNs;
    private long arrivedNs;
    private long waitedNs;

    public LinkedDevice(Port port, Timer clock, long seed, LinkModel model, long wallOffsetMs, Watcher watcher) {
        this.port = port;
        world = port.env();
        this.clock = clock;
        this.model = model;
        this.wallOffsetMs = wallOffsetMs;
        this.watcher = watcher;
        luck = new SplittableRandom(seed);
        up = new LinkDirection(model, luck, clock.nowNs(), watcher::onBurst);
        down = new LinkDirection(
                model, luck, clock.nowNs(), (fromNs, untilNs) -> watcher.onBurst(feltNs(fromNs), feltNs(untilNs)));
        outbound = new DelayLine(BUFFER_DATAGRAMS, counters().dropped("device_buffer"));
        inbound = new DelayLine(BUFFER_DATAGRAMS, counters().dropped("device_buffer"));
        if (model.stallEveryNs() > 0) {
            stallFromNs = clock.nowNs() + betweenStallsNs();
        }
    }

    @Override
    public Env env() {
        return this;
    }

    @Override
    public void run(Machine client) {
        machine = client;
        port.run(this);
    }

    @Override
    public void wake() {
        if (tenancy != null) {
            tenancy.wake();
        }
        port.wake();
    }

    @Override
    public void changeAddress() {
        if (!closed) {
            port.move(new Ghost(watcher, clock));
            world = port.env();
        }
    }

    @Override
    public void freeze(long forNs) {
        frozenUntilNs = clock.nowNs() + forNs;
    }

    @Override
    public void impair(double loss, long delayNs) {
        extraLoss = loss;
        extraDelayNs = delayNs;
    }

    @Override
    public void share(SharedLink link) {
        shared = link;
        link.countDevices(1);
    }

    @Override
    public void runOn(StarvedHost host) {
        tenancy = new Tenancy(host);
    }

    @Override
    public void setDistances(ToLongFunction<Address> oneWayNs) {
        distanceNs = oneWayNs;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            machine = null;
            if (shared != null) {
                shared.countDevices(-1);
            }
            // A goodbye that was just sent is on its way, whatever the device does next.
            outbound.release(Long.MAX_VALUE - 1, toWire);
            port.close(new Ghost(watcher, clock));
        }
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        long nowNs = clock.nowNs();
        int type = typeOf(datagram);
        delayNs = Long.MAX_VALUE;
        // The link's delay runs while the datagram waits for this thread, so a thread that is behind handles it once.
        long cameNs = nowNs - port.unreadNs();
        long sentNs = cameNs - port.carriedNs();
        long queuedNs = shared == null ? 0 : shared.admit(datagram.remaining(), cameNs, luck);
        long carriedNs = tenancy == null ? 0 : tenancy.host.carry(nowNs);
        if (queuedNs == Bottleneck.DROPPED
                || carriedNs == Bottleneck.DROPPED
                || down.losses.loses(nowNs)
                || down.happens(extraLoss)) {
            watcher.onLost(true, type, nowNs);
            return;
        }
        if (type == Datagram.AUDIO) {
            watcher.onAudio(false, nowNs);
        }
        for (int copies = down.duplicates() ? 2 : 1; copies > 0; copies--) {
            long dueNs = down.dueNs(afterStallNs(cameNs + queuedNs + carriedNs))
                    + extraDelayNs
                    + distanceNs.applyAsLong(from);
            if (dueNs <= nowNs && frozenUntilNs <= nowNs && copies == 1 && inbound.isEmpty() && tenancy == null) {
                delayNs = 0;
                arrivedNs = sentNs;
                deliver(from, datagram, nowNs - dueNs);
            } else if (inbound.hold(sentNs, dueNs, from, datagram.array(), datagram.position(), datagram.remaining())) {
                delayNs = Math.clamp(dueNs - nowNs, 0, delayNs);
            } else {
                watcher.onLost(true, type, nowNs);
            }
        }
    }

    @Override
    public long delayNs() {
        return delayNs;
    }

    @Override
    public void stampArrivals() {
        port.stampArrivals();
    }

    @Override
    public long heldNs() {
        return clock.nowNs() - arrivedNs;
    }

    /** In whole milliseconds, since the timer that ends a link's delay is no finer. */
    @Override
    public long waitedNs() {
        return waitedNs / Timing.MS * Timing.MS;
    }

    @Override
    public long drillNs() {
        return clock.nowNs();
    }

    @Override
    public long onTick() {
        long nowNs = clock.nowNs();
        long machineDueNs = Long.MAX_VALUE;
        if (frozenUntilNs <= nowNs) {
            inbound.release(nowNs, toMachine);
            while (frozenUntilNs != NEVER_FROZEN && !frozenTasks.isEmpty()) {
                frozenTasks.removeFirst().run();
            }
            if (tenancy != null) {
                machineDueNs = tenancy.onTick(nowNs);
            } else if (machine != null && !exchangingKeys) {
                machineDueNs = machine.onTick();
            }
        }
        outbound.release(nowNs, toWire);
        long linkDueNs = Math.min(outbound.nextNs(), frozenUntilNs > nowNs ? frozenUntilNs : inbound.nextNs());
        return linkDueNs == Long.MAX_VALUE ? machineDueNs : Math.min(machineDueNs, nowNs() + linkDueNs - nowNs);
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        long nowNs = clock.nowNs();
        if (datagram[0] == Datagram.LOCATE) {
            watcher.onSearch();
        }
        if (watcher.isTraced()) {
            watcher.onJoinDatagram(new Reader(datagram).wrap(datagram, length), 0);
        }
        long carriedNs = tenancy == null ? 0 : tenancy.onSend(nowNs);
        if (carriedNs == Bottleneck.DROPPED || up.losses.loses(nowNs) || up.happens(extraLoss)) {
            watcher.onLost(false, datagram[0], nowNs);
            return;
        }
        for (int copies = up.duplicates() ? 2 : 1; copies > 0; copies--) {
            long dueNs = up.dueNs(afterStallNs(nowNs + carriedNs)) + extraDelayNs + distanceNs.applyAsLong(to);
            if (dueNs <= nowNs && outbound.isEmpty()) {
                transmit(to, datagram, length);
            } else {
                outbound.hold(dueNs, to, datagram, 0, length);
            }
        }
    }

    private void transmit(Address to, byte[] datagram, int length) {
        world.send(to, datagram, length);
    }

    private void release(Address from, byte[] datagram, int length) {
        arrivedNs = inbound.releasedSinceNs();
        if (tenancy == null) {
            deliver(from, new Reader(datagram), clock.nowNs() - inbound.releasedDueNs());
        } else {
            tenancy.onArrival(from, datagram, clock.nowNs());
        }
    }

    private void deliver(Address from, Reader datagram, long itsWaitNs) {
        if (model.timedBursts()) {
            up.losses.advance(clock.nowNs());
        }
        if (watcher.isTraced()) {
            Reader copy = new Reader(datagram.array()).wrap(datagram.array(), datagram.limit());
            copy.skip(datagram.position());
            watcher.onJoinDatagram(copy, Math.max(0, heldNs() - model.rttNs() / 2 - distanceNs.applyAsLong(from)));
        }
        if (typeOf(datagram) == Datagram.OFFER && watcher.isJoining()) {
            exchangeKeys(from, new Reader(datagram.raw(datagram.remaining())));
        } else if (machine != null) {
            waitedNs = itsWaitNs;
            machine.onDatagram(from, datagram);
            waitedNs = 0;
        }
    }

    /**
     * Answering an offer costs as much as ten audio datagrams, so a crowd of newcomers takes turns. Meanwhile the SDK's
     * timers stand still, as on a slow phone, and further offers are dropped: they answer repeats of the same probe.
     */
    private void exchangeKeys(Address from, Reader offer) {
        if (exchangingKeys) {
            counters().dropped("offer_while_busy").increment();
            return;
        }
        exchangingKeys = true;
        port.inSpareTime(() -> {
            exchangingKeys = false;
            if (machine != null) {
                machine.onDatagram(from, offer);
            }
        });
    }

    /** When something that is on the link now may go on. */
    private long afterStallNs(long nowNs) {
        while (nowNs >= stallFromNs) {
            stallUntilNs = stallFromNs + model.stallNs();
            watcher.onStall(feltNs(stallFromNs), feltNs(stallUntilNs));
            stallFromNs = stallUntilNs + betweenStallsNs();
        }
        return Math.max(nowNs, stallUntilNs);
    }

    /** When the device feels what befalls datagrams as they enter its link. */
    private long feltNs(long atNs) {
        return atNs + model.rttNs() / 2;
    }

    private long betweenStallsNs() {
        return 1 + (long) (luck.nextExponential() * model.stallEveryNs());
    }

    private static int typeOf(Reader datagram) {
        return datagram.remaining() == 0 ? 0 : datagram.array()[datagram.position()];
    }

    @Override
    public long nowNs() {
        return world.nowNs();
    }

    @Override
    public long wallMs() {
        return world.wallMs() + wallOffsetMs;
    }

    @Override
    public Random random() {
        return world.random();
    }

    @Override
    public void post(Runnable task) {
        world.post(() -> {
            if (frozenUntilNs > clock.nowNs()) {
                frozenTasks.add(task);
            } else if (!closed) {
                task.run();
                if (tenancy != null) {
                    tenancy.wake();
                }
            }
        });
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        world.offload(work, result -> post(() -> done.accept(result)));
    }

    @Override
    public Counters counters() {
        return world.counters();
    }

    /** Makes the machine's datagrams and timers wait for a {@link StarvedHost}. */
    private final class Tenancy {
        final StarvedHost host;

        private final DelayLine socket =
                new DelayLine(BUFFER_DATAGRAMS, counters().dropped("device_buffer"));
        private long tickAtNs;
        private boolean isTickQueued;

        Tenancy(StarvedHost host) {
            this.host = host;
        }

        void onArrival(Address from, byte[] datagram, long nowNs) {
            long waitNs = host.handle(nowNs);
            if (waitNs != Bottleneck.DROPPED) {
                socket.hold(nowNs, nowNs + waitNs, from, datagram, 0, datagram.length);
            }
        }

        long onSend(long nowNs) {
            host.handle(nowNs);
            return host.carry(nowNs);
        }

        /** Has the machine ticked as soon as the host gets to it. */
        void wake() {
            tickAtNs = isTickQueued ? tickAtNs : 0;
        }

        /** Takes the drill's time, and returns the machine's. */
        long onTick(long nowNs) {
            boolean reads = socket.nextNs() <= nowNs;
            socket.release(
                    nowNs, (from, bytes, _) -> deliver(from, new Reader(bytes), nowNs - socket.releasedSinceNs()));
            if (!reads && !isTickQueued && nowNs >= tickAtNs) {
                isTickQueued = true;
                tickAtNs = nowNs + host.lagNs(nowNs);
            }
            if (reads || nowNs >= tickAtNs) {
                long dueNs = machine == null || exchangingKeys ? Long.MAX_VALUE : machine.onTick();
                isTickQueued = false;
                tickAtNs = nowNs + Math.min(Math.max(dueNs, nowNs()) - nowNs(), Timing.SECOND);
            }
            return nowNs() + Math.min(tickAtNs, socket.nextNs()) - nowNs;
        }
    }

    /** Listens at an address that was given up, for audio that should have stopped. */
    private record Ghost(Watcher watcher, Timer clock) implements Machine {
        @Override
        public void onDatagram(Address from, Reader datagram) {
            if (typeOf(datagram) == Datagram.AUDIO) {
                watcher.onAudio(true, clock.nowNs());
            }
        }

        @Override
        public long onTick() {
            return Long.MAX_VALUE;
        }
    }
}
