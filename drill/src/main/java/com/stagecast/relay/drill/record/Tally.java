package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.drill.scenario.Key;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * What some of a drill's clients saw. Each thread fills its own; they add up to a host's, and those to the run's. Its
 * size does not depend on the number of listeners or frames.
 */
public final class Tally {
    private static final int EXAMPLES = 5;

    public final Map<Key, Long> counts = new EnumMap<>(Key.class);
    public final Map<Key, List<Finding>> examples = new EnumMap<>(Key.class);
    public final Map<Key, Finding> worst = new EnumMap<>(Key.class);
    public final SortedMap<String, CellTally> cells = new TreeMap<>();

    /** Only in a drill with browsers. */
    public final Map<Client, ClientTally> clients = new EnumMap<>(Client.class);

    /** Its gap leaves out listeners who have changed cells. */
    public final ClientTally mainRooms = new ClientTally();

    public final SortedMap<Integer, Reigns> reignsByRoom = new TreeMap<>();

    /** The worst values in each fault, by its place in the scenario. */
    public final SortedMap<Integer, Tally> byFault = new TreeMap<>();

    public final MessageTally messages = new MessageTally();
    /** In the order of {@link ReactionCheck#NAMES}. */
    public final SortedMap<Integer, List<ReactionTally>> reactionsByRoom = new TreeMap<>();

    public final HandTally hands = new HandTally();
    /** Before this, the cluster was at a level that has neither messages nor hands. */
    public long levelRaisedNs = Long.MIN_VALUE;

    public final Waits waits = new Waits();

    /** The ages of frames that were played in time but close to the limit, where the hosts' clock error matters. */
    public final Histogram nearlyLate = Histograms.withDigits(3);

    public final Histogram controlCalls = Histograms.withDigits(2);
    /** Every wait for a first frame, and every long gap in a fault, by a name that says which. */
    public final SortedMap<String, Histogram> singleWaits = new TreeMap<>();

    /** By the event or the fault that made listeners join, and by how long they took. */
    public final SortedMap<String, JoinSteps> joinSteps = new TreeMap<>();

    public final Map<Sum, Long> sums = new EnumMap<>(Sum.class);

    /** How many listeners wanted to hear, and how many had a seat, at the end of each period. */
    public final SortedMap<Integer, Long> present = new TreeMap<>();

    public final SortedMap<Integer, Long> seated = new TreeMap<>();

    /** The furthest that a thread of simulated clients fell behind in each period. */
    public final SortedMap<Integer, Long> lagNs = new TreeMap<>();

    /** How many listeners got audio datagrams at an address of their own, by the server that first sent them. */
    public final SortedMap<String, Long> listenersByServer = new TreeMap<>();

    public final List<OffAir> offAir = new ArrayList<>();
    public final List<Handoff> handoffs = new ArrayList<>();
    public final SortedMap<String, Move> moves = new TreeMap<>();

    /** How long each added cell took to serve a listener, by its event's place in the scenario. */
    public final SortedMap<Integer, Long> servingNsByEvent = new TreeMap<>();

    /** One of those who are counted in {@link Sum#NEVER_HEARD}. */
    public Finding neverHeard = Finding.of(0);

    /** When the last listener that had to wait for a seat heard, or gave up. */
    public long overloadEndedNs;

    /** The longest that a newcomer's key exchange waited for its thread. The relay is charged with that time. */
    public long keyExchangeWaitNs;

    /** Totals from which report values are worked out. */
    public enum Sum {
        LOSSY_PLAYED,
        LOSSY_MISSED,
        /** Frames in the datagrams that lossy links lost. */
        LOSSY_LOST_BY_LINK,
        /** Frames that were owed to the seated under overload, and those of them that were played. */
        OVERLOAD_OWED,
        OVERLOAD_PLAYED,
        /** The same in the dips of a shared link. */
        DIP_OWED,
        DIP_PLAYED,
        NEVER_HEARD,
        /** Places in audiences that were played, which shows a host whose record is missing. */
        PLACES,
        /** The time that listeners were present, and the part of it for which their host stood still. */
        LISTENER_MS,
        EXCUSED_LISTENER_MS,
        SOUND_CHECK_FRAMES,
        OPERATIONS_CHECKED,
        ASSIGNMENTS_CHECKED
    }

    /** A time in which a room owed its listeners nothing, since its floor was changing hands or its speaker was down. */
    public record OffAir(int room, long fromNs, long toNs) {}

    /**
     * A change of speaker.
     *
     * @param grant the new speaker's, or 0 if it never got the floor
     * @param onAirNs when the new speaker sent its first frame, or when the wait for that ended
     */
    public record Handoff(int room, long requestedNs, long grant, long onAirNs) {}

    /** Listeners who left a server at about the same time without asking to; if {@code evicted}, for no seat at all. */
    public record Move(Who who, long atNs, boolean evicted, long listeners) {
        Move plus(Move other) {
            return new Move(who, atNs, evicted, listeners + other.listeners);
        }
    }

