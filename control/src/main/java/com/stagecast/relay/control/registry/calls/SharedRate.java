package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.protocol.env.Env;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Shares an allowance among rooms. A room gets more only while more of the burst is left than it has lately taken. So those that
 * flood hold each other short of its end, and a room that asks for little always finds some.
 */
final class SharedRate {
    /** A room that takes the whole rate then counts for at most half of the burst, and so is not held back while it is alone. */
    private static final int HALVINGS_PER_BURST = 4;

    private final Env env;
    private final long halveEveryNs;

    /** By a hash of the room's name, since a flood may name a new room in each call. */
    private Long2IntOpenHashMap taken = new Long2IntOpenHashMap();

    private long period;

    SharedRate(Env env, long burstNs) {
        this.env = env;
        halveEveryNs = burstNs / HALVINGS_PER_BURST;
    }

    /** Says whether the room may have one more, and counts it if so. */
    boolean take(String room, long left) {
        age();
        long key = room.chars().asLongStream().reduce(0, (hash, next) -> HashCommon.murmurHash3(hash + next));
        if (taken.get(key) >= left) {
            return false;
        }
        taken.addTo(key, 1);
        return true;
    }

    private void age() {
        long halvings = env.nowNs() / halveEveryNs - period;
        if (halvings > 0) {
            period += halvings;
            Long2IntOpenHashMap before = taken;
            taken = new Long2IntOpenHashMap();
            before.long2IntEntrySet().fastForEach(each -> {
                int rest = each.getIntValue() >> (int) Math.min(halvings, Integer.SIZE - 1);
                if (rest > 0) {
                    taken.put(each.getLongKey(), rest);
                }
            });
        }
    }
}
