package com.stagecast.relay.control.ops;

import java.util.List;

/** A question. Its answer shows every write that was acknowledged before it was asked. */
public sealed interface Read<A> extends Request<A> {
    record GetRoom(String room) implements Read<RoomInfo> {}

    /** The rooms by name, starting after one; after the empty name for the first page. */
    record ListRooms(String after, int limit) implements Read<RoomPage> {}

    /**
     * The rooms whose names contain a text, in any case: the one of that very name, then those with listeners, largest
     * first, then those with a connected speaker, then the rest by name.
     */
    record GetOverview(String search, int offset, int limit) implements Read<Overview> {}

    /** A room's connected speakers by name, with or without the floor, starting after one. */
    record ListSpeakers(String room, String after, int limit) implements Read<SpeakerPage> {}

    record GetCounts(String room) implements Read<Counts> {}

    /** What the room's listeners have got in the last minute, by their own reports. */
    record GetQuality(String room) implements Read<RoomQuality> {}

    record GetAssignment(String room, String participant) implements Read<Assignment> {}

    /** Why a listener cannot hear. */
    record Diagnose(String room, String participant) implements Read<Diagnosis> {}

    /** The seats of up to {@code limit} participants by name, starting after one. */
    record ListListeners(String room, String after, int limit) implements Read<ListenerPage> {}

    /**
     * The events after an event's id, of one room or, with the empty name, of all.
     *
     * @param also which of {@link #MIXES} and {@link #REACTIONS} to give too, with a comma between. The client of 0.5.0 can read neither
     */
    record ListEvents(String room, long after, int limit, String also) implements Read<EventPage> {
        public static final String MIXES = "mixes";
        public static final String REACTIONS = "reactions";
        public static final String ALL = MIXES + "," + REACTIONS;

        public ListEvents(String room, long after, int limit) {
            this(room, after, limit, MIXES);
        }

        public boolean wants(Event event) {
            boolean isOfMix = event.type() == Event.Type.MIX_LIMIT_REACHED || event.type() == Event.Type.MIX_FAILED;
            return (room.isEmpty() || room.equals(event.room()))
                    && (!isOfMix || also.contains(MIXES))
                    && (event.type() != Event.Type.REACTIONS_COUNTED || also.contains(REACTIONS));
        }
    }

    /** Who came and went since a cursor that an earlier page gave. The empty cursor means now. */
    record ListPresence(String room, String cursor) implements Read<PresencePage> {}

    record GetReactions(String room) implements Read<RoomReactions> {}

    /** A room's hands in the order in which they were raised, after the {@code next} of an earlier page, or from the first with the empty text. */
    record ListHands(String room, String after, int limit) implements Read<HandPage> {}

    /** Which hands went up and down since a cursor that an earlier page gave. The empty cursor means now. */
    record ListHandEvents(String room, String cursor) implements Read<HandEventPage> {}

    /** Recordings, newest first, of one room or, with the empty name, of all. They start below an id, or with 0 at the newest. */
    record ListRecordings(String room, long before, int limit) implements Read<RecordingPage> {}

    /** The values that a room retains from its backend, the oldest first. */
    record ListRetained(String room) implements Read<Retained> {}

    record GetCluster() implements Read<ClusterInfo> {}

    record ListWebhooks() implements Read<Webhooks> {}

    /** {@code next} is where the next page starts after, or empty on the last page. */
    record RoomPage(List<RoomInfo> rooms, String next) {}

    /** Whether a room's floor holder is heard at the brokers. */
    enum Air {
        ON_AIR,
        /** Their audio comes so late that listeners may not hear it. */
        LATE,
        /** They are connected, and have sent nothing but silence for 10 s. */
        SILENT,
        /** They are not connected. */
        LOST,
        /** The floor is free, or is changing hands. */
        NONE,
        /** This member hears neither of the room's brokers. */
        UNKNOWN
    }

    /**
     * One page of rooms as they are now.
     *
     * @param next the offset of the next page, or 0 on the last
     * @param deadAir the largest rooms with listeners whose holder is lost, silent or late, whatever was searched for
     */
    record Overview(
            List<RoomNow> rooms, int next, List<RoomNow> deadAir, List<RoomNow> unusual, List<String> silentCells)
            implements FromCells {}

