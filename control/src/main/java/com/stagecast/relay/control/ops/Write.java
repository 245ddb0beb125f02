package com.stagecast.relay.control.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.catalog.LoweredHands;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.ReactionNames;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Tagged;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the registry. A write to a room answers with the room as that write left it. */
public sealed interface Write<A> extends Request<A> {
    /** As the expected grant: whichever it is. */
    long ANY_GRANT = -1;

    /** As the expected revision: whichever it is. */
    long ANY_REVISION = -1;

    /** Whether it takes nodes out of service. */
    default boolean withdraws() {
        return this instanceof Drain || this instanceof RemoveNode || this instanceof RemoveCell;
    }

    /** The level that the cluster must have before it may be logged. */
    default int leastLevel() {
        return this instanceof SendMessage
                        || this instanceof LowerHands
                        || (this instanceof CreateRoom create
                                && !create.reactions().isEmpty())
                ? Levels.MESSAGES
                : Levels.FIRST;
    }

    /** A write to one room. */
    sealed interface OfRoom extends Write<RoomInfo> {
        String room();
    }

    /**
     * Opens a room.
     *
     * @param cells where its listeners may sit, or empty for any cell
     * @param region where its speakers are, or empty
     * @param reactions the names under which its listeners can react, or empty for {@link ReactionNames#DEFAULT}
     */
    record CreateRoom(
            String room,
            List<String> cells,
            RoomInfo.Handoff handoff,
            String region,
            Tier tier,
            boolean record,
            int emptyTimeoutS,
            int maxListeners,
            List<String> reactions)
            implements OfRoom {
        public CreateRoom(
                String room,
                List<String> cells,
                RoomInfo.Handoff handoff,
                String region,
                Tier tier,
                boolean record,
                int emptyTimeoutS,
                int maxListeners) {
            this(room, cells, handoff, region, tier, record, emptyTimeoutS, maxListeners, List.of());
        }

        public CreateRoom(String room, List<String> cells, RoomInfo.Handoff handoff, String region, Tier tier) {
            this(room, cells, handoff, region, tier, false, 0, 0);
        }

        public CreateRoom(String room, List<String> cells, RoomInfo.Handoff handoff, String region) {
            this(room, cells, handoff, region, Tier.STANDARD);
        }

        public CreateRoom(String room, Tier tier) {
            this(room, List.of(), RoomInfo.Handoff.BARRIER, "", tier);
        }

        public CreateRoom(String room) {
            this(room, Tier.STANDARD);
        }

        public CreateRoom withRecording(boolean records) {
            return new CreateRoom(room, cells, handoff, region, tier, records, emptyTimeoutS, maxListeners, reactions);
        }

        public CreateRoom withLimits(int timeoutS, int mostListeners) {
            return new CreateRoom(room, cells, handoff, region, tier, record, timeoutS, mostListeners, reactions);
        }

        public CreateRoom withReactions(List<String> names) {
            return new CreateRoom(room, cells, handoff, region, tier, record, emptyTimeoutS, maxListeners, names);
        }

        public boolean hasOptions() {
            return record || emptyTimeoutS != 0 || maxListeners != 0;
        }
    }

    /** With an id other than {@link #ANY_ID}, it spares a later room of the same name. */
    record EndRoom(String room, long expectedId) implements OfRoom {
        public static final long ANY_ID = -1;

        public EndRoom(String room) {
            this(room, ANY_ID);
        }
    }

    /** It changes nothing while the room is being recorded. */
    record StartRecording(String room, long expectedRevision) implements OfRoom {
        public StartRecording(String room) {
            this(room, ANY_REVISION);
        }
    }

    /** It changes nothing unless the room is being recorded. */
    record StopRecording(String room, long expectedRevision) implements OfRoom {
        public StopRecording(String room) {
            this(room, ANY_REVISION);
        }
    }

    record AssignCells(String room, List<String> cells) implements OfRoom {}

    /**
     * Answers once the barrier has passed. A speaker who has the floor already keeps the grant. Of two that contest
     * the floor both succeed, and the higher grant holds it.
     *
     * @param cueMs 0, or how long from now the floor is to change. The answer then comes as soon as the cue has spread
     */
    record GrantFloor(String room, String speaker, long expectedGrant, long cueMs, long expectedRevision)
            implements OfRoom {
        public GrantFloor(String room, String speaker, long expectedGrant, long cueMs) {
            this(room, speaker, expectedGrant, cueMs, ANY_REVISION);
        }

        public GrantFloor(String room, String speaker, long expectedGrant) {
            this(room, speaker, expectedGrant, 0);
        }

        public GrantFloor(String room, String speaker) {
            this(room, speaker, ANY_GRANT);
        }
    }

    /** Answers once the barrier has passed. A floor that is free already keeps its grant. */
    record RevokeFloor(String room, long expectedGrant, long expectedRevision) implements OfRoom {
        public RevokeFloor(String room, long expectedGrant) {
            this(room, expectedGrant, ANY_REVISION);
        }

