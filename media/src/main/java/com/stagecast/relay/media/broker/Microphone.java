package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.source.Application;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.speak.Lateness;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One participant's voice in one room, across restarts of their application. One source is live at a time, and each
 * new one numbers its frames from a base above everything before it, so a listener's mark never has to go back.
 */
final class Microphone {
    /** More sequences than a broker that is cut off gives out before its lease ends. */
    private static final long FEW_TAKEOVERS = 16 * Checkpoint.STEP;

    final long room;
    final String speaker;
    final Numbering numbering;
    final List<Connection> connections = new ArrayList<>();

    /** Whether its speaker must hear of the floor's next change, having perhaps been told that it is theirs. */
    boolean wasToldOfFloor;

    /** For {@link Triage}, as of its last status. */
    long patienceNs = Triage.WITHOUT_FLOOR_NS;

    boolean hasConnected;

    /** Whether it is a voice of a stage that is mixed, as of its last status. */
    boolean isMixed;

    /** The grant of its track, or 0 if it is no voice, as of its last status. */
    long trackGrant;

    /** Kept only for a voice. */
    final UsualAge usualAge = new UsualAge();

    /** For {@link SourceWatch}: until then its sessions outlast their room. */
    long heardOutUntilNs = Long.MIN_VALUE;

    // The CensusTaker's notes.
    int callsMissed = CensusTaker.FORGOTTEN_AFTER_CALLS;
    long soundedNs = Long.MIN_VALUE;
    final CensusTaker.Naming naming = new CensusTaker.Naming();

    private final ReplayWindow admitted = new ReplayWindow();

    private final StrayMarks strayMarks = new StrayMarks();
    private long otherTenure;
    private long admittedUnder;

    /** When a server last complained that this lane brings it nothing to play. */
    private long missedNs = Long.MIN_VALUE;

    private boolean hasSource;
    private long source;
    private long base;
    private Origin origin = Origin.DIRECT;

    /** When the live source last said that it had audio in time. */
    private long inTimeNs;

    /** Whether {@link #highest} says how far the live source has counted, which a newcomer to it goes by. */
    private boolean knowsCount;

    /** Whether the live source has taken the air here since the registry last answered. */
    private boolean unconfirmed;

    /** Whether it is also an application that came without a base. */
    private boolean beganHere;

    /** Whether the live source needs a higher base, as soon as it may be given one. */
    private boolean outranked;

    /** Whether the live source was a backup, and took over from one that had been heard. */
    private boolean tookOver;

    private boolean soundedSinceRoll;
    private long refusedStart;
    private long newestMediaUs;
    private long highestAtRoll;
    private long bytesSinceRoll;
    private double kbitPerS;

    Microphone(long room, String speaker, Numbering numbering) {
        this.room = room;
        this.speaker = speaker;
        this.numbering = numbering;
        otherTenure = numbering.otherTenure();
    }

    /** A source that has left, and comes back waiting, is not live for having been so when this broker last saw it. */
    void add(Connection connection, long nowNs) {
        recall();
        hasSource &= !connection.defers || connections.stream().anyMatch(this::isLive);
        boolean mayBeReplaced = connection.hello.base() != 0;
        if (numbering.checkTenure()
                || (connections.stream().allMatch(Connection::isMonitor) && (mayBeReplaced || !numbering.isRead()))) {
            readCheckpoint(nowNs);
        }
        hasConnected = true;
        connections.add(connection);
    }

    /** Its speaker is likely to connect soon. */
    void expect(long nowNs) {
        if (numbering.checkTenure()) {
            readCheckpoint(nowNs);
        }
    }

    /** For any change that may have given the room another broker. */
    void checkTenure(long nowNs) {
        long before = otherTenure;
        otherTenure = numbering.otherTenure();
        // The other broker's source may have gone with it, and not every kind of listener can complain.
        outranked |= otherTenure != before
                && hasSource
                && numbering.known().source() != source
                && numbering.known().sequence() > reached()
                && mayBeRaised();
        if (numbering.checkTenure()) {
            knowsCount = false;
            if (!connections.isEmpty()) {
                readCheckpoint(nowNs);
            }
        }
    }

    private void readCheckpoint(long nowNs) {
        unconfirmed = true;
        numbering.read(nowNs);
    }

