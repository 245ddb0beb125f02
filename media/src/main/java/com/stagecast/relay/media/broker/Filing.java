package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** Sends speakers' checkpoints to the registry until its answers show that they are in its log. */
final class Filing {
    static final long NO_TENURE = -1;

    private static final long AGAIN_NS = 100 * Timing.MS;

    /** Bounds what a registry with no leader is sent. */
    private static final int MAX_AGAIN = 1024;

    private final Mesh mesh;
    private final Node self;
    private final SequencedSet<Numbering> unsettled = new LinkedHashSet<>();
    private final Set<Numbering> unsent = new LinkedHashSet<>();
    private long againAtNs;
    private long spentUntilNs;

    /** The catalog's version when this run first caught up. */
    private long firstVersion = Long.MAX_VALUE;

    Filing(Mesh mesh, Node self) {
        this.mesh = mesh;
        this.self = self;
    }

    void onAnswers(Consumer<SpeakerCheckpoint> hearer) {
        mesh.on(Topic.CHECKPOINTS, (from, in) -> {
            if (from.role() != Role.REGISTRY) {
                throw new MalformedException("only the registry has checkpoints on file");
            }
            while (in.remaining() > 0) {
                hearer.accept(SpeakerCheckpoint.read(in));
            }
        });
    }

    /** Sends it soon, and again until it is {@linkplain Numbering#isSettled settled}. */
    void send(Numbering numbering) {
        if (unsettled.add(numbering)) {
            unsent.add(numbering);
        }
    }

    void forget(Numbering numbering) {
        unsettled.remove(numbering);
    }

    long onTick(long nowNs) {
        if (firstVersion == Long.MAX_VALUE && mesh.catalog().hasCaughtUp()) {
            firstVersion = mesh.catalog().version();
        }
        if (nowNs >= againAtNs) {
            againAtNs = nowNs + AGAIN_NS;
            for (int left = Math.min(MAX_AGAIN, unsettled.size()); left > 0; left--) {
                Numbering next = unsettled.removeFirst();
                if (!next.isSettled()) {
                    send(next);
                }
            }
        }
        if (!unsent.isEmpty()) {
            Allowance.Rate sends = SpeakerCheckpoint.pace(mesh.registryDistance(), 0);
            if (sends.isSpent(spentUntilNs, nowNs)) {
                return spentUntilNs - sends.burstNs();
            }
            spentUntilNs = sends.spend(spentUntilNs, nowNs);
            SpeakerCheckpoint.send(
                    unsent.stream().map(Numbering::toFile).toList(),
                    message -> Mesh.leadersAmong(mesh.links(Role.REGISTRY)).forEach(member -> member.send(message)));
            unsent.clear();
        }
        return unsettled.isEmpty() ? Long.MAX_VALUE : againAtNs;
    }

    /** Whether there is word of the registry's leader, so that an answer is worth waiting for. */
    boolean expectsAnswers() {
        return mesh.catalog().isInTouch();
    }

    /** Whether the speaker's grant is older than this broker's run or tenure, so that another has numbered its frames. */
    boolean hasInherited(long id, String speaker) {
        Room room = mesh.catalog().room(id);
        return room != null
                && room.floor().speaker().equals(speaker)
                && room.floor().grant()
                        <= Math.max(Math.max(firstVersion, room.moves().since()), tenure(id));
    }

    boolean isVoice(long id, String speaker, long grant) {
        Room room = mesh.catalog().room(id);
        Stage.Voice voice = room == null ? null : room.stage().voice(speaker);
        return voice != null && voice.grant() == grant;
    }

    long nowS() {
        return mesh.clock().nowMs() / 1000;
    }

    /** While the registry is down, a broker that has restarted has only its own wall clock. */
    boolean trustsClock() {
        return mesh.wallClocks().isOwnTrusted();
    }

    Lane lane() {
        return self.lane();
    }

    long otherTenure(long id) {
        Room room = mesh.catalog().room(id);
        Slot slot = room == null ? null : mesh.catalog().slot(room, self.lane().other());
        return slot != null && mesh.catalog().node(slot.broker()) != null ? slot.epoch() : NO_TENURE;
    }

    /** The epoch in which this broker holds the room's slot. */
    long tenure(long id) {
        Room room = mesh.catalog().room(id);
        Slot slot = room == null ? null : mesh.catalog().slot(room, self.lane());
        return slot != null && slot.isHeldBy(self.name()) ? slot.epoch() : NO_TENURE;
    }
}