        public RevokeFloor(String room) {
            this(room, ANY_GRANT);
        }
    }

    /**
     * Gives the floor to these voices together. If that takes it from anybody, it is a hand-off, and answers once the
     * barrier has passed.
     */
    record SetStage(String room, List<StageVoice> voices, long expectedGrant, long expectedRevision) implements OfRoom {
        public SetStage(String room, List<StageVoice> voices, long expectedGrant) {
            this(room, voices, expectedGrant, ANY_REVISION);
        }

        public SetStage(String room, List<StageVoice> voices) {
            this(room, voices, ANY_GRANT);
        }
    }

    /** Unseats a participant, takes the floor from them, and voids the tokens that they have for the room. */
    record RemoveParticipant(String room, String participant) implements OfRoom {}

    /**
     * Sends a message to a room's listeners. Its data is given as text or as binary, and the other is empty.
     *
     * @param captureAtMs the Unix time of the sound that it goes with, or 0
     * @param retain whether those who join later get it too. With no data, that clears the topic
     */
    @SuppressWarnings("ArrayRecordComponent") // it is compared by its contents
    record SendMessage(String room, String topic, String text, byte[] binary, long captureAtMs, boolean retain)
            implements Write<Sent> {
        public SendMessage(String room, String topic, String text) {
            this(room, topic, text, new byte[0], 0, false);
        }

        public SendMessage(String room, String topic, byte[] binary) {
            this(room, topic, "", binary.clone(), 0, false);
        }

        public SendMessage capturedAt(long unixMs) {
            return new SendMessage(room, topic, text, binary, unixMs, retain);
        }

        public SendMessage retained() {
            return new SendMessage(room, topic, text, binary, captureAtMs, true);
        }

        public byte[] data() {
            return text.isEmpty() ? binary : text.getBytes(UTF_8);
        }

        /** What it counts for against its room's limit. */
        public int bytes() {
            return topic.getBytes(UTF_8).length + data().length;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof SendMessage that && parts().equals(that.parts());
        }

        @Override
        public int hashCode() {
            return parts().hashCode();
        }

        private List<Object> parts() {
            return List.of(room, topic, text, ByteBuffer.wrap(binary), captureAtMs, retain);
        }
    }

    /** A room's messages are numbered from 1, and again after a restore of the registry. The time is the relay's. */
    record Sent(long number, long sentAtMs) {}

    /** Lowers the hand that a participant has raised by now, or with the empty name all of the room's. */
    record LowerHands(String room, String participant) implements OfRoom {
        public LowerHands(String room) {
            this(room, LoweredHands.ALL);
        }
    }

    /** Adds a node, and its cell if that is new, or changes the address, place or seats of one. */
    record PutNode(Node node) implements Write<Change> {}

    record RemoveNode(String name) implements Write<Change> {}

    /** Adds a cell, or sets its weight. */
    record PutCell(String name, int weight) implements Write<Change> {}

    /** Removes a cell together with its nodes. */
    record RemoveCell(String name) implements Write<Change> {}

    /**
     * Moves a voice server's or a cell's listeners, or a broker's slots, elsewhere within a time.
     *
     * @param force whether to go ahead even if listeners have nowhere to go, or a speaker comes in there
     */
    record Drain(Target target, String name, long withinMs, boolean force, long expectedRevision)
            implements Write<Change> {
        public Drain(Target target, String name, long withinMs, boolean force) {
            this(target, name, withinMs, force, ANY_REVISION);
        }

        public Drain(Target target, String name, long withinMs) {
            this(target, name, withinMs, false);
        }
    }

    record CancelDrain(Target target, String name, long expectedRevision) implements Write<Change> {
        public CancelDrain(Target target, String name) {
            this(target, name, ANY_REVISION);
        }
    }

    /** Has room and floor events posted to a URL, from now on. */
    record PutWebhook(String name, String url) implements Write<Change> {}

    record RemoveWebhook(String name) implements Write<Change> {}

    /** Begins a new cluster's catalog from the cluster file. Nothing else does, and it leaves a catalog that exists alone. */
    record FoundCluster() implements Write<Change> {}

    /** The operator's word that a broker which a restore awaits is stopped, and never starts again on its old disk. */
    record FenceBroker(String name) implements Write<Change> {}

    /** Has every node refuse the token key with this thumbprint (RFC 7638) for good, whatever its key set says. */
    record RetireTokenKey(String thumbprint) implements Write<Change> {}

    /**
     * Puts a level in force, if every node that it concerns has it. No build without it runs there afterwards.
     *
     * @param cell empty for the whole cluster
     */
    record RaiseLevel(String cell, int level) implements Write<Change> {}

    /** What can be drained. */
    enum Target implements Tagged {
        NODE(0),
        CELL(1);

        private final int tag;

        Target(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** The catalog version from which a change to the cluster holds. */
    record Change(long version) {}
}