    /**
     * Whether the connection gets no answer and no air until the registry's checkpoint is here. With the registry down, that
     * holds only for an application that would end one which has begun since, for their bases cannot be compared.
     */
    boolean mustWait(Connection connection, long nowNs) {
        if (numbering.isRead()) {
            return false;
        }
        boolean returns = !connection.hello.yields() && connection.hello.base() != 0 && !isLive(connection);
        return (numbering.awaitsRegistry(nowNs) && !connection.cameOnAir())
                || (returns
                        && hasNewApplication(nowNs)
                        && connection.hello.base() > application().base());
    }

    /** Makes the connection's source the live one if it may be. Only a broker that is sure of its slot gives out bases. */
    void claim(Connection connection, Lease lease, long nowNs) {
        boolean isLeased = lease.isHeld(nowNs) && numbering.isCarried() && numbering.hasBasesLeft();
        connection.compare(beatsLiveSource(connection, each -> arrivesBetter(connection, each, lease, nowNs)), nowNs);
        noteOvertaken(nowNs);

        // A source that was replaced must not be raised above its successor by a broker that merely does not hear that
        // one.
        boolean mayNumber = isLeased && !connection.mayBeReplaced;
        long shown = connection.shownBase;
        connection.isContender = !isLive(connection) && connection.hello.yields() && connection.supply != Supply.IDLE;
        if (!isLive(connection)) {
            connection.hasWaited |= connection.hello.yields() && isAttended(nowNs);
            if (!connection.hello.yields() && isLeased) {
                outrankIfEarlier(new Application(connection.hello.source(), shown));
            }
            boolean keepsBase = isAboveAllOthers(connection)
                    && !(connection.mayBeReplaced
                            && numbering.overrules(application().base(), shown));
            if (connection.isContender && !lease.hasFarVoters()) {
                mayNumber &= isInTouchSinceLoss(lease, nowNs);
            }
            if ((connection.defers && !isNeededHere(connection, nowNs))
                    || mayBeStale(connection)
                    || makesWay(connection, nowNs)
                    || isKeptOut(connection, nowNs)
                    || !(keepsBase || mayNumber)) {
                return;
            }
            Origin its = connection.hello.origin();
            if (source != connection.hello.source()) {
                tookOver = connection.hasWaited && highest() != 0 && (its.app() == 0 || its.backup());
            }
            hasSource = true;
            source = connection.hello.source();
            unconfirmed = true;
            beganHere = shown == 0 && !connection.hello.yields();
            outranked = !keepsBase;
            knowsCount = !keepsBase;
            noteOvertaken(nowNs);
        } else if (shown == 0 && !knowsCount) {
            knowsCount = true;
            outranked = true;
        }
        connection.isContender = false;
        if (connection.alone && connection.hello.yields() && lease.hasFarVoters()) {
            passLostContenders(lease, nowNs);
        }
        outranked &= numbering.known().reaches(shown);
        base = Math.max(outranked && mayNumber ? numbering.nextBase(shown) : base, shown);
        outranked &= !mayNumber;
        origin = connection.hello.origin();
        inTimeNs = connection.isInTime(nowNs) ? nowNs : inTimeNs;
        Application application = connection.hello.yields() ? Application.NONE : new Application(source, base);
        numbering.add(new Checkpoint(base, source, base, application));
        numbering.onLive(connection.cameOnAir());
        if (numbering.mayLackThePast()) {
            strayMarks.onPastMissing();
        } else if (connection.alone && numbering.otherTenure() != Filing.NO_TENURE) {
            strayMarks.onAlone();
        }
    }

    /**
     * A broker that has lost its live source may itself be what is cut off. It would then number another for the few listeners that it
     * still reaches, who would drop the real one wherever they went. So it first has its lease renewed.
     */
    private boolean isInTouchSinceLoss(Lease lease, long nowNs) {
        long overdueAtNs = connections.stream()
                .filter(this::isLive)
                .mapToLong(Connection::overdueAtNs)
                .max()
                .orElse(Long.MAX_VALUE);
        lease.renewSince(overdueAtNs);
        return nowNs < overdueAtNs || lease.isRenewedSince(overdueAtNs);
    }

