package com.stagecast.relay.media.reactions;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.reactions.ReactionMessage;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.media.stream.Subscriber;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;

/** Passes voice servers' rows up to each room's broker, and its totals down to the room's subscribers. It keeps nothing. */
public final class BridgeReactions implements Mesh.Handler {
    private final Catalog catalog;
    private final Subscriber.Router brokers;
    private final Publisher voiceServers;
    private final Batches batches = new Batches(Topic.REACTIONS);

    public BridgeReactions(Catalog catalog, Subscriber.Router brokers, Publisher voiceServers) {
        this.catalog = catalog;
        this.brokers = brokers;
        this.voiceServers = voiceServers;
    }

    @Override
    public void onMessage(Link from, Reader in) {
        while (in.remaining() > 0) {
            switch (ReactionMessage.read(in)) {
                case ReactionMessage.Row row
                when from.role() == Role.VOICE -> {
                    Room room = catalog.room(row.room());
                    Link broker = room == null ? null : brokers.sourceOf(room);
                    if (broker != null) {
                        batches.add(broker, row::write);
                    }
                }
                case ReactionMessage.Totals totals
                when from.role() == Role.BROKER -> {
                    for (Link subscriber : voiceServers.subscribers(totals.room())) {
                        if (subscriber.role() == Role.VOICE) {
                            batches.add(subscriber, totals::write);
                        }
                    }
                }
                default -> throw new MalformedException("not a message about reactions for a bridge");
            }
        }
        batches.flush();
    }
}
