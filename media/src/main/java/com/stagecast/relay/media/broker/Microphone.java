package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.fence.Application;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One participant's voice in one room, across restarts of their application. One source is live at a time, and each
 * new one numbers its frames from a base above everything before it, so a listener's mark never has to go back.
 */
final class Microphone {
    final long room;
    final String speaker;
    final List<Connection> connections = new ArrayList<>();

    /** Whether its speaker must hear of the floor's next change, having perhaps been told that it is theirs. */
    boolean wasToldOfFloor;

    /** Whether {@link Triage} made the hole before its next frame. Asking for those would only bring the work back. */
    boolean wasShed;

    // The CensusTaker's notes.
    int callsMissed = CensusTaker.FORGOTTEN_AFTER_CALLS;
    long spokeNs = Long.MIN_VALUE;
    int rollsToWait;

    private final Numbering numbering;
    private final ReplayWindow admitted = new ReplayWindow();

    /** The newest that has been live here, or at an earlier broker of this lane. */
    private Application application;

    /** The tenure in which that one came here without a base. It is then newer than any that a predecessor knew. */
    private long applicationBeganIn = Filing.NO_TENURE;

    private boolean hasSource;
    private long source;
    private long base;
    private Origin origin = Origin.DIRECT;

    /** When the live source last said that it had audio in time. */
    private long inTimeNs;

    /** Whether {@link #highest} says how far the live source has counted, which a newcomer to it goes by. */
    private boolean knowsCount;

    private long refusedStart;
    private long newestMediaUs;
    private long highestAtRoll;
    private long bytesSinceRoll;
    private double kbitPerS;

    Microphone(long room, String speaker, Application application, Numbering numbering) {
        this.room = room;
        this.speaker = speaker;
        this.application = application;
        this.numbering = numbering;
    }

    Application application() {
        return application;
    }

    /** A source that has left, and comes back waiting, is not live for having been so when this broker last saw it. */
    void add(Connection connection) {
        hasSource &= !connection.defers || connections.stream().anyMatch(this::isLive);
        connections.add(connection);
    }

    /**
     * Makes the connection's source the live one if it may be.
     *
     * @param mayRaise whether a source that has a base may be given a higher one, and so pass for the newest
     */
    void claim(Connection connection, long itsBase, boolean mayRaise, long nowNs) {
        connection.shownBase = itsBase;
        recall();
        if (!isLive(connection)) {
            long used = Math.max(base, highest());
            if (connection.defers || isKeptOut(connection, nowNs) || (itsBase != 0 && itsBase <= used && !mayRaise)) {
                return;
            }
            hasSource = true;
            source = connection.hello.source();
            knowsCount = itsBase <= used;
            base = itsBase > used ? itsBase : numbering.baseAbove(Math.max(used, application.base()));
        } else if (itsBase == 0 && !knowsCount) {
            knowsCount = true;
            base = numbering.baseAbove(Math.max(base, highest()));
        }
        base = Math.max(base, itsBase);
        origin = connection.hello.origin();
        inTimeNs = connection.isInTime(nowNs) ? nowNs : inTimeNs;
        if (!connection.hello.yields()) {
            if (itsBase == 0 || source != application.source()) {
                applicationBeganIn = itsBase == 0 ? numbering.tenure(room) : Filing.NO_TENURE;
            }
            application = new Application(source, base);
        }
    }

    /** Takes the bookmark's word for a later application than any that has been here, and lets go of the one that it replaced. */
    void recall() {
        Application named = numbering.applicationOf(room, speaker);
        boolean beganHere = applicationBeganIn != Filing.NO_TENURE && applicationBeganIn == numbering.tenure(room);
        if (named.isAfter(application) && named.source() != application.source() && !beganHere) {
            hasSource &= source != application.source();
            application = named;
            applicationBeganIn = Filing.NO_TENURE;
        }
    }

    boolean isKeptOut(Connection claimant, long nowNs) {
        return !isLive(claimant)
                && (wasReplaced(claimant)
                        || connections.stream()
                                .anyMatch(each -> isLive(each)
                                        ? keepsOut(each, claimant, nowNs)
                                        : hasFirstClaim(each, claimant, nowNs)));
    }

    /** That holds while its successor is away. A higher base says that the other broker saw them in the other order. */
    private boolean wasReplaced(Connection claimant) {
        return !claimant.hello.yields()
                && claimant.hello.source() != application.source()
                && claimant.shownBase != 0
                && claimant.shownBase <= application.base();
    }

