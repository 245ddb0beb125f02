package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Browsers that listen over a WebSocket, or for which this server stands by. They are seated on the voice server's thread,
 * which hands each frame once to each HTTP thread. Those write the copies, so no socket can hold up the rest of the server.
 */
final class SocketListeners implements Absences.Watcher {
    final Sockets sockets;

    private final Map<Long, Crowd> crowds = new HashMap<>();
    private final Map<EventLoop, Effort> efforts = new HashMap<>();

    SocketListeners(Sockets sockets) {
        this.sockets = sockets;
        sockets.voice.absences().watch(this);
    }

    void seat(String shown, boolean withPlaces, Channel channel, Client client) {
        Credential credential = Credential.parse(shown);
        new SocketListener(this, channel, client, "", withPlaces)
                .apply(events -> sockets.voice.local().seat(credential.token(), credential.receipt(), events));
    }

    void standBy(String shown, boolean withPlaces, Channel channel, Client client) {
        StandbyTicket ticket = StandbyTicket.parse(shown);
        if (ticket.server().equals(sockets.self.name())) { // a proxy has led it back, and it would unseat itself
            client.onEnded(Reason.WRONG_SERVER, 0);
            return;
        }
        new SocketListener(this, channel, client, ticket.server(), withPlaces)
                .apply(events -> sockets.voice.local().standBy(ticket.bytes(), events));
    }

    Crowd enter(long room) {
        Crowd crowd = crowds.computeIfAbsent(room, Crowd::new);
        crowd.size++;
        return crowd;
    }

    @Override
    public void onAbsent(String server, long owedSinceNs) {
        crowds.values().forEach(crowd -> crowd.sections.values().forEach(each -> each.onAbsent(server, owedSinceNs)));
    }

    @Override
    public void onPresent(String server, boolean restarted) {
        crowds.values().forEach(crowd -> crowd.sections.values().forEach(each -> each.onPresent(server, restarted)));
    }

    /** The sockets of one room. */
    final class Crowd {
        final long room;
        long ageNs;

        private final Map<EventLoop, Section> sections = new HashMap<>();
        private final LocalListeners.Handle watch;
        private int size;

        private Crowd(long room) {
            this.room = room;
            watch = sockets.voice.local().watch(room, this::onFrame);
        }

        Section sectionOf(Channel channel) {
            return sections.computeIfAbsent(channel.eventLoop(), this::open);
        }

        void leave() {
            if (--size == 0) {
                crowds.remove(room);
                watch.close();
            }
        }

        private Section open(EventLoop thread) {
            Effort effort = efforts.computeIfAbsent(thread, _ -> new Effort(sockets.env, sockets.voice.threadPace()));
            return new Section(sockets, thread, effort, sockets.voice.local().recent(room));
        }

        private void onFrame(Frame frame) {
            ageNs = sockets.env.nowNs() - frame.captureNs();
            int cycle = sockets.voice.threadPace().cycle();
            int kept = sockets.voice.threadPace().kept();
            sections.values().forEach(section -> section.onFrame(frame, cycle, kept));
        }
    }
}
