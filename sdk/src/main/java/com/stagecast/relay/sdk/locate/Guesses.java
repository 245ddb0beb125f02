package com.stagecast.relay.sdk.locate;

import java.util.ArrayList;
import java.util.List;

/**
 * An app that has restarted with only a token may still have a seat, and nobody can tell before its hello is opened. So once all
 * cells are full, it asks each of them once.
 */
public final class Guesses {
    private final List<String> asked = new ArrayList<>();
    private boolean isOn;
    private String cell = "";
    private int turn;
    private boolean wasRefused;
    private boolean hasMore;

    /** Only a client that has no receipt guesses, and only while an earlier seat can have lasted. */
    public void setOn(boolean mayHaveSeat) {
        isOn = mayHaveSeat;
        cell = isOn ? cell : "";
    }

    /** The one to ask now, or empty. */
    public String cell() {
        return cell;
    }

    /** A server of this cell has had no seat for the client. Returns whether that was a guess. */
    public boolean onRefusedBy(String refusing) {
        if (!refusing.equals(cell)) {
            return false;
        }
        asked.add(cell);
        wasRefused = true;
        cell = "";
        return true;
    }

    /** Whether another cell may still have its seat. */
    public boolean hasMore() {
        return hasMore;
    }

    /** Whether one has been refused since the last call. */
    boolean takeRefusal() {
        boolean was = wasRefused;
        wasRefused = false;
        return was;
    }

    /** They take turns, since a door may have no time for a guess. */
    void onAllFull(List<String> cells) {
        List<String> left = new ArrayList<>(cells);
        left.removeAll(asked);
        hasMore = left.size() > 1;
        cell = isOn && !left.isEmpty() ? left.get(turn++ % left.size()) : "";
    }
}
