package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.control.uplink.RaisedHand;
import com.stagecast.relay.core.directory.Hand;
import com.stagecast.relay.core.directory.Seat;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hands of a cell's seats, as the voice servers have reported them to its leader. A seat's hand is that of its newest seated
 * session, at the latest turn. That needs no history, so a new leader comes to the same result.
 */
public final class RaisedHands {
    /** Each event's generation is the time at which its hand was raised. */
    public final PresenceLog events = new PresenceLog();

    private final Long2ObjectMap<InRoom> byRoom = new Long2ObjectOpenHashMap<>();

    private record Stated(long generation, Hand hand) {}

    private record InRoom(Map<String, Stated> byParticipant, NavigableSet<RaisedHand> raised) {}

    /** Takes a report that the table of seats has taken. */
    public void onReport(Seat.Report report) {
        if (report.seated() == 0 || (byRoom.isEmpty() && report.hand().turn() == 0)) {
            return;
        }
        Stated known = stated(report.seat());
        boolean isNewer = known == null
                ? report.hand().turn() != 0
                : report.seated() > known.generation
                        || (report.seated() == known.generation && report.hand().isAfter(known.hand));
        if (isNewer) {
            set(report.seat(), known, new Stated(report.seated(), report.hand()));
        }
    }

    public void onDeparture(Seat.At session) {
        Stated known = stated(session.seat());
        if (known != null && known.generation <= session.generation()) {
            set(session.seat(), known, null);
        }
    }

    /** A room's hands in the order in which they were raised, starting after one. */
    public List<RaisedHand> page(long room, RaisedHand after, int limit) {
        InRoom hands = byRoom.get(room);
        List<RaisedHand> page = new ArrayList<>();
        for (RaisedHand hand : hands == null ? Set.<RaisedHand>of() : hands.raised.tailSet(after, false)) {
            if (page.size() == limit) {
                break;
            }
            page.add(hand);
        }
        return page;
    }

    /** Those of some participants' hands that are up. */
    public List<RaisedHand> of(long room, List<String> participants) {
        return participants.stream()
                .flatMap(name -> Stream.ofNullable(stated(new Seat(room, name)))
                        .filter(known -> known.hand.isUp())
                        .map(known -> new RaisedHand(known.hand.raisedAtMs(), name)))
                .toList();
    }

    /** Lets go of rooms that have ended. */
    public void forget(LongPredicate hasEnded) {
        byRoom.keySet().removeIf(hasEnded);
        events.forget(hasEnded);
    }

    private @Nullable Stated stated(Seat seat) {
        InRoom hands = byRoom.get(seat.room());
        return hands == null ? null : hands.byParticipant.get(seat.participant());
    }

    private void set(Seat seat, @Nullable Stated before, @Nullable Stated after) {
        InRoom hands = byRoom.computeIfAbsent(seat.room(), _ -> new InRoom(new HashMap<>(), new TreeSet<>()));
        String name = seat.participant();
        long wasMs = before == null ? 0 : before.hand.raisedAtMs();
        long isMs = after == null ? 0 : after.hand.raisedAtMs();
        if (wasMs != isMs && wasMs != 0) {
            hands.raised.remove(new RaisedHand(wasMs, name));
            events.record(new PresenceLog.Event(seat.room(), name, wasMs, false));
        }
        if (wasMs != isMs && isMs != 0) {
            hands.raised.add(new RaisedHand(isMs, name));
            events.record(new PresenceLog.Event(seat.room(), name, isMs, true));
        }
        if (after != null) {
            hands.byParticipant.put(name, after);
        } else if (hands.byParticipant.remove(name) != null && hands.byParticipant.isEmpty()) {
            byRoom.remove(seat.room());
        }
    }
}
