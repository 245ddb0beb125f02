package com.stagecast.relay.control.uplink;

import com.stagecast.relay.core.directory.Seat.At;
import com.stagecast.relay.core.directory.Vitals;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a cell's directory tells the registry. Rooms are given by their ids. */
public interface CellRecords {
    /** A listener's assignment to this cell, with the live voice server that claims it, or the empty name. */
    record Seat(String participant, long generation, String server) {}

    /** A voice server on record. Unless it {@code isHeard}, the figures are from before it died or was cut off. */
    record Server(String name, long listeners, Vitals vitals, boolean isHeard) {}

    /**
     * How an assignment stands for presence.
     *
     * @param mark the generation of its events, which is no lower than that of its seat
     */
    record Standing(String participant, boolean present, long generation, long mark) {
        /** Of somebody with no assignment, who may have had one with a mark up to this. */
        public static Standing forgotten(String participant, long highestMark) {
            return new Standing(participant, false, 0, highestMark);
        }

        public boolean isForgotten() {
            return generation == 0;
        }
    }

    record Crowd(long room, long listeners) {}

    /** Whether this member believes that it speaks for the cell. The other methods are called only then. */
    boolean isLeader();

    /** Goes through the log, and calls back once this member has all that was committed before. If that fails, it does not. */
    void catchUp(Runnable done);

    /** Changes when the numbers of presence events may be used again. */
    long era();

    /** False while listeners may be coming and going on voice servers that this member does not reach. */
    boolean isCurrent();

    /** The voice servers that it takes for dead without the word of every bridge. It is current only if they are. */
    List<String> unaccounted();

    /** How many of a room's listeners are listed. */
    long count(long room);

    /** The rooms that may have listeners. */
    Collection<Long> rooms();

    List<Server> servers();

    /** The directory's nodes that both the catalog and its log list. */
    List<String> members();

    /** A room's listed listeners in the order of {@link String#compareTo}, starting after a name. */
    List<Seat> listeners(long room, String after, int limit);

    @Nullable
    Seat assignment(long room, String participant);

    /** Answers {@link Question.Marks} through the log. It does not call back if that fails. */
    void mark(List<At> marks, Consumer<List<Standing>> done);
}