    /**
     * A room at this moment.
     *
     * @param holder whom its listeners hear. During a cue, the room's floor already names the successor
     * @param unprotected whether all of its holder's audio comes in through one machine
     * @param bitrateKbit of its audio in the last few seconds, without headers
     * @param speakers the first ten of those who are connected
     * @param lostVoices the voices of its stage that are neither muted nor connected
     */
    record RoomNow(
            RoomInfo room,
            Holder holder,
            Air air,
            boolean unprotected,
            int bitrateKbit,
            long listeners,
            List<String> speakers,
            List<String> lostVoices) {}

    /** One speaker, or a stage with its voices. The speaker is empty if the floor is free. */
    record Holder(String speaker, List<StageVoice> stage) {}

    /** Unless it is {@code current}, this member hears neither of the room's brokers, and it is the last that was known. */
    record SpeakerPage(List<Speaker> speakers, String next, Air air, boolean unprotected, boolean current) {}

    /** A voice of a stage that has the floor has it too. Anybody without the floor has the air {@link Air#NONE}. */
    record Speaker(String participant, boolean hasFloor, long connectedAtMs, Air air, List<Source> sources) {}

    /** An application, an encoder or a mixer. The node is where it comes in or runs, and empty for an application. */
    record Source(String node, State state) {
        public enum State {
            LIVE,
            WAITING
        }
    }

    /** {@code silentCells} did not answer, so their listeners are left out, here and in the other answers. */
    record Counts(long listeners, List<CellCount> cells, List<String> silentCells) implements FromCells {}

    record CellCount(String cell, long listeners) {}

    /**
     * A participant's newest assignment, with those that a server claims taken first, and the seats that a list shows of them.
     *
     * @param cell empty if no cell that answered has one
     * @param server the live voice server that claims it, or empty if none does
     */
    record Assignment(
            String participant,
            String cell,
            long generation,
            String server,
            List<Listener> seats,
            List<String> silentCells)
            implements FromCells {}

    /** The steps of a frame's path to a listener, in order. */
    record Diagnosis(List<Finding> findings) {}

    record Finding(String step, boolean ok, String detail) {}

    record ListenerPage(List<Listener> listeners, String next, List<String> silentCells) implements FromCells {}

    record Listener(String participant, String cell, long generation, String server) {}

    /** {@code missed} says that events after the given id are no longer kept. {@code next} is the id to go on from. */
    record EventPage(List<Event> events, long next, boolean missed) {}

    record PresencePage(List<Presence> events, String cursor, boolean missed, List<String> silentCells)
            implements FromCells {}

    /** Of the events of one participant and cell, the last is true. So is the last of all of a participant's. */
    record Presence(String participant, long generation, boolean present, String cell) {}

    /** A page that is not the last may be short. */
    record HandPage(List<Hand> hands, String next, List<String> silentCells) implements FromCells {}

    record Hand(String participant, long raisedAtMs, String cell) {}

    record HandEventPage(List<HandEvent> events, String cursor, boolean missed, List<String> silentCells)
            implements FromCells {}

    /** The last of a participant's events is true. */
    record HandEvent(String participant, boolean raised, long raisedAtMs, String cell) {}

    /** {@code next} is where the next page starts before, or 0 on the last page. */
    record RecordingPage(List<RecordingInfo> recordings, long next) {}

    record Retained(List<RetainedMessage> messages) {}

    /** It has text if its data is UTF-8, and otherwise binary. */
    @SuppressWarnings("ArrayRecordComponent") // it is only shown
    record RetainedMessage(String topic, String text, byte[] binary, long number, long sentAtMs, long captureAtMs) {}

    record Webhooks(List<Webhook> webhooks) {}

    /** {@code delivered} is the id of the last event that the receiver is known to have taken. */
    record Webhook(String name, String url, String secret, long delivered, boolean disabled) {
        public static final String SECRET_PREFIX = "whsec_";
    }
}
