package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who may be heard in a room. That is the floor's holder, except under a {@link Notice}: then the last holder talks on
 * until a deadline that this broker promises to the registry, and the successor starts at the time that the notice gives.
 *
 * <p>A restart forgets a promise. So only a broker that had a lease when the notice came lets a holder talk on: no
 * promise is asked for until every new lease carries the notice. For any other, the registry gives notice again.
 */
final class Airtime {
    private static final long NEVER = Long.MAX_VALUE;

    /** A holdover delays the successor, so it is timed to arrive when a promise is nearly as old as a frame's life. */
    private static final long HOLDOVER_LEAD_NS = 100 * Timing.MS;

    private final Env env;
    private final Catalog catalog;
    private final ClusterClock clock;
    private final Lease lease;
    private final Holds holds;
    private final Long2ObjectMap<List<Turn>> byRoom = new Long2ObjectLinkedOpenHashMap<>();

    private final Queue<Opening> openings = new PriorityQueue<>(Comparator.comparingLong(Opening::atNs));
    private BiConsumer<Room, Start> onScheduled = (_, _) -> {};
    private long missedUpTo;

    /** The grant that a speaker has, or 0, and the catalog version in which that is the floor. */
    record Standing(long version, long grant) {}

    /** When to look at a room again, for a turn that may then begin. */
    private record Opening(long atNs, long room) {}

    /** One speaker's time on the air, in a room under notice. */
    private static final class Turn {
        final String speaker;
        final long grant;
        boolean open;
        long opensAtNs = NEVER;
        boolean told;
        long roundTripNs = NEVER;
        long fence = NEVER;
        long deadlineNs = NEVER;
        long promisedNs;
        long holdsOverFromNs;
        long offeredNs;
        long promisedTo;
        boolean mayExtend;
        boolean mayHoldOver;
        /** Its own, if it began under a notice. */
        @Nullable
        Start start;
        /** Its successor's, once it has a fence. */
        @Nullable
        Start next;

        Turn(String speaker, long grant) {
            this.speaker = speaker;
            this.grant = grant;
        }

        long tellAtNs() {
            return opensAtNs == NEVER || roundTripNs == NEVER ? NEVER : opensAtNs - roundTripNs;
        }
    }

    Airtime(Env env, Mesh mesh, Lease lease, Holds holds) {
        this.holds = holds;
        this.env = env;
        catalog = mesh.catalog();
        clock = mesh.clock();
        this.lease = lease;
        mesh.feed().watch(this::onChange);
    }

    /** Calls back when a room's wait has come. */
    void onScheduled(BiConsumer<Room, Start> hearer) {
        onScheduled = hearer;
    }

    /** Says whether the frame's speaker has the turn, and cuts the frame's life to the turn's deadline. */
    boolean admit(Room room, long epoch, String speaker, FrameBuffer frame) {
        return admit(room, epoch, speaker, frame, true);
    }

    /** The same for a frame that stands for messages. A holder who is silent gets no holdover by it. */
    boolean admitUnspoken(Room room, long epoch, String speaker, FrameBuffer frame) {
        return admit(room, epoch, speaker, frame, false);
    }

    private boolean admit(Room room, long epoch, String speaker, FrameBuffer frame, boolean isSpoken) {
        if (!room.notice().isGiven()) {
            return room.floor().isHeldBy(speaker) && room.floor().grant() == frame.grant();
        }
        for (Turn turn : turnsOf(room.id())) {
            // The registry asks nothing of a broker that got its slot after the fence.
            if (turn.open && turn.grant == frame.grant() && turn.speaker.equals(speaker) && epoch < turn.fence) {
                long now = env.nowNs();
                turn.offeredNs = isSpoken ? now : turn.offeredNs;
                if (!room.fastHandoff()) {
                    frame.expireBy(turn.deadlineNs);
                }
                return now < turn.deadlineNs;
            }
        }
        return false;
    }

    /** A speaker believes the highest version, so a broker that has yet to open a turn cannot contradict one that has. */
    Standing standing(Room room, String speaker) {
        Standing own = holderStanding(room, speaker);
        Stage.Voice voice = own.grant() == 0 ? room.stage().voice(speaker) : null;
        return voice == null || floorGrantFor(room, voice) == 0 ? own : new Standing(own.version(), voice.grant());
    }

