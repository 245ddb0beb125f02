package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.stream.Account;
import com.stagecast.relay.media.stream.Testimony;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/** What a broker knows of one recorded room, from which it gives an {@link Account} at each roll call. */
final class Ledger {
    /** Longer than a call to create a room can wait. */
    private static final long BEFORE_CREATION_NS = 3600 * Timing.SECOND;
    /** A broker that gives up its slot answers for the lane until the barrier has passed. */
    private static final long HANDS_OVER_NS = Timing.MAX_AGE_NS + 100 * Timing.MS;
    /** A broker that has been out of touch for longer has no lease, or has it from those who tell it of each fence. */
    private static final long CARRIES_ON_NS = 2 * Timing.BROKER_LEASE_NS;
    /** A lease's length of the shortest frames. */
    private static final int MOST_FENCED_FRAMES = 400;

    /** A change of mixer leaves less than this out of the mix. */
    private static final long MOST_UNMIXED_NS = 500 * Timing.MS;

    private static final long NEVER = Long.MAX_VALUE;

    final LastFrames lastFrames = new LastFrames();

    private final Mesh mesh;
    private final Node self;
    private final Earshot earshot;
    private final List<Cut> cuts = new ArrayList<>();
    private Room room;
    private long sinceNs;
    private long untilNs;
    private long tookOverAtNs = Long.MIN_VALUE;
    private long aloneSinceNs = NEVER;
    /** For how long the stage's voices have talked since the last frame of the mix. */
    private long unmixedNs;

    private long lastVoiceNs;
    /** The last floor that was held. It stays on air under a notice. */
    private Floor onAir = Floor.FREE;
    /** False if the recording began under a notice, until that is over. */
    private boolean knowsWhoIsOnAir;

    /**
     * A turn that has ended without notice. The other broker may be cut off, and air it until its lease ends. If it does not confirm the
     * fence, what this one has refused meanwhile may have been heard, and so belongs in the recording.
     */
    private record Cut(Floor floor, long version, long atNs, Link other, List<FrameBuffer> refused) {}

    Ledger(Mesh mesh, Node self, Microphones microphones, Room first, boolean isNewRoom, long nowNs) {
        this.mesh = mesh;
        this.self = self;
        room = first;
        earshot = new Earshot(speaker -> microphones.find(first.id(), speaker));
        sinceNs = isNewRoom ? nowNs - BEFORE_CREATION_NS : nowNs;
        untilNs = holdsSlot() ? NEVER : sinceNs;
        onRoom(first, nowNs);
    }

    Room room() {
        return room;
    }

    /** For a room that has ended, it is the last that was known, with a free floor. */
    void onRoom(Room next, long nowNs) {
        Room before = room;
        room = next;
        onSlots(nowNs);
        List<String> speakers = speakersOf(next);
        earshot.begin(speakers, nowNs);
        if (next.notice().isGiven()) {
            return;
        }
        boolean isCut = before.floor().grant() != next.floor().grant();
        Link other = mesh.link(otherBroker(), Role.BROKER);
        if (isCut && other != null && other.silentNs() < CARRIES_ON_NS) {
            cuts.add(new Cut(onAir, mesh.catalog().version(), nowNs, other, new ArrayList<>()));
            earshot.endAllBut(speakers, nowNs, Timing.BROKER_LEASE_NS);
        } else {
            earshot.endAllBut(speakers, nowNs, 0);
        }
        onAir = speakers.isEmpty() ? Floor.FREE : next.floor();
        knowsWhoIsOnAir = true;
    }

    void onSlots(long nowNs) {
        if (!holdsSlot()) {
            untilNs = Math.min(untilNs, nowNs + HANDS_OVER_NS);
        } else if (untilNs != NEVER) {
            doubtUntil(nowNs);
            untilNs = NEVER;
            tookOverAtNs = nowNs;
        }
    }

    boolean wasTakenOverSince(long ns) {
        return tookOverAtNs > ns;
    }

    /** The broker may have dropped some of the holder's frames unseen, or have missed a change of the catalog. */
    void doubtUntil(long ns) {
        sinceNs = Math.max(sinceNs, ns);
    }