    public void count(Key key, long atNs, String what) {
        count(key, 1, atNs, what);
    }

    public void count(Key key, long times, long atNs, String what) {
        counts.merge(key, times, Long::sum);
        addExample(key, new Finding(times, atNs, what));
    }

    public boolean isWorst(Key key, double value) {
        Finding known = worst.get(key);
        return known == null || (key.isLowerLimit() ? value < known.value() : value > known.value());
    }

    /** Keeps the worst value of a key. {@code what} is only turned into text if this is the worst so far. */
    public void measure(Key key, double value, long atNs, Object what) {
        if (isWorst(key, value)) {
            worst.put(key, new Finding(value, atNs, what.toString()));
        }
    }

    public void add(Sum sum, long amount) {
        sums.merge(sum, amount, Long::sum);
    }

    public long get(Sum sum) {
        return sums.getOrDefault(sum, 0L);
    }

    /** The share of the listeners' time that their hosts' stalls excused. */
    public double excusedShare() {
        return (double) get(Sum.EXCUSED_LISTENER_MS) / Math.max(1, get(Sum.LISTENER_MS));
    }

    public void moved(Who from, long atNs, boolean evicted) {
        moves.merge(
                from.server() + " " + atNs / 1_000_000_000 + " " + evicted,
                new Move(from, atNs, evicted, 1),
                Move::plus);
    }

    public void add(Tally other) {
        addCounts(counts, other.counts);
        addCounts(sums, other.sums);
        addCounts(present, other.present);
        addCounts(seated, other.seated);
        other.lagNs.forEach((period, ns) -> lagNs.merge(period, ns, Math::max));
        addCounts(listenersByServer, other.listenersByServer);
        other.examples.forEach((key, findings) -> findings.forEach(finding -> addExample(key, finding)));
        other.worst.forEach((key, finding) -> measure(key, finding.value(), finding.atNs(), finding.what()));
        other.cells.forEach((name, cell) -> cell(name).add(cell));
        other.clients.forEach((client, tally) -> client(client).add(tally));
        mainRooms.add(other.mainRooms);
        messages.add(other.messages);
        other.reactionsByRoom.forEach((room, byName) -> {
            for (int name = 0; name < byName.size(); name++) {
                reactions(room).get(name).add(byName.get(name));
            }
        });
        hands.add(other.hands);
        levelRaisedNs = Math.max(levelRaisedNs, other.levelRaisedNs);
        other.reignsByRoom.forEach((room, reigns) -> reigns(room).add(reigns));
        other.byFault.forEach((fault, tally) -> ofFault(fault).add(tally));
        other.waits.all().forEach(waits::add);
        other.moves.forEach((key, move) -> moves.merge(key, move, Move::plus));
        other.singleWaits.forEach((name, times) -> singleWaits(name).add(times));
        other.joinSteps.forEach((name, steps) -> joinSteps(name).add(steps));
        neverHeard = neverHeard.what().isEmpty() ? other.neverHeard : neverHeard;
        nearlyLate.add(other.nearlyLate);
        controlCalls.add(other.controlCalls);
        servingNsByEvent.putAll(other.servingNsByEvent);
        offAir.addAll(other.offAir);
        handoffs.addAll(other.handoffs);
        overloadEndedNs = Math.max(overloadEndedNs, other.overloadEndedNs);
        keyExchangeWaitNs = Math.max(keyExchangeWaitNs, other.keyExchangeWaitNs);
    }

    public CellTally cell(String name) {
        return cells.computeIfAbsent(name, _ -> new CellTally());
    }

    Histogram singleWaits(String name) {
        return singleWaits.computeIfAbsent(name, _ -> Histograms.withDigits(2));
    }

    JoinSteps joinSteps(String name) {
        return joinSteps.computeIfAbsent(name, _ -> new JoinSteps());
    }

    ClientTally client(Client client) {
        return clients.computeIfAbsent(client, _ -> new ClientTally());
    }

    Tally ofFault(int fault) {
        return byFault.computeIfAbsent(fault, _ -> new Tally());
    }

    List<ReactionTally> reactions(int room) {
        return reactionsByRoom.computeIfAbsent(
                room,
                _ -> ReactionCheck.NAMES.stream().map(_ -> new ReactionTally()).toList());
    }

    Reigns reigns(int room) {
        return reignsByRoom.computeIfAbsent(room, _ -> new Reigns());
    }

    private void addExample(Key key, Finding finding) {
        List<Finding> known = examples.computeIfAbsent(key, _ -> new ArrayList<>());
        if (known.size() < EXAMPLES) {
            known.add(finding);
        }
    }

    private static <K> void addCounts(Map<K, Long> into, Map<K, Long> more) {
        more.forEach((key, count) -> into.merge(key, count, Long::sum));
    }
}