    /** The grant under which this voice is mixed now, or 0. A newcomer waits for any hand-off that brought it on. */
    long floorGrantFor(Room room, Stage.Voice voice) {
        long grant = holderStanding(room, Names.STAGE).grant();
        return grant >= voice.grant() && grant < voice.endGrant() ? grant : 0;
    }

    private Standing holderStanding(Room room, String speaker) {
        if (!room.notice().isGiven()) {
            return new Standing(
                    catalog.version(),
                    room.floor().isHeldBy(speaker) ? room.floor().grant() : 0);
        }
        Turn turn = toldOrOnAir(room, speaker);
        return turn == null
                ? new Standing(0, 0)
                : new Standing(
                        Math.min(catalog.version(), turn.fence - 1), turn.speaker.equals(speaker) ? turn.grant : 0);
    }

    /** Null unless the room is under notice. */
    SpeakMessage.@Nullable Forecast forecast(Room room, String speaker) {
        if (!room.notice().isGiven()) {
            return null;
        }
        Cue cue = Cue.NONE;
        if (room.notice().isCued() && concerns(room, speaker)) {
            cue = speaker.equals(room.floor().speaker()) ? Cue.GAINS_FLOOR : Cue.LOSES_FLOOR;
        }
        return new SpeakMessage.Forecast(catalog.version(), cue, untilCueNs(room) / Timing.MS);
    }

    long untilCueNs(Room room) {
        return room.notice().untilCueNs(clock.nowMs());
    }

    /** A successor is told of its turn a round trip early, so that its first frame arrives as the turn opens. */
    void onRoundTrip(long room, String speaker, long roundTripNs) {
        for (Turn turn : turnsOf(room)) {
            if (!turn.open && turn.speaker.equals(speaker)) {
                turn.roundTripNs = Math.min(turn.roundTripNs, roundTripNs);
                awaitOpening(room, turn);
            }
        }
    }

    /** Whom the room's listeners are waiting to hear. */
    String speakerOf(Room room) {
        Turn turn = onAir(room);
        return turn == null ? room.floor().speaker() : turn.speaker;
    }

    /** Whether the speaker is on air, or has been granted the floor. */
    boolean concerns(Room room, String speaker) {
        return speaker.equals(room.floor().speaker())
                || speaker.equals(speakerOf(room))
                || room.stage().voice(speaker) != null;
    }

    /**
     * Gives each turn before the fence a deadline, or moves it as asked.
     *
     * @param firstNs the deadline for a turn that has none
     * @param mayTalk whether a speaker has use for a holdover
     * @return the latest of their deadlines and {@code firstNs}
     */
    long close(FenceMessage.Close close, long firstNs, Predicate<String> mayTalk) {
        long latestNs = firstNs;
        for (Turn turn : turnsOf(close.room())) {
            if (turn.fence <= close.version()) {
                if (turn.deadlineNs == NEVER) {
                    turn.deadlineNs = firstNs;
                    turn.promisedNs = env.nowNs();
                    turn.holdsOverFromNs = turn.promisedNs + Timing.MAX_AGE_NS - HOLDOVER_LEAD_NS - lease.roundTripNs();
                    turn.promisedTo = close.asker();
                    turn.mayExtend = true;
                    turn.mayHoldOver = mayTalk.test(turn.speaker);
                }
                // Each asker counts on the deadline moving only at its own word, so with two it never moves.
                turn.mayExtend &= turn.promisedTo == close.asker();
                if (turn.mayExtend) {
                    turn.deadlineNs = Math.max(turn.deadlineNs, close.untilNs());
                }
                latestNs = Math.max(latestNs, turn.deadlineNs);
                awaitOpening(close.room(), turn); // it may only now have time left
            }
        }
        return latestNs;
    }

    boolean mayHoldOver(long room) {
        return turnsOf(room).stream().anyMatch(turn -> turn.mayHoldOver);
    }

    /** See {@link FenceMessage.Promise}. A broker that lacks the turn cannot speak for its previous run. */
    long holdoverInNs(long room, long notice) {
        return turnsOf(room).stream()
                .filter(turn -> turn.fence == notice)
                .mapToLong(turn -> Math.max(0, turn.holdsOverFromNs - env.nowNs()))
                .min()
                .orElse(0);
    }

    /** Names each room whose holder is talking, and would soon after a lease's round trip be cut off with no successor due. */
    void forEachOverdue(Consumer<Room> action) {
        long now = env.nowNs();
        byRoom.forEach((id, turns) -> {
            Room room = catalog.room(id);
            if (room != null
                    && !room.notice().isScheduled()
                    && turns.stream().anyMatch(turn -> isOverdue(turn, room, now))) {
                action.accept(room);
            }
        });
    }

