package com.stagecast.relay.control.uplink;

import com.stagecast.relay.control.seating.RaisedHands;
import com.stagecast.relay.core.directory.Vitals;
import java.util.Collection;
import java.util.List;

/** What a cell's directory tells the registry. Rooms are given by their ids. */
public interface CellRecords {
    /**
     * What this cell has of a participant.
     *
     * @param server the voice server that claims the seat, or the empty name for an assignment that none claims
     * @param hears false also for a join that its client has not taken up, and may have abandoned
     * @param isRecent whether it was taken up so lately that another cell may still have the seat which its device left
     */
    record Entry(String participant, long generation, String server, boolean hears, boolean isRecent) {}

    /** A voice server on record. Unless it {@code isHeard}, the figures are from before it died or was cut off. */
    record Server(String name, long listeners, Vitals vitals, boolean isHeard) {}

    record Crowd(long room, long listeners) {}

    /** Whether this member believes that it speaks for the cell. The other methods are called only then. */
    boolean isLeader();

    /** Goes through the log, and calls back once this member has all that was committed before. If that fails, it does not. */
    void catchUp(Runnable done);

    /** Names this member's time as leader, within which presence events are numbered. It is 0 until that has begun. */
    long era();

    /** Like the counts and the lists, it exists only within an era. */
    PresenceLog presence();

    /** The same goes for these. */
    RaisedHands hands();

    /** False while listeners may be coming and going on voice servers that this member does not reach. */
    boolean isCurrent();

    /** The voice servers that it takes for dead without the word of every bridge. It is current only if they are. */
    List<String> unaccounted();

    /** How many of a room's listeners are listed. */
    long count(long room);

    /** The rooms that may have listeners. */
    Collection<Long> rooms();

    List<Server> servers();

    /** The servers that share a stock WHEP player with this one. The empty name stands for any that have been removed. */
    List<String> partners(String server);

    /** The directory's nodes that both the catalog and its log list. */
    List<String> members();

    /** A room's listed listeners in the order of {@link String#compareTo}, starting after a name. */
    List<Entry> listeners(long room, String after, int limit);

    /** Those of some participants who are listed. */
    List<Entry> listed(long room, List<String> participants);

    /** A participant's newest claim and the listed one, or else the assignment, if there is one. */
    List<Entry> find(long room, String participant);
}
