package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One sender's messages at a listener. It lets each out once and in order, and knows which are missing and when to give them up. */
public final class SenderInbox {
    /** Far more than the limits on senders let be live at once. */
    private static final int MOST_HELD = 512;

    /** A server repeats every manifest once a second. */
    private static final long LISTED_FOR_NS = 3 * Timing.SECOND;

    /** A message may wait for all of its life behind one that is lost, and is then still handed over. */
    private static final long OLDEST_NS = RoomMessage.LIFE_NS + 200 * Timing.MS;

    private final NavigableMap<Long, Held> held = new TreeMap<>();

    /** When each rise of the last number was learnt. */
    private final NavigableMap<Long, Long> learntNs = new TreeMap<>();

    private @Nullable Manifest manifest;
    private long manifestNs;
    private long floorGrant;
    private long vouchedUntilNs = Manifest.UNVOUCHED;
    private long next = 1;
    private long last;

    /** Below this, messages are from before the listener joined, and only retained ones are wanted. */
    private long owedFrom;

    /** Up to this, messages are taken for owed only until one of them shows by its date that it is from before. */
    private long doubtfulUpTo;

    private boolean hasRoomEnded;
    private long missed;
    private long dueNs = Long.MAX_VALUE;

    private record Held(RoomMessage message, long arrivedNs) {}

    /** Null until a manifest has come. */
    public @Nullable MessageSender sender() {
        return manifest == null ? null : manifest.sender();
    }

    long vouchedUntilNs() {
        return vouchedUntilNs;
    }

    /** When {@link #poll} will next give something up. */
    public long dueNs() {
        return dueNs;
    }

    /** Takes a message, and whether it was surely sent before the listener began to join. */
    public void onMessage(RoomMessage message, boolean isFromBefore, long nowNs) {
        long number = message.number();
        owedFrom = isFromBefore ? Math.max(owedFrom, number + 1) : owedFrom;
        boolean isOfUse = message.retain() || message.isLive(nowNs);
        if (number >= next && isOfUse && !held.containsKey(number) && held.size() < MOST_HELD) {
            held.put(number, new Held(message, nowNs));
            learn(number, nowNs);
        }
    }

    /**
     * Takes a manifest from any server.
     *
     * @param start the first number that is owed, if this is the sender's first manifest
     * @param isSure false if that number may well be from before the listener joined
     * @param isAhead whether it may name messages that the server has yet to send
     */
    public void onManifest(Manifest newer, long start, boolean isSure, boolean isAhead, long nowNs) {
        if (manifest == null) {
            owedFrom = Math.max(owedFrom, start);
            doubtfulUpTo = isSure ? 0 : newer.last();
            learn(newer.first() - 1, nowNs - RoomMessage.LIFE_NS); // nobody waits for those that have expired
        }
        manifest = manifest == null || newer.last() >= manifest.last() ? newer : manifest;
        manifestNs = nowNs;
        floorGrant = Math.max(floorGrant, newer.floorGrant());
        vouchedUntilNs = Math.max(vouchedUntilNs, newer.vouchedUntilNs());
        learn(isAhead ? Math.min(newer.last(), owedFrom - 1) : newer.last(), nowNs);
    }

    /** Messages up to this number have ended their life so soon that they must be from before the listener joined. */
    public void onExpiredSoonAfterJoin(long upTo) {
        owedFrom = Math.max(owedFrom, Math.min(upTo, doubtfulUpTo) + 1);
    }

    /** Nothing more will come, so the backend's messages wait for no lost one. A speaker's are fenced. */
    void onRoomEnded(long nowNs) {
        Manifest known = manifest;
        if (known != null && known.sender().isBackend()) {
            hasRoomEnded = true;
            learn(known.last(), nowNs);
        }
    }

    /** The clock has stood still, so nothing is known of a speaker's fence. */
    void onSleep() {
        vouchedUntilNs = Manifest.UNVOUCHED;
    }

    /**
     * The next message to hand over, if its turn has come. {@link #takeMissed} then says how many before it were given up.
     *
     * @param playedGrant the floor's grant of the last frame, which fences speakers from before
     */
    public @Nullable RoomMessage poll(long playedGrant, long nowNs) {
        Manifest known = manifest;
        dueNs = Long.MAX_VALUE;
        while (known != null && next <= last) {
            Held ready = held.get(next);
            boolean isRetained = known.retained().contains(next);
            boolean isOwed = next >= owedFrom;
            if (ready != null
                    && (isOwed || isRetained)
                    && !isStale(ready.message, nowNs)
                    && isVouched(known, playedGrant, nowNs)) {
                passTo(next + 1);
                return ready.message.as(known.sender(), expiresNs(known));
            }
            long givenUpNs = !isOwed && !isRetained ? 0 : givenUpNs(known, ready, isRetained);
            if (!hasRoomEnded && nowNs < givenUpNs) {
                dueNs = givenUpNs;
                break;
            }
            long end = ready != null || isRetained ? next + 1 : endOfHole(known);
            missed += isOwed ? end - next : 0;
            passTo(end);
        }
        return null;
    }