    private static boolean isOverdue(Turn turn, Room room, long now) {
        return turn.mayHoldOver
                && turn.fence == room.notice().fence()
                && now - turn.offeredNs < HOLDOVER_LEAD_NS
                && now >= turn.holdsOverFromNs
                && turn.deadlineNs < now + Timing.MAX_AGE_NS;
    }

    /** Says whether that moved a deadline. See {@link Holdover}. */
    boolean holdOver(Room room) {
        long untilNs = lease.askedNs() + Timing.MAX_AGE_NS;
        boolean moved = false;
        for (Turn turn : turnsOf(room.id())) {
            if (turn.fence == room.notice().fence()
                    && turn.mayHoldOver
                    && lease.askedNs() >= turn.holdsOverFromNs
                    && untilNs > turn.deadlineNs) {
                turn.deadlineNs = untilNs;
                moved = true;
            }
        }
        return moved;
    }

    void forgoHoldovers(long room, long notice) {
        turnsOf(room).forEach(turn -> turn.mayHoldOver &= turn.fence != notice);
    }

    /** For a notice under which this broker takes no more holdovers. Once it has the wait, its deadlines are final too. */
    FenceMessage.Settled word(long id, long notice) {
        long now = env.nowNs();
        Room room = catalog.room(id);
        long silenceNs = room == null || room.notice().isOpen(notice) ? NEVER : fixDeadlines(id, notice);
        return new FenceMessage.Settled(
                id,
                notice,
                Math.max(0, holds.endNs(id) - now),
                silenceNs == NEVER ? FenceMessage.Settled.UNKNOWN : Math.max(0, silenceNs - now));
    }

    /** Returns from when nothing that the notice ends can be played by this lane, if this broker knows that. */
    private long fixDeadlines(long room, long notice) {
        long latestNs = turnsOf(room).stream().anyMatch(turn -> turn.fence == notice) ? 0 : NEVER;
        for (Turn turn : turnsOf(room)) {
            if (turn.fence <= notice) {
                turn.mayExtend = false;
                latestNs = Math.max(latestNs, turn.deadlineNs);
            }
        }
        return latestNs == NEVER ? NEVER : latestNs + Timing.CLOCK_MARGIN_NS;
    }

    boolean awaitsOtherLane(long room, Start start) {
        return start.atNs() == NEVER && turnsOf(room).stream().anyMatch(turn -> turn.start == start);
    }

    void onOtherLane(FenceMessage.Settled word) {
        long now = env.nowNs();
        startUnder(word.room(), word.version())
                .onOtherLane(
                        now + word.leftNs(),
                        word.silentInNs() == FenceMessage.Settled.UNKNOWN ? NEVER : now + word.silentInNs());
        reschedule(word.room());
    }

    void onCountdown(FenceMessage.Countdown countdown) {
        startUnder(countdown.room(), countdown.version()).onWait(env.nowNs() + countdown.leftNs());
    }

    /** A new one, if no turn begins or ends under that notice. */
    private Start startUnder(long room, long notice) {
        for (Turn turn : turnsOf(room)) {
            Start start = turn.fence == notice ? turn.next : turn.start;
            if (start != null && start.notice == notice) {
                return start;
            }
        }
        return new Start(notice);
    }

    private void reschedule(long room) {
        for (Turn turn : turnsOf(room)) {
            if (!turn.open && turn.start != null && turn.start.atNs() < turn.opensAtNs) {
                turn.opensAtNs = turn.start.atNs();
                awaitOpening(room, turn);
            }
        }
    }

    /** See {@link FenceMessage.Ack}. */
    long missedUpTo() {
        return lease.isHeld(env.nowNs()) ? missedUpTo : 0;
    }

    /** Whether a speaker has gone on sending since being given a deadline, or is kept from starting by it. */
    boolean isTalkingOn(long room) {
        long recentNs = env.nowNs() - Timing.MAX_AGE_NS;
        return turnsOf(room).stream()
                .anyMatch(turn -> turn.mayExtend
                        && (turn.offeredNs > Math.max(turn.promisedNs, recentNs) || env.nowNs() >= turn.opensAtNs));
    }

