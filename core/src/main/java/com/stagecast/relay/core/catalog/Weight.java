package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.name.Names;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * About how many bytes of heap a record takes in a {@link Catalog}, with its share of the maps. It errs on the high side,
 * and allows for the 8-byte pointers of the collector that nodes use.
 */
public final class Weight {
    private static final int STRING = 48;

    /** It includes the longest speaker's name, so that no grant ever needs more memory. */
    private static final int ROOM = 64 + Names.MAX_BYTES;

    /** The key repeats the name, behind the room's id. */
    private static final int REMOVAL = 120;

    private static final int NODE = 1024;

    private static final int ASSIGNMENT = 160;

    private Weight() {}

    public static long ofRoom(String name, List<String> cells) {
        return ROOM + packed(name) + cells.stream().mapToLong(Weight::packed).sum();
    }

    public static long ofRemoval(String participant) {
        return REMOVAL + 2 * of(participant);
    }

    /** 0 for a room that has the default ones. */
    public static long ofReactions(List<String> names) {
        return names.isEmpty()
                ? 0
                : REMOVAL + names.stream().mapToLong(Weight::of).sum();
    }

    /** What a directory needs for one assignment, which takes up to twice as much again while a snapshot is made. */
    public static long ofAssignment(String participant) {
        return 3 * (ASSIGNMENT + of(participant));
    }

    static long of(@Nullable Entry entry) {
        return switch (entry) {
            case null -> 0;
            case Room room -> ofRoom(room.name(), room.cells()) + room.quotas().bytes();
            case RemovedParticipant removed -> ofRemoval(removed.participant());
            case Denial denial -> 2 * ofRemoval(denial.name()); // the node's own deny-list has it too
            case ReactionNames own -> ofReactions(own.names());
            case LoweredHands word -> ofRemoval(word.participant());
            default -> NODE;
        };
    }

    private static long packed(String text) {
        return 2L + text.getBytes(StandardCharsets.UTF_8).length;
    }

    /** One character outside Latin-1 doubles a whole string. */
    private static long of(String text) {
        int bits = 0;
        for (int i = 0; i < text.length(); i++) {
            bits |= text.charAt(i);
        }
        return STRING + (long) text.length() * (bits <= 0xff ? 1 : 2);
    }
}
