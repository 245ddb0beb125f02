package com.stagecast.relay.drill.fault;

import java.util.Set;
import java.util.TreeSet;

/**
 * What faults are doing to one running node.
 *
 * @param loss of datagrams, both ways
 * @param duplicate the share of what it sends that is sent twice
 * @param delayNs added to what it sends
 * @param cutFrom the nodes that it neither hears nor reaches, Raft included
 * @param syncNs how long a sync of its disk takes, or 0 for as long as it really does
 * @param byteNs how long each byte that it sends takes on its link, or 0 for no time
 * @param readNs what each datagram that it reads takes of its thread, beyond the real work
 */
public record Conditions(
        double loss,
        double duplicate,
        long delayNs,
        boolean deafToServers,
        boolean muteToListeners,
        boolean flooding,
        Set<String> cutFrom,
        long wallOffsetMs,
        long syncNs,
        long byteNs,
        long readNs) {
    public static final Conditions NONE = new Conditions(0, 0, 0, false, false, false, Set.of(), 0, 0);

    /** On a link with no cap. */
    public Conditions(
            double loss,
            double duplicate,
            long delayNs,
            boolean deafToServers,
            boolean muteToListeners,
            boolean flooding,
            Set<String> cutFrom,
            long wallOffsetMs,
            long syncNs) {
        this(loss, duplicate, delayNs, deafToServers, muteToListeners, flooding, cutFrom, wallOffsetMs, syncNs, 0, 0);
    }

    /** What a fault does to a victim that runs, given the nodes on the far side of it. */
    static Conditions of(Fault fault, Set<String> outsiders) {
        Fault.Kind kind = fault.kind();
        return new Conditions(
                kind == Fault.Kind.LOSSY ? fault.loss() : 0,
                kind == Fault.Kind.CRASH_LOOP ? fault.duplicate() : 0,
                kind == Fault.Kind.DELAY ? fault.byNs() : 0,
                kind == Fault.Kind.DEAF_TO_SERVERS,
                kind == Fault.Kind.MUTE_TO_LISTENERS,
                kind == Fault.Kind.FLOOD,
                outsiders,
                kind == Fault.Kind.CLOCK_STEP ? fault.byNs() / 1_000_000 : 0,
                kind == Fault.Kind.SLOW_DISK ? fault.byNs() : 0,
                kind == Fault.Kind.CAP ? fault.byNs() : 0,
                kind == Fault.Kind.SLOW ? fault.byNs() : 0);
    }

    /** Both at once. */
    Conditions and(Conditions other) {
        Set<String> cuts = new TreeSet<>(cutFrom);
        cuts.addAll(other.cutFrom);
        return new Conditions(
                1 - (1 - loss) * (1 - other.loss),
                Math.max(duplicate, other.duplicate),
                delayNs + other.delayNs,
                deafToServers || other.deafToServers,
                muteToListeners || other.muteToListeners,
                flooding || other.flooding,
                cuts,
                wallOffsetMs + other.wallOffsetMs,
                Math.max(syncNs, other.syncNs),
                Math.max(byteNs, other.byteNs),
                Math.max(readNs, other.readNs));
    }

    public boolean hears(String node) {
        return !deafToServers && !cutFrom.contains(node);
    }

    public boolean reaches(String node) {
        return !cutFrom.contains(node);
    }

    /** Whether what is sent to listeners leaves untouched. */
    boolean sparesListeners() {
        return loss == 0 && duplicate == 0 && delayNs == 0 && byteNs == 0 && !muteToListeners;
    }
}