    void onAired(String speaker, FrameBuffer frame) {
        lastFrames.onAdmitted(speaker, frame);
        unmixedNs = 0;
    }

    /** Recorders take only the mix. While there is none, listeners with tracks hear what the file lacks. */
    void onVoice(FrameBuffer frame, long nowNs) {
        unmixedNs += Math.min(nowNs - lastVoiceNs, frame.durationUs() * 1000L);
        lastVoiceNs = nowNs;
        if (unmixedNs > MOST_UNMIXED_NS) {
            doubtUntil(nowNs);
        }
    }

    void onFenced(String speaker, FrameBuffer frame) {
        for (Cut cut : cuts) {
            if (cut.floor.isHeldBy(speaker)
                    && cut.floor.grant() == frame.grant()
                    && cut.refused.size() < MOST_FENCED_FRAMES
                    && frame.captureNs() < cut.atNs + Timing.BROKER_LEASE_NS) {
                cut.refused.add(new FrameBuffer().set(frame));
            }
        }
    }

    void testify(long nowNs, List<? extends Testimony> hearers) {
        earshot.listen();
        earshot.forget(nowNs);
        // Frames of a later time may still be on their way here.
        long toNs = Math.min(untilNs, nowNs - Timing.MAX_AGE_NS);
        cuts.removeIf(cut -> cut.other.catalogVersion() >= cut.version);
        cuts.stream().filter(cut -> cut.atNs <= nowNs - Timing.MAX_AGE_NS).forEach(cut -> makeUpFor(cut, hearers));
        cuts.removeIf(cut -> cut.atNs + Timing.BROKER_LEASE_NS <= nowNs - Timing.MAX_AGE_NS);
        if (!knowsWhoIsOnAir) {
            earshot.doubtUntil(nowNs);
        }
        lastFrames.repeat(room.id(), room.floor().grant(), nowNs, hearers);
        long fromNs = Math.max(sinceNs, lastFrames.knowsAllSinceNs());
        aloneSinceNs = otherBroker().isEmpty() ? Math.min(aloneSinceNs, nowNs) : NEVER;
        if (fromNs < toNs && toNs > nowNs - Ledgers.RUN_ON_NS) {
            Account.Span ofBoth = aloneSinceNs < toNs && earshot.untilNs() < toNs
                    ? new Account.Span(Math.max(fromNs, aloneSinceNs), toNs)
                    : new Account.Span(
                            Math.max(fromNs, Math.min(aloneSinceNs, earshot.sinceNs())),
                            Math.min(toNs, earshot.untilNs()));
            Account account = new Account(self.lane(), lastFrames.newest(), new Account.Span(fromNs, toNs), ofBoth);
            hearers.forEach(hearer -> hearer.onAccount(room.id(), account));
        }
    }

    /** Who may be forwarding in the other lane, or empty. */
    String otherBroker() {
        Slot slot = mesh.catalog().slot(room, self.lane().other());
        return slot == null ? "" : slot.lastHolder();
    }

    /** The other broker has a mixer of its own, so nothing here can stand in for a stage. */
    private void makeUpFor(Cut cut, List<? extends Testimony> hearers) {
        if (cut.floor.isHeldBy(Names.STAGE)) {
            earshot.doubtUntil(cut.atNs + Timing.BROKER_LEASE_NS);
            return;
        }
        for (FrameBuffer frame : cut.refused) {
            lastFrames.onAdmitted(cut.floor.speaker(), frame);
            hearers.forEach(hearer -> hearer.onLastFrame(room.id(), frame));
        }
        cut.refused.clear();
    }

    private boolean holdsSlot() {
        Slot slot = mesh.catalog().slot(room, self.lane());
        return slot != null && slot.isHeldBy(self.name());
    }

    /** Those who have the floor, or are about to. */
    private static List<String> speakersOf(Room room) {
        String holder = room.floor().speaker();
        if (holder.isEmpty() || (room.floor().pending() && !room.notice().isScheduled())) {
            return List.of();
        }
        return holder.equals(Names.STAGE)
                ? room.stageWithFloor().voices().stream()
                        .map(Stage.Voice::participant)
                        .toList()
                : List.of(holder);
    }
}
