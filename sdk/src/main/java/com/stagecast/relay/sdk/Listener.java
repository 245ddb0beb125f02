package com.stagecast.relay.sdk;

import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerStats;
import com.stagecast.relay.sdk.run.ClientLoop;
import java.io.IOException;
import java.net.InetAddress;

/**
 * Listens to a room. It joins at once and keeps itself hearing until it is closed or turned away for good. Events come
 * on its own thread; any thread may call it.
 */
public final class Listener implements AutoCloseable {
    private final ClientLoop<ListenerMachine> loop;

    private Listener(ClientLoop<ListenerMachine> loop) {
        this.loop = loop;
    }

    /** Starts joining the room that the token names. It does not wait for the network. */
    public static Listener join(String url, String token, ListenerEvents events) throws IOException {
        return join(url, token, ListenerOptions.DEFAULT, events);
    }

    public static Listener join(String url, String token, ListenerOptions options, ListenerEvents events)
            throws IOException {
        Relay relay = Relay.named(url, InetAddress::getAllByName);
        return new Listener(new ClientLoop<>(
                "stagecast-listener",
                relay,
                loop -> new ListenerMachine(loop, relay, token, options, new Callbacks.OfListener(events), loop::aside),
                ListenerMachine::fail));
    }

    public ListenerStats stats() {
        return loop.ask(ListenerMachine::stats);
    }

    /** For {@link ListenerOptions#resuming}. It is renewed every minute or two, and each stands in for the token for five. */
    public byte[] receipt() {
        return loop.ask(ListenerMachine::receipt);
    }

    @Override
    public void close() {
        loop.stopAfter(() -> loop.machine().leave());
    }
}