    /**
     * Whether the live source comes far too late, or is lost to a lane that a server or a mixer may depend on. That the other broker
     * hears it is then no reason for a source to wait.
     */
    private boolean isNeededHere(Connection claimant, long nowNs) {
        return claimant.supply != Supply.IDLE
                && beatsLiveSource(
                        claimant,
                        each -> each.isAlive(nowNs)
                                ? claimant.hasProvedBetter(each, nowNs)
                                        && claimant.arrival.overtakes(
                                                each.arrival, Lateness.IN_TIME_NS + each.distanceNs())
                                : each.hello.yields()
                                        && (trackGrant != 0 || missedNs > nowNs - SpeakerState.LOST_AFTER_NS)
                                        && claimant.hasBeenHeardSince(each.overdueAtNs()));
    }

    /**
     * An application may be silent on purpose, so only its lateness counts against it. A broker whose voters are late too is
     * itself the slow one, and must not take voices from all the room's listeners.
     */
    private boolean arrivesBetter(Connection claimant, Connection live, Lease lease, long nowNs) {
        if (lease.isSlow() && live.isAlive(nowNs) && claimant.arrival.hasFewerVoicesThan(live.arrival)) {
            return false;
        }
        return live.hello.yields()
                ? !live.isAlive(nowNs) || claimant.arrival.isBetterThan(live.arrival, inTimeUpToNs(live))
                : claimant.arrival.overtakes(live.arrival, inTimeUpToNs(live));
    }

    private void noteOvertaken(long nowNs) {
        for (Connection each : connections) {
            if (!each.hello.yields()
                    && !isLive(each)
                    && connections.stream()
                            .anyMatch(
                                    live -> isLive(live) && live.arrival.overtakes(each.arrival, inTimeUpToNs(each)))) {
                each.onOvertaken(nowNs);
            }
        }
    }

    /** Whether this is an application that has been late, and leaves the air to a backup that is well. */
    private boolean makesWay(Connection claimant, long nowNs) {
        return claimant.wasLatelyOvertaken(nowNs)
                && connections.stream()
                        .anyMatch(each -> isLive(each)
                                && each.hello.yields()
                                && each.isInTime(nowNs)
                                && !claimant.arrival.overtakes(each.arrival, inTimeUpToNs(each)));
    }

    /** Whether the live source is here, and a waiting one that yields beats each of its connections. */
    private boolean beatsLiveSource(Connection claimant, Predicate<Connection> beats) {
        return claimant.hello.yields()
                && !isLive(claimant)
                && connections.stream().anyMatch(this::isLive)
                && connections.stream().filter(this::isLive).allMatch(beats);
    }

    /**
     * With far voters a takeover cannot wait for a lease, so a contender that has vanished with the other broker may be on air
     * there. The broker whose lease is renewed has the listeners in the end, and so numbers its source past that one.
     */
    private void passLostContenders(Lease lease, long nowNs) {
        for (Connection each : connections) {
            if (each.isContender && !isLive(each) && !each.isAlive(nowNs)) {
                lease.renewSince(each.overdueAtNs());
                if (lease.isRenewedSince(each.overdueAtNs())) {
                    each.isContender = false;
                    raiseAbove(numbering.known().sequence() + FEW_TAKEOVERS);
                }
            }
        }
    }

    private void raiseAbove(long sequence) {
        recall();
        numbering.add(new Checkpoint(sequence, source, base, Application.NONE));
        outranked = true;
    }

    private long inTimeUpToNs(Connection from) {
        return (isMixed ? Lateness.IN_TIME_FOR_MIX_NS : Lateness.IN_TIME_NS) + from.distanceNs();
    }

    /** Whether listeners' marks under this grant count its frames. */
    boolean wasAiredUnder(long grant) {
        return hasSource && grant == (trackGrant != 0 ? trackGrant : admittedUnder);
    }

    void onMissed(long nowNs) {
        missedNs = nowNs;
    }

    /** Says whether the live source is to get a higher base. A slow broker's must not shut out one that is still on air. */
    boolean onComplaint(Complaint complaint, Lease lease, long nowNs) {
        if (outranked || !mayBeRaised() || (lease.isSlow() && hasRivalOnAir(nowNs))) {
            return false;
        }
        // An application that the other broker does not air may have been replaced there.
        boolean mayGuess = connections.stream()
                .anyMatch(each ->
                        isLive(each) && each.isAlive(nowNs) && (each.hello.yields() || (each.offers && !each.alone)));
        long mark = strayMarks.toPass(complaint, reached(), numbering.known().sequence(), mayGuess, nowNs);
        if (mark != 0) {
            raiseAbove(mark);
        }
        return outranked;
    }

