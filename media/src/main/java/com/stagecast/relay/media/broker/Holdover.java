package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a holder on the air past the promised deadline, while the hand-off's wait has yet to come from the registry. A lease that
 * lacks the wait lets this broker carry the holder until a frame's life after it asked for that lease.
 *
 * <p>So no broker admits the successor until it knows that the other lane's holdovers are over. That lane's broker says so as soon
 * as it has the wait. If it is lost, any member of the registry says so, from the reports of that lane's voters.
 */
final class Holdover {
    private static final long RENEW_INTERVAL_NS = 40 * Timing.MS;
    private static final long ASK_INTERVAL_NS = 25 * Timing.MS;
    private static final long LONGEST_ASK_INTERVAL_NS = 200 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Lease lease;
    private final Airtime airtime;
    private final Holds holds;
    private final Batches messages = new Batches(Topic.FENCE);
    private final Queue<Question> questions = new PriorityQueue<>(Comparator.comparingLong(Question::atNs));

    private long renewAtNs;
    private long usedLeaseNs;

    private record Question(long atNs, long sinceNs, long room, Start start) {}

    Holdover(Env env, Mesh mesh, Node self, Lease lease, Airtime airtime, Holds holds) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        this.lease = lease;
        this.airtime = airtime;
        this.holds = holds;
        airtime.onScheduled(this::onScheduled);
    }

    /** Holding over needs no timer, since the holder's frames keep the broker awake. */
    long onTick() {
        long now = env.nowNs();
        if (now >= renewAtNs || usedLeaseNs != lease.askedNs()) {
            renewAtNs = now + RENEW_INTERVAL_NS;
            usedLeaseNs = lease.askedNs();
            airtime.forEachOverdue(this::holdOver);
        }
        while (!questions.isEmpty() && now >= questions.element().atNs()) {
            ask(questions.remove(), now);
        }
        messages.flush();
        return questions.isEmpty() ? Long.MAX_VALUE : questions.element().atNs();
    }

    /**
     * A broker on the leader's machine takes no holdover, and says so before it promises. The two could be lost together when only
     * the other broker has got the wait, and then nobody could speak for this lane.
     */
    void onPromising(Link leader, Room room, long notice) {
        Node twin = mesh.catalog().node(otherSlot(room).lastHolder());
        if (isHere(mesh.catalog().node(leader.node()))
                && twin != null
                && !isHere(twin)
                && !otherSlot(room).isPast(notice)) {
            airtime.forgoHoldovers(room.id(), notice);
            tellTwin(room, airtime.word(room.id(), notice));
            messages.flush();
        }
    }

    void onSettled(Link from, FenceMessage.Settled word) {
        Room room = mesh.catalog().room(word.room());
        if (room != null
                && (from.role() == Role.REGISTRY
                        || from.node().equals(otherSlot(room).lastHolder()))) {
            airtime.onOtherLane(word);
        }
    }

    private void holdOver(Room room) {
        Slot slot = slot(room, self.lane());
        if (slot.isHeldBy(self.name()) && slot.epoch() < room.notice().fence()) {
            lease.renewSince(env.nowNs());
            if (airtime.holdOver(room)) {
                holds.begin(room.id(), lease.askedNs());
                env.counters().get("holdovers_total").increment();
            }
        }
    }

    private void onScheduled(Room room, Start start) {
        long now = env.nowNs();
        if (room.fastHandoff()) {
            start.onOtherLane(now, Long.MAX_VALUE);
        } else {
            tellTwin(room, airtime.word(room.id(), start.notice));
            questions.add(new Question(
                    otherSlot(room).isPast(start.notice) ? now : now + ASK_INTERVAL_NS, now, room.id(), start));
        }
    }

    private void ask(Question question, long now) {
        Room room = mesh.catalog().room(question.room());
        Start start = question.start();
        if (room == null || !airtime.awaitsOtherLane(room.id(), start)) {
            return;
        }
        if (otherSlot(room).isPast(start.notice)) {
            airtime.onOtherLane(new FenceMessage.Settled(room.id(), start.notice, 0, FenceMessage.Settled.UNKNOWN));
            return;
        }
        FenceMessage settle = new FenceMessage.Settle(
                room.id(), start.notice, start.scheduledBy, self.lane().other());
        tellTwin(room, settle);
        mesh.links(Role.REGISTRY).forEach(member -> messages.add(member, settle::append));
        long againNs = Math.clamp((now - question.sinceNs()) / 8, ASK_INTERVAL_NS, LONGEST_ASK_INTERVAL_NS);
        questions.add(new Question(now + againNs, question.sinceNs(), room.id(), start));
    }

    private void tellTwin(Room room, FenceMessage message) {
        Link link = linkToTwin(room);
        if (link != null) {
            messages.add(link, message::append);
        }
    }

    private @Nullable Link linkToTwin(Room room) {
        return mesh.link(otherSlot(room).lastHolder(), Role.BROKER);
    }

    private Slot otherSlot(Room room) {
        return slot(room, self.lane().other());
    }

    private Slot slot(Room room, Lane lane) {
        return Objects.requireNonNull(mesh.catalog().slot(room.slot(lane)));
    }

    private boolean isHere(@Nullable Node node) {
        return node != null && node.machine().equals(self.machine());
    }
}
