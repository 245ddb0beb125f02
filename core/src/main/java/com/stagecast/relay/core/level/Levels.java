package com.stagecast.relay.core.level;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The levels at which a build can run. A level names everything that nodes send each other and store. A build reads all of its
 * levels, and writes the one in force, which only an operator raises. docs/contributing.md says how to add one.
 */
public record Levels(int lowest, int highest) {
    /** In force until a raise or a founding says otherwise. */
    public static final int FIRST = 1;

    /** Adds messages, reactions and raised hands. */
    public static final int MESSAGES = 2;

    /** This build's. Code takes its node's from {@code NodeContext.levels()}, which a test may set. */
    public static final Levels OWN = new Levels(FIRST, MESSAGES);

    /** Of a node that is not heard. */
    public static final Levels UNKNOWN = new Levels(0, 0);

    /** A node speaks at the cluster's level outside its cell, and at its cell's inside. That one is never the lower. */
    public Fit fit(int ofCluster, int ofCell) {
        return ofCell > highest ? Fit.TOO_OLD : ofCluster < lowest ? Fit.TOO_NEW : Fit.FITS;
    }

    /** For records at this level. Older ones can always be read. */
    public void requireReadable(int level) {
        if (level > highest) {
            throw new TooOldException(level, this);
        }
    }

    /** What is wrong with a node of these levels, to follow its name in a sentence, or the empty text. */
    public String trouble(int ofCluster, int ofCell) {
        return switch (fit(ofCluster, ofCell)) {
            case TOO_OLD ->
                "is too old: level %d is in force, and its build has %s. Start it with a newer build"
                        .formatted(ofCell, this);
            case TOO_NEW ->
                "is too new: level %d is in force, and its build has %s. Start it with an older build, and raise the level first"
                        .formatted(ofCluster, this);
            case FITS, UNKNOWN -> "";
        };
    }

    public Writer write(Writer out) {
        return out.varint(lowest).varint(highest);
    }

    public static Levels read(Reader in) {
        return new Levels(in.count(), in.count());
    }

    @Override
    public String toString() {
        return lowest == highest ? "only level " + lowest : "levels " + lowest + " to " + highest;
    }
}