    /**
     * An application replaces an encoder, and any earlier run of itself. An encoder waits for a source that has audio.
     * Between equals the higher base wins, which settles it where the two brokers have chosen differently.
     */
    private boolean keepsOut(Connection holder, Connection claimant, long nowNs) {
        boolean isNewer = claimant.shownBase > base;
        if (!claimant.hello.yields()) {
            return !holder.hello.yields() && claimant.shownBase != 0 && !isNewer;
        }
        if (!holder.isAlive(nowNs)) {
            return false;
        }
        if (holder.supply != claimant.supply) {
            return holder.supply.compareTo(claimant.supply) > 0;
        }
        return !holder.hello.yields() || !(isNewer || claimant.takesBackFrom(holder, nowNs));
    }

    /** When a source fails, another of its app has a moment to take over before a stranger may. */
    private boolean hasFirstClaim(Connection sibling, Connection claimant, long nowNs) {
        return nowNs - inTimeNs < 2 * Connection.DEAD_AFTER_NS
                && origin.isSameApp(sibling.hello.origin())
                && !origin.isSameApp(claimant.hello.origin())
                && claimant.shownBase <= base
                && claimant.hello.yields()
                && sibling.isInTime(nowNs);
    }

    /** The connection to give up for one more: that which has been silent for longest, and the live one last. */
    Connection leastNeeded() {
        return Collections.min(connections, Comparator.comparing(this::isLive).thenComparingLong(each -> each.heardNs));
    }

    /** The live source's base, for frames under this grant. */
    long baseFor(long grant, boolean mayRaise) {
        knowsCount &= numbering.carries(room);
        base = grant == 0 || !mayRaise ? base : numbering.clearOfEarlier(room, grant, source, base);
        if (source == application.source() && base > application.base()) {
            application = new Application(source, base);
        }
        return base;
    }

    /** An idle source is an edge whose encoder sends nothing, which is no sign of the speaker. */
    boolean isAttended(long nowNs) {
        return connections.stream().anyMatch(each -> isLive(each) && each.isAlive(nowNs) && each.supply != Supply.IDLE);
    }

    /** A broker that is short of CPU may call the roll before it has read the latest pings. */
    boolean wasAttendedSince(long sinceNs) {
        return connections.stream()
                .anyMatch(each -> isLive(each) && each.supply != Supply.IDLE && each.heardNs > sinceNs);
    }

    /** Whether the live source's audio is late, by its own word or because it keeps expiring on the way here. */
    boolean isLate() {
        return connections.stream().anyMatch(each -> isLive(each) && each.isLate())
                && connections.stream()
                        .noneMatch(each -> isLive(each) && each.supply == Supply.IN_TIME && !each.isLate());
    }

    /** The nodes that have brought audio of late, the live source's first. There are none if that one needs no node. */
    Stream<String> ingestNodes(long nowNs) {
        return origin.node().isEmpty()
                ? Stream.empty()
                : connections.stream()
                        .filter(each -> each.hadAudio(nowNs))
                        .sorted(Comparator.comparing(each -> !isLive(each)))
                        .map(each -> each.hello.origin().node())
                        .distinct();
    }

    boolean isLive(Connection connection) {
        return hasSource && connection.hello.source() == source;
    }

    long highest() {
        return admitted.highest();
    }

    /** Where a hole before the next frame begins. Voice servers wait for the start of a take, even if it came before its turn. */
    long nextDue() {
        return Math.max(highest() + 1, refusedStart);
    }

    void onRefused(FrameBuffer frame) {
        refusedStart = frame.startsTake() ? frame.sequence() : refusedStart;
    }

    /** That of the frame with the {@link #highest} sequence. */
    long newestMediaUs() {
        return newestMediaUs;
    }

    /** Speakers repeat frames. Late ones that are new still pass, since the voice servers wait for them. */
    boolean isNew(FrameBuffer frame) {
        return admitted.isNew(frame.sequence());
    }

    void onAdmitted(FrameBuffer frame) {
        admitted.add(frame.sequence());
        knowsCount = true;
        wasShed = false;
        newestMediaUs = frame.sequence() == highest() ? frame.mediaUs() : newestMediaUs;
        numbering.onAdmitted(room, frame, source, base, application);
        bytesSinceRoll += frame.payloadBytes();
    }

    /** Call it at each roll. Says whether any frame was admitted since the last. */
    boolean weigh() {
        boolean spoke = highest() != highestAtRoll;
        highestAtRoll = highest();
        kbitPerS += (8.0 * bytesSinceRoll * Timing.MS / SpeakerState.ROLL_CALL_NS - kbitPerS) / 4;
        bytesSinceRoll = 0;
        return spoke;
    }

    /** Smoothed over a few rolls. */
    int kbitPerS() {
        return (int) Math.round(kbitPerS);
    }
}