    /** Names each room in which a successor's turn has come, or is to be told of, and returns when to call again. */
    long onTick(LongConsumer opened) {
        long now = env.nowNs();
        while (!openings.isEmpty() && now >= openings.element().atNs()) {
            long room = openings.remove().room();
            for (Turn turn : turnsOf(room)) {
                if (now < turn.opensAtNs) {
                    if (!turn.told && now >= turn.tellAtNs()) {
                        turn.told = true;
                        opened.accept(room);
                    }
                } else if (now < turn.deadlineNs) {
                    turn.open = true;
                    turn.opensAtNs = NEVER;
                    opened.accept(room);
                }
            }
        }
        return openings.isEmpty() ? NEVER : openings.element().atNs();
    }

    private void awaitOpening(long room, Turn turn) {
        if (turn.opensAtNs != NEVER) {
            openings.add(new Opening(turn.opensAtNs, room));
        }
        if (turn.tellAtNs() != NEVER && !turn.told) {
            openings.add(new Opening(turn.tellAtNs(), room));
        }
    }

    private void onChange(CatalogFeed.Change change) {
        switch (change.entry()) {
            case null -> {
                byRoom.clear(); // the entries that were skipped may have ended any of them

                missedUpTo = catalog.version();
                catalog.rooms().forEach(room -> onRoom(room, null));
            }
            case Room room -> onRoom(room, change.before());
            case RemovedParticipant removed ->
                byRoom.computeIfPresent(removed.room(), (_, turns) -> {
                    turns.removeIf(turn -> turn.speaker.equals(removed.participant()));
                    return turns;
                });
            case Entry.Removal(Entry.Removal.Kind kind, String _)
            when kind == Entry.Removal.Kind.ROOM -> byRoom.keySet().removeIf((long room) -> catalog.room(room) == null);
            default -> {}
        }
    }

    private void onRoom(Room room, @Nullable Room before) {
        if (!room.notice().isGiven()) {
            byRoom.remove(room.id());
        } else if (room.notice().fence() == catalog.version()) {
            Floor last = before == null ? Floor.FREE : before.floor();
            onNotice(room, last.isHeldBy(last.speaker()) ? last : null);
        } else {
            awaitSuccessor(room);
        }
    }

    private void onNotice(Room room, @Nullable Floor held) {
        if (!lease.isHeld(env.nowNs())) {
            missedUpTo = catalog.version();
            byRoom.remove(room.id());
            return;
        }
        List<Turn> turns = byRoom.computeIfAbsent(room.id(), _ -> new ArrayList<>(2));
        if (held != null) {
            turns.add(new Turn(held.speaker(), held.grant()));
            turns.getLast().open = true;
        }
        Start next = new Start(room.notice().fence());
        for (Turn turn : turns) {
            if (turn.fence == NEVER) {
                turn.fence = next.notice;
                turn.next = next;
            }
        }
    }

    private void awaitSuccessor(Room room) {
        long grant = room.floor().grant();
        if (room.notice().isScheduled() && turnsOf(room.id()).stream().noneMatch(turn -> turn.grant == grant)) {
            Turn turn = new Turn(room.floor().speaker(), grant);
            Start start = startUnder(room.id(), room.notice().fence());
            start.scheduledBy = catalog.version();
            start.onWait(env.nowNs() + room.notice().opensAfterNs());
            start.onOwnLane(holds.endNs(room.id()), fixDeadlines(room.id(), start.notice));
            turn.start = start;
            List<Turn> turns = byRoom.computeIfAbsent(room.id(), _ -> new ArrayList<>(1));
            turns.removeIf(
                    old -> (!old.open && old.deadlineNs == NEVER) || old.deadlineNs < env.nowNs() - Timing.MAX_AGE_NS);
            turns.add(turn);
            onScheduled.accept(room, start);
            reschedule(room.id());
        }
    }

    private @Nullable Turn toldOrOnAir(Room room, String speaker) {
        for (Turn turn : turnsOf(room.id()).reversed()) {
            if (turn.open || (turn.told && turn.opensAtNs < turn.deadlineNs && turn.speaker.equals(speaker))) {
                return turn;
            }
        }
        return null;
    }

    private @Nullable Turn onAir(Room room) {
        for (Turn turn : turnsOf(room.id()).reversed()) {
            if (turn.open) {
                return turn;
            }
        }
        return null;
    }

    private List<Turn> turnsOf(long room) {
        return byRoom.getOrDefault(room, List.of());
    }
}
