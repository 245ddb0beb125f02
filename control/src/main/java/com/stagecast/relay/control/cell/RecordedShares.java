package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Keeps the cell's shares in the directory's log, so that the next leader has them without the registry. That leader may fill whatever
 * the log holds, so seats are given back only once the log has let go of them.
 */
final class RecordedShares {
    /** So many with the longest numbers keep a command under 2 KiB. */
    private static final int MOST_ROOMS = 140;

    private final Directory directory;
    private final Committer committer;
    private final Long2IntMap seats;
    private final LongConsumer onShrunk;
    private final LongLinkedOpenHashSet toWrite = new LongLinkedOpenHashSet();
    /** The largest shares that have been submitted, and may yet be applied. */
    private final Long2IntMap unconfirmed = new Long2IntOpenHashMap();

    private boolean mustForget;
    private boolean isWriting;

    /**
     * @param seats the leader's shares, by room
     * @param onShrunk hears of each room in which the log has let go of seats
     */
    RecordedShares(Directory directory, Committer committer, Long2IntMap seats, LongConsumer onShrunk) {
        this.directory = directory;
        this.committer = committer;
        this.seats = seats;
        this.onShrunk = onShrunk;
    }

    /** The most seats that a later leader may find. */
    int most(long room) {
        return Math.max(directory.shares().getOrDefault(room, 0), unconfirmed.get(room));
    }

    /** Whether the room's share, though it may be 0, is what the registry last allotted. */
    boolean has(long room) {
        return !mustForget && directory.shares().containsKey(room);
    }

    void onChanged(long room) {
        if (seats.get(room) < most(room)) {
            toWrite.addAndMoveToFirst(room); // Another cell's listeners are waiting for these seats.
        } else if (!has(room) || seats.get(room) != directory.shares().getOrDefault(room, 0)) {
            toWrite.add(room);
        }
    }

    void forget() {
        toWrite.clear();
        mustForget = !directory.shares().isEmpty() || !unconfirmed.isEmpty();
    }

    void onTick() {
        if (isWriting) {
            return;
        }
        if (mustForget) {
            writeForget();
        } else if (!toWrite.isEmpty()) {
            writeShares();
        }
    }

    private void writeForget() {
        Long2IntMap before = new Long2IntOpenHashMap(directory.shares());
        before.putAll(unconfirmed);
        submit(new Command.ForgetShares(), applied -> {
            if (applied) {
                mustForget = false;
                unconfirmed.clear();
                before.keySet().forEach(onShrunk);
            }
        });
    }

    private void writeShares() {
        Map<Long, Integer> shares = new HashMap<>();
        Long2IntMap before = new Long2IntOpenHashMap();
        while (shares.size() < MOST_ROOMS && !toWrite.isEmpty()) {
            long room = toWrite.removeFirstLong();
            shares.put(room, seats.get(room));
            before.put(room, most(room));
            unconfirmed.mergeInt(room, seats.get(room), Math::max);
        }
        submit(
                new Command.KeepShares(shares),
                applied -> before.forEach((room, most) -> {
                    if (applied) {
                        unconfirmed.remove((long) room);
                    }
                    if (most(room) < most) {
                        onShrunk.accept(room);
                    }
                    if (!mustForget) {
                        onChanged(room);
                    }
                }));
    }

    private void submit(Command command, Committer.Done done) {
        isWriting = true;
        committer.submitAtOnce(command, applied -> {
            isWriting = false;
            done.onDone(applied);
        });
    }
}
