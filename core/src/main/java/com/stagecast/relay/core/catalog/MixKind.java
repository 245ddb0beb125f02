package com.stagecast.relay.core.catalog;

/**
 * Why a room's stage is mixed. A slot has places for each kind, so talk rooms never take a final's. A mix costs up to a tenth of
 * a core, where tracks cost next to nothing: see journal/decisions/mixers-in-processes.md.
 */
public enum MixKind {
    /** The registry reserves its place, and refuses the call if there is none. */
    MAIN,
    /** A standard room that is being recorded has a place reserved too, though it is mixed only while somebody cannot take tracks. */
    RECORDED,
    /** Only while somebody cannot take tracks. Each broker gives its places to those who ask first. */
    ON_DEMAND;

    /** Of each of the two kinds. */
    public static final int MOST_RESERVED_PER_SLOT = 6;

    public static final int MOST_ON_DEMAND_PER_SLOT = 12;

    /** The kind that its stage has, or would have. */
    public static MixKind of(Room room) {
        return room.isMain() ? MAIN : room.options().recording() != 0 ? RECORDED : ON_DEMAND;
    }
}