    /** Whether, after a {@link #poll} that gave nothing, the next message is here and lacks only a fresh manifest. */
    public boolean awaitsVouching() {
        return held.containsKey(next);
    }

    public long takeMissed() {
        long count = missed;
        missed = 0;
        return count;
    }

    /** What its servers say that they have and it lacks, or null. */
    public @Nullable Wanted wanted(long nowNs) {
        Manifest known = manifest;
        if (known == null || next > last || nowNs - manifestNs >= LISTED_FOR_NS) {
            return null;
        }
        List<Long> numbers = new ArrayList<>();
        long from = Math.max(Math.max(next, owedFrom), Math.max(known.first(), last - MOST_HELD));
        for (long number : known.retained()) {
            if (number >= next && number <= last && !held.containsKey(number)) {
                numbers.add(number);
            }
        }
        // The newest first, while any of them may make those before it needless.
        boolean isDownward = from <= doubtfulUpTo;
        for (long step = 0; step <= last - from && numbers.size() < Wanted.MOST; step++) {
            long number = isDownward ? last - step : from + step;
            if (!held.containsKey(number) && !numbers.contains(number)) {
                numbers.add(number);
            }
        }
        return numbers.isEmpty() ? null : new Wanted(known.sender().unnamed(), numbers);
    }

    /** Whether it has outlived its life on this device, which may have stood still. */
    static boolean isStale(RoomMessage message, long nowNs) {
        return !message.retain() && nowNs - message.sentNs() >= OLDEST_NS;
    }

    /** One that comes late in its life still gives a retained message before it a second. */
    private static long waitsSinceNs(Held follower) {
        return follower.message.retain()
                ? follower.arrivedNs
                : Math.max(follower.message.sentNs(), follower.arrivedNs - RoomMessage.LIFE_NS + Timing.SECOND);
    }

    private boolean isVouched(Manifest known, long playedGrant, long nowNs) {
        return known.sender().isBackend() || (floorGrant >= playedGrant && nowNs < expiresNs(known));
    }

    private long expiresNs(Manifest known) {
        return known.sender().isBackend()
                ? RoomMessage.NEVER
                : vouchedUntilNs == Manifest.UNVOUCHED ? vouchedUntilNs : vouchedUntilNs - Gate.HAND_OVER_NS;
    }

    /** A retained message is good at any age, so it is given up only for one that waits behind it, or with its speaker. */
    private long givenUpNs(Manifest known, @Nullable Held ready, boolean isRetained) {
        Map.Entry<Long, Held> behind = held.higherEntry(next);
        if (isRetained) {
            long waitsSinceNs = behind != null
                    ? waitsSinceNs(behind.getValue())
                    : known.sender().isBackend() ? Long.MAX_VALUE - RoomMessage.LIFE_NS : manifestNs;
            return waitsSinceNs + RoomMessage.LIFE_NS;
        } else if (ready != null) {
            return ready.message.sentNs() + OLDEST_NS;
        }
        long sinceNs = Objects.requireNonNull(learntNs.ceilingEntry(next)).getValue();
        return (behind == null
                        ? sinceNs
                        : Math.min(sinceNs, behind.getValue().message.sentNs()))
                + RoomMessage.LIFE_NS;
    }

    /** The first number after {@link #next} that may have another fate. */
    private long endOfHole(Manifest known) {
        long end = Objects.requireNonNull(learntNs.ceilingKey(next)) + 1;
        Long nextHeld = held.higherKey(next);
        end = nextHeld == null ? end : Math.min(end, nextHeld);
        end = owedFrom > next ? Math.min(end, owedFrom) : end;
        for (long number : known.retained()) {
            end = number > next ? Math.min(end, number) : end;
        }
        return end;
    }

    private void learn(long number, long nowNs) {
        if (number > last) {
            last = number;
            learntNs.put(number, nowNs);
        }
        if (learntNs.size() > MOST_HELD) {
            learntNs.pollFirstEntry();
        }
    }

    private void passTo(long number) {
        held.remove(next);
        next = number;
        while (!learntNs.isEmpty() && learntNs.firstKey() < next) {
            learntNs.pollFirstEntry();
        }
    }
}