    /** Whether another source says that the other broker airs it, under a higher base. */
    private boolean hasRivalOnAir(long nowNs) {
        return connections.stream()
                .anyMatch(each -> !isLive(each) && each.isAlive(nowNs) && !each.alone && each.shownBase > base);
    }

    /** An application that has a successor must stay below it. */
    private boolean mayBeRaised() {
        return connections.stream()
                .anyMatch(each -> isLive(each)
                        && (each.hello.yields() || (source == application().source() && !each.mayBeReplaced)));
    }

    private long reached() {
        return Math.max(base, highest());
    }

    /** A hello is repeated unchanged for seconds, so only a ping shows that an application which would replace another is new. */
    private boolean mayBeStale(Connection claimant) {
        return !claimant.hello.yields()
                && claimant.shownBase == 0
                && !claimant.hasPinged
                && application().base() != 0
                && application().source() != claimant.hello.source();
    }

    private boolean isAboveAllOthers(Connection claimant) {
        Checkpoint known = numbering.known();
        boolean wasLast = known.source() == claimant.hello.source() && claimant.shownBase >= known.base();
        return claimant.shownBase > Math.max(base, highest()) && (wasLast || !known.reaches(claimant.shownBase));
    }

    /** Takes the registry's checkpoint, and says whether that may be news to a source. */
    boolean onFiled(Checkpoint filed, long nowNs) {
        boolean isNews = weighAgainst(filed, nowNs) || !numbering.isRead();
        outranked |= numbering.onFiled(filed);
        unconfirmed = false;
        beganHere = false;
        return isNews || outranked;
    }

    /** The same for the copy that the cells have kept. */
    boolean onCellsCopy(Checkpoint copy, long nowNs) {
        boolean isNews = weighAgainst(copy, nowNs);
        numbering.add(copy);
        return isNews;
    }

    /**
     * A source that was numbered in ignorance of this checkpoint goes above it. Any other stays as it is: two that each
     * reach only one broker would otherwise take the air from each other without end.
     */
    private boolean weighAgainst(Checkpoint told, long nowNs) {
        recall();
        boolean renumbered = outrankIfEarlier(told.application());
        boolean collides =
                unconfirmed && told.source() != source && told.sequence() / Checkpoint.STEP == base / Checkpoint.STEP;
        if (!hasSource || (numbering.known().includes(told) && !collides)) {
            return renumbered;
        }
        Application rival = told.application();
        if (source == application().source()
                && rival.source() != source
                && rival.base() >= application().base()) {
            hasSource = hasNewApplication(nowNs);
            if (hasSource) {
                numbering.add(told);
                base = numbering.nextBase(base);
                numbering.add(new Checkpoint(base, source, base, new Application(source, base)));
            }
        } else if (unconfirmed && told.reaches(base)) {
            outranked |= told.source() != source || numbering.mayLackThePast();
        }
        return true;
    }

    /** An application that began later, but was numbered in ignorance of this rival, goes above it. */
    private boolean outrankIfEarlier(Application rival) {
        Application newest = application();
        if (!numbering.overrules(newest.base(), rival.base())
                || rival.source() == newest.source()
                || rival.base() < newest.base()) {
            return false;
        }
        numbering.add(new Checkpoint(rival.base(), rival.source(), rival.base(), Application.NONE));
        long above = numbering.nextBase(newest.base());
        numbering.add(new Checkpoint(above, newest.source(), above, new Application(newest.source(), above)));
        outranked = true;
        return true;
    }

    /** Whether the live source is an application that began here, and so is later than any that the registry knew. */
    private boolean hasNewApplication(long nowNs) {
        return beganHere && connections.stream().anyMatch(each -> isLive(each) && each.isAlive(nowNs));
    }

    private Application application() {
        return numbering.known().application();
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
                && claimant.hello.source() != application().source()
                && claimant.shownBase != 0
                && claimant.shownBase <= application().base()
                && !numbering.overrules(claimant.shownBase, application().base());
    }

