package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Courier;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.delivery.Waves;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Browsers that listen over a WebSocket, or for which this server stands by. They are seated on the voice server's thread,
 * and sorted into waves by room and by HTTP thread.
 */
final class SocketListeners {
    /** Stands for any name that no node has, so it is never absent. */
    private static final String NOBODY = "?";

    final Sockets sockets;

    private final Map<Long, Crowd> crowds = new HashMap<>();
    private final Map<EventLoop, Courier> couriers = new HashMap<>();

    SocketListeners(Sockets sockets) {
        this.sockets = sockets;
    }

    void seat(Address from, String shown, boolean withPlaces, Channel channel, Client client) {
        Credential credential = Credential.parse(shown);
        new SocketListener(this, channel, client, "", withPlaces)
                .apply(events -> sockets.voice.local().seat(from, credential.token(), credential.receipt(), events));
    }

    void standBy(String shown, boolean withPlaces, Channel channel, Client client) {
        StandbyTicket ticket = StandbyTicket.parse(shown);
        if (ticket.server().equals(sockets.self.name())) { // a proxy has led it back, and it would unseat itself
            client.onEnded(Reason.WRONG_SERVER, 0);
            return;
        }
        String behind = sockets.voice.mesh().catalog().node(ticket.server()) == null ? NOBODY : ticket.server();
        new SocketListener(this, channel, client, behind, withPlaces)
                .apply(events -> sockets.voice.local().standBy(ticket.bytes(), events));
    }

    Crowd enter(long room) {
        Crowd crowd = crowds.computeIfAbsent(room, Crowd::new);
        crowd.size++;
        return crowd;
    }

    /** The sockets of one room. */
    final class Crowd {
        final long room;

        private final Map<EventLoop, Waves<SocketPlayback, SocketWave>> byThread = new HashMap<>();
        private final LocalListeners.Subscription audio;
        private int size;

        private Crowd(long room) {
            this.room = room;
            audio = sockets.voice.local().subscribe(room);
        }

        Waves<SocketPlayback, SocketWave> wavesOf(Channel channel) {
            return byThread.computeIfAbsent(channel.eventLoop(), this::open);
        }

        long ageNs() {
            return audio.schedule().ageNs();
        }

        void leave() {
            if (--size == 0) {
                crowds.remove(room);
                audio.close();
            }
        }

        private Waves<SocketPlayback, SocketWave> open(EventLoop thread) {
            Courier courier =
                    couriers.computeIfAbsent(thread, _ -> new Courier(sockets.env, thread, sockets.voice.threadPace()));
            Schedule schedule = audio.schedule();
            return new Waves<>(schedule, (form, behind) -> new SocketWave(sockets, courier, schedule, form, behind));
        }
    }
}
