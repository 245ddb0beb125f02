package com.stagecast.relay.drill.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The test is the device's port, clock, watcher and SDK, so it decides when there is time to spare. */
class KeyExchangeTurnTest implements Port, Timer, Device.Watcher, Machine {
    private static final Address SERVER = Address.ipv4(1, 1);

    private final SimProcess process = new World(1).spawn(Address.ipv4(2, 2));
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private final List<String> seenBySdk = new ArrayList<>();
    private final LinkedDevice device = new LinkedDevice(this, this, 1, LinkModel.PERFECT, 0, this);
    private boolean joining = true;

    @Test
    void aNewcomersOfferAndTimersWaitForSpareTime() {
        device.run(this);
        receiveOffer();
        receiveOffer();
        assertThat(seenBySdk).isEmpty();

        waiting.remove().run();
        device.onTick();

        assertThat(seenBySdk).containsExactly("offer", "tick");
        assertThat(waiting).isEmpty();
    }

    @Test
    void aSeatedListenersOfferDoesNotWait() {
        joining = false;
        device.run(this);

        receiveOffer();

        assertThat(seenBySdk).containsExactly("offer", "tick");
    }

    @Test
    void aDeviceThatClosedMeanwhileMissesItsTurn() {
        device.run(this);
        receiveOffer();
        device.close();

        waiting.remove().run();

        assertThat(seenBySdk).isEmpty();
    }

    private void receiveOffer() {
        device.onDatagram(SERVER, new Reader(new byte[] {(byte) Datagram.OFFER}));
        device.onTick();
    }

    @Override
    public void inSpareTime(Runnable work) {
        waiting.add(work);
    }

    @Override
    public boolean isJoining() {
        return joining;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        seenBySdk.add(datagram.u8() == Datagram.OFFER ? "offer" : "other");
    }

    @Override
    public long onTick() {
        seenBySdk.add("tick");
        return Long.MAX_VALUE;
    }

    @Override
    public Env env() {
        return process;
    }

    @Override
    public long nowNs() {
        return process.nowNs();
    }

    @Override
    public void at(long timeNs, Runnable task) {
        throw new AssertionError("a device sets no timer of the drill's");
    }

    @Override
    public void run(Machine machine) {}

    @Override
    public void wake() {}

    @Override
    public void move(Machine ghost) {}

    @Override
    public void close(Machine ghost) {}
}