    /**
     * An application replaces an encoder, and any earlier run of itself. An encoder waits for a source that has audio.
     * Of two encoders or mixers, what arrives here counts for more than what they say of themselves.
     * Between equals the higher base wins, which settles it where the two brokers have chosen differently.
     */
    private boolean keepsOut(Connection holder, Connection claimant, long nowNs) {
        boolean isNewer = claimant.shownBase > base;
        if (!claimant.hello.yields()) {
            return !holder.hello.yields()
                    && claimant.shownBase != 0
                    && !isNewer
                    && !numbering.overrules(claimant.shownBase, base);
        }
        if (!holder.isAlive(nowNs)) {
            return false;
        }
        if (claimant.hasProvedBetter(holder, nowNs)) {
            return false;
        }
        if (holder.arrival.isBetterThan(claimant.arrival, inTimeUpToNs(claimant))) {
            return true;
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

    /**
     * Where the connection's sequences start, or 0 if its source must wait. An application that only makes way keeps its old base,
     * since it would take 0 for the loss of the floor.
     */
    long baseOf(Connection connection, long nowNs) {
        return isLive(connection)
                ? base
                : connection.wasLatelyOvertaken(nowNs) && !wasReplaced(connection) ? connection.shownBase : 0;
    }

    /** An idle source is an edge whose encoder sends nothing, which is no sign of the speaker. */
    boolean isAttended(long nowNs) {
        return connections.stream().anyMatch(each -> isLive(each) && each.isAlive(nowNs) && each.supply != Supply.IDLE);
    }

    boolean hasMonitor(long nowNs) {
        return connections.stream().anyMatch(each -> each.isMonitor() && each.isAlive(nowNs));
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

    /** The nodes that have brought audio of late, the live source's first. There are none if that one or a backup needs no node. */
    Stream<String> ingestNodes(long nowNs) {
        boolean hasDirectBackup = connections.stream()
                .anyMatch(each -> each.hello.yields()
                        && each.hadAudio(nowNs)
                        && each.hello.origin().node().isEmpty());
        return origin.node().isEmpty() || hasDirectBackup
                ? Stream.empty()
                : connections.stream()
                        .filter(each -> each.hadAudio(nowNs))
                        .sorted(Comparator.comparing(each -> !isLive(each)))
                        .map(each -> each.hello.origin().node())
                        .distinct();
    }

    /** Empty for an application with no backup, which is the usual case. */
    List<Census.Source> sources(long nowNs) {
        if (connections.stream().anyMatch(this::isSoleApplication)) {
            return List.of();
        }
        return connections.stream()
                .filter(each -> nowNs - each.heardNs < SpeakerState.LOST_AFTER_NS && !each.onlyHears())
                .map(each -> new Census.Source(
                        each.hello.source(), each.hello.origin().node(), isLive(each), isLive(each) && tookOver))
                .distinct()
                .toList();
    }

    boolean isLive(Connection connection) {
        return hasSource && connection.hello.source() == source;
    }

    /** Whether an application has no rival here. One that has dialled again leaves its former connection behind for seconds. */
    boolean isSoleApplication(Connection connection) {
        for (int i = 0; i < connections.size(); i++) {
            SpeakMessage.Hello hello = connections.get(i).hello;
            if (!connections.get(i).isMonitor() && (hello.yields() || hello.source() != connection.hello.source())) {
                return false;
            }
        }
        return true;
    }

    /** Brings what has been admitted up to date, before this connection's frames are judged by it. */
    void closeFlowsBeside(Connection connection) {
        for (int i = 0; i < connections.size(); i++) {
            if (!connections.get(i).equals(connection)) {
                connections.get(i).flow.close();
            }
        }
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
        admittedUnder = frame.grant();
        knowsCount = true;

        newestMediaUs = frame.sequence() == highest() ? frame.mediaUs() : newestMediaUs;
        numbering.onAdmitted(frame, source, base);
        bytesSinceRoll += frame.payloadBytes();
        soundedSinceRoll = soundedSinceRoll || !frame.isSilent();
    }

    /** Closes its {@link Flow}, so that the next frame is judged afresh. */
    private void recall() {
        connections.forEach(each -> each.flow.close());
    }

    void copyAdmittedTo(ReplayWindow window) {
        window.set(admitted);
    }

    /** Its {@link Flow} has admitted more frames. */
    void onFlowed(ReplayWindow window, long mediaUs, long bytes, boolean sounded) {
        soundedSinceRoll |= sounded;
        if (window.highest() >= highest()) {
            admitted.set(window);
            newestMediaUs = mediaUs;
        }
        bytesSinceRoll += bytes;
    }

    /** Call it at each roll. Says whether any frame was admitted since the last. */
    boolean weigh(long nowNs) {
        boolean spoke = highest() != highestAtRoll;
        soundedNs = soundedSinceRoll || (spoke && soundedNs == Long.MIN_VALUE) ? nowNs : soundedNs;
        soundedSinceRoll = false;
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
