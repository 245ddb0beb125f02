package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Courier;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.delivery.Waves;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Browsers that listen over a WebSocket, or for which this server stands by. They are seated on the voice server's thread,
 * and sorted into waves by room and by HTTP thread.
 */
final class SocketListeners {
    /** Stands for any name that no node has, so it is never absent. */
    private static final String NOBODY = "?";

    final Sockets sockets;

    private final Map<Feed, Crowd> crowds = new HashMap<>();
    private final Map<EventLoop, Courier> couriers = new HashMap<>();

    private record Feed(long room, Takes takes) {}

    SocketListeners(Sockets sockets) {
        this.sockets = sockets;
    }

    void seat(Address from, String shown, Form form, Channel channel, Client client) {
        Credential credential = Credential.parse(shown);
        new SocketListener(this, channel, client, "", form)
                .apply(events -> sockets.voice.local().seat(from, credential.token(), credential.receipt(), events));
    }

    void standBy(String shown, Form form, Channel channel, Client client) {
        StandbyTicket ticket = StandbyTicket.parse(shown);
        if (ticket.server().equals(sockets.self.name())) { // a proxy has led it back, and it would unseat itself
            client.onEnded(Reason.WRONG_SERVER, 0);
            return;
        }
        String behind = sockets.voice.mesh().catalog().node(ticket.server()) == null ? NOBODY : ticket.server();
        new SocketListener(this, channel, client, behind, form)
                .apply(events -> sockets.voice.local().standBy(ticket.bytes(), events));
    }

    Crowd enter(long room, Takes takes, int interests) {
        Crowd crowd = crowds.computeIfAbsent(new Feed(room, takes), Crowd::new);
        crowd.size++;
        crowd.audio.messages().ask(interests);
        return crowd;
    }

    /** The sockets of one room that take its stage alike. */
    final class Crowd {
        final long room;
        private final Feed feed;

        private final Map<EventLoop, Waves<SocketPlayback, SocketWave>> byThread = new HashMap<>();
        private final LocalListeners.Subscription audio;
        private int size;

        private Crowd(Feed feed) {
            this.feed = feed;
            room = feed.room;
            audio = sockets.voice.local().subscribe(room, feed.takes);
        }

        Waves<SocketPlayback, SocketWave> wavesOf(Channel channel) {
            return byThread.computeIfAbsent(channel.eventLoop(), this::open);
        }

        long ageNs() {
            return audio.schedule().ageNs();
        }

        MessageBoard board() {
            return audio.messages().board();
        }

        /** Totals of 0, from which a page learns the room's names. */
        RoomValue noReactionsYet() {
            Map<String, Long> totals = new LinkedHashMap<>();
            sockets.voice.local().reactions(room).forEach(name -> totals.put(name, 0L));
            return new RoomValue(
                    Interests.REACTIONS,
                    new ReactionTotals(totals).write(new Writer()).toBytes());
        }

        void leave(int interests) {
            audio.messages().unask(interests);
            if (--size == 0) {
                crowds.remove(feed);
                audio.close();
            }
        }

        private Waves<SocketPlayback, SocketWave> open(EventLoop thread) {
            Courier courier = couriers.computeIfAbsent(
                    thread, _ -> Courier.besideOtherWork(sockets.env, thread, sockets.voice.threadPace()));
            Schedule schedule = audio.schedule();
            return new Waves<>(
                    schedule, (form, behind) -> new SocketWave(sockets, courier, schedule, this::board, form, behind));
        }
    }
}
