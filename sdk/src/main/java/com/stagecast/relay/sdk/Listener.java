package com.stagecast.relay.sdk;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.QualityReport.Platform;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerStats;
import com.stagecast.relay.sdk.run.ClientLoop;
import java.io.IOException;

/**
 * Listens to a room. It joins at once and keeps itself hearing until it is closed or turned away for good. Events come
 * on its own thread; any thread may call it.
 */
public final class Listener implements AutoCloseable {
    private final Relay relay;
    private final ClientLoop<Current> loop;

    /** The machine for the room that is being listened to. */
    private static final class Current implements Machine {
        ListenerMachine machine;

        Current(ListenerMachine machine) {
            this.machine = machine;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            machine.onDatagram(from, datagram);
        }

        @Override
        public long onTick() {
            return machine.onTick();
        }
    }

    private Listener(Relay relay, String token, ListenerOptions options, ListenerEvents events) throws IOException {
        this.relay = relay;
        loop = new ClientLoop<>(
                "stagecast-listener",
                relay,
                host -> new Current(machine(host, relay, token, options, new Callbacks.OfListener(events))),
                current -> current.machine.fail());
    }

    /** Starts joining the room that the token names. It does not wait for the network. */
    public static Listener join(String url, String token, ListenerEvents events) throws IOException {
        return join(url, token, ListenerOptions.DEFAULT, events);
    }

    public static Listener join(String url, String token, ListenerOptions options, ListenerEvents events)
            throws IOException {
        return new Listener(Relay.named(url, UncachedNames.OF_PLATFORM), token, options, events);
    }

    /**
     * Leaves the present room, whose events end with {@code LEFT}, and joins the one that the token names. It keeps its thread, its
     * socket and its tunnels, and asks the way at its present server. It does nothing once the listener is closed.
     *
     * @throws IllegalArgumentException if the token is no JWT for a room or is too long. The listener then stays where it is
     */
    public void changeRoom(String token, ListenerEvents events) {
        ListenerMachine.checkToken(token);
        ListenerEvents guarded = new Callbacks.OfListener(events);
        loop.post(() -> {
            Current current = loop.machine();
            current.machine.leave();
            ListenerOptions options = ListenerOptions.DEFAULT.restoring(current.machine.resumption());
            current.machine = machine(loop, relay, token, options, guarded);
        });
    }

    /** Call it when the platform says that the device is on another network. Without it, the client finds that out by the silence. */
    public void networkChanged() {
        loop.post(() -> {
            loop.forgetNetwork();
            loop.machine().machine.networkChanged();
        });
    }

    /**
     * Adds to the room's total of one of its reactions. The relay ignores a name that the room does not have. A seat adds five a second,
     * and whatever is beyond the 20 that may wait here is dropped.
     *
     * @throws IllegalArgumentException if the name does not have 1 to 32 bytes, or the count is below 1
     */
    public void react(String name, int count) {
        ListenerMachine.checkReaction(name, count);
        loop.post(() -> loop.machine().machine.react(name, count));
    }

    /** The hand stays up until {@link #lowerHand}, {@link ListenerEvents#onHandLowered}, or the listener leaves the room. */
    public void raiseHand() {
        loop.post(() -> loop.machine().machine.raiseHand());
    }

    public void lowerHand() {
        loop.post(() -> loop.machine().machine.lowerHand());
    }

    public ListenerStats stats() {
        return loop.ask(current -> current.machine.stats());
    }

    /** For {@link ListenerOptions#resuming}. It is renewed every minute or two, and each stands in for the token for five. After {@link ListenerOptions#restoring}, that may be the earlier listener's token. */
    public byte[] receipt() {
        return loop.ask(current -> current.machine.receipt());
    }

    /**
     * For {@link ListenerOptions#restoring}. It is good for at least three minutes, so save it at each {@code onSeated} and once a
     * minute. Keep it as secret as the token. It is empty before the first join.
     */
    public String resumption() {
        return loop.ask(current -> current.machine.resumption());
    }

    @Override
    public void close() {
        loop.stopAfter(() -> loop.machine().machine.leave());
    }

    private static ListenerMachine machine(
            ClientLoop<Current> host, Relay relay, String token, ListenerOptions options, ListenerEvents events) {
        ListenerMachine machine = new ListenerMachine(host, relay, token, options, events, host::aside);
        boolean isAndroid = "Dalvik".equals(System.getProperty("java.vm.name"));
        machine.setHost(isAndroid ? Platform.ANDROID : Platform.JVM, host::isTunnelled);
        return machine;
    }
}
