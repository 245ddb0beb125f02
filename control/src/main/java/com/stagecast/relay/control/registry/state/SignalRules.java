package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomReactions;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.LoweredHands;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.SignalRecords;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.reactions.ReactionMessage.Row;
import com.stagecast.relay.core.reactions.Tallies;
import java.util.List;

/** Keeps rooms' reactions, and puts the backend's word that hands are lowered in the catalog. */
public final class SignalRules {
    /** Of single hands, within {@link LoweredHands#KEPT_MS}. */
    static final int MOST_LOWERED = 100_000;

    static final int MOST_LOWERED_IN_ROOM = 5000;

    final Tallies tallies = new Tallies();
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final EventLog events;

    SignalRules(Catalog catalog, CatalogFeed feed, EventLog events) {
        this.catalog = catalog;
        this.feed = feed;
        this.events = events;
    }

    /** The caller must not change them. */
    public Tallies tallies() {
        return tallies;
    }

    public RoomReactions reactionsOf(Room room) {
        return new RoomReactions(Tallies.named(catalog.signals().reactions(room.id()), tallies.totals(room.id())));
    }

    /** Whether saving it would raise a total. */
    public boolean isNews(Row row) {
        return catalog.room(row.room()) != null
                && row.fits(catalog.signals().reactions(row.room()))
                && tallies.isNews(row);
    }

    void save(Command.SaveReactions command) {
        boolean hasRisen = false;
        for (Row row : command.rows()) {
            hasRisen |= isNews(row) && tallies.add(row);
        }
        Room room = hasRisen ? catalog.room(command.rows().getFirst().room()) : null;
        if (room != null) {
            events.addReactions(catalog.version(), command.atMs(), room, reactionsOf(room));
        }
    }

    Room onEnded(Room room) {
        tallies.remove(room.id());
        return room;
    }

    /** Each call takes up to two words that have run out from the catalog, which is more than it adds. */
    Room lower(Write.LowerHands write, long atMs) {
        Room room = catalog.room(write.room());
        if (room == null) {
            throw RefusedException.notFound("room", write.room());
        }
        SignalRecords records = catalog.signals();
        long runOutMs = atMs - LoweredHands.KEPT_MS;
        List<LoweredHands> runOut = records.loweredSingly().stream()
                .limit(2)
                .filter(word -> word.atMs() < runOutMs)
                .toList();
        long inRoom = records.lowered(room.id()).stream()
                .filter(word -> word.atMs() >= runOutMs)
                .count();
        if (!write.participant().equals(LoweredHands.ALL)
                && (inRoom >= MOST_LOWERED_IN_ROOM || records.loweredSingly().size() - runOut.size() >= MOST_LOWERED)) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "too many hands were lowered one by one in the last five minutes. Lower all of the room's, or wait");
        }
        runOut.forEach(word -> feed.publish(new Entry.Removal(Entry.Removal.Kind.LOWERED_HANDS, word.key())));
        if (atMs > records.loweredAtMs(room.id(), write.participant())) {
            feed.publish(new LoweredHands(room.id(), write.participant(), atMs));
        }
        return room;
    }
}
