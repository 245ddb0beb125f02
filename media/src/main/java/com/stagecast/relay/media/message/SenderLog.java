package com.stagecast.relay.media.message;

import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One sender's live and retained messages at a node. They may come in any order and by either lane, and so may its manifests. */
public final class SenderLog {
    /** Far more than the limits on senders let be live at once. */
    private static final int MOST_HELD = 512;

    /** Two manifests may be lost, and what a lane has missed in this time is still live on the other. */
    private static final long CURRENT_FOR_NS = 2500 * Timing.MS;

    private static final long ASK_EVERY_NS = 100 * Timing.MS;

    private final NavigableMap<Long, RoomMessage> held = new TreeMap<>();

    /** The newest on each topic. One that clears its topic stays while it is live. */
    private final Map<String, RoomMessage> retained = new LinkedHashMap<>();

    /** Numbers that a manifest lists as retained, and that have yet to come. */
    private final NavigableSet<Long> awaited = new TreeSet<>();

    private final long[] askAtNs = new long[Lane.values().length];
    private MessageSender sender;
    private boolean hasManifest;
    private long last;
    private long settled;
    private long toldFirst = Long.MAX_VALUE;
    private long expiredUpTo;
    private long floorGrant;
    private long vouchedUntilNs = Manifest.UNVOUCHED;
    private long leewayNs;
    private long heardNs;
    private long grownNs;

    SenderLog(MessageSender sender, long nowNs) {
        this.sender = sender;
        heardNs = nowNs;
        grownNs = nowNs;
    }

    public MessageSender sender() {
        return sender;
    }

    /** Until then its name and its retained topics may not be known. */
    public boolean hasManifest() {
        return hasManifest;
    }

    /** When a message or a manifest last came. */
    long heardNs() {
        return heardNs;
    }

    /** False if its lane has fallen silent, so that its retained values may have been replaced or cleared since. */
    public boolean isCurrent(long nowNs) {
        return nowNs - heardNs < CURRENT_FOR_NS;
    }

    /** When a new message last came. */
    public long grownNs() {
        return grownNs;
    }

    /** How much later than its manifest says the next hops may let a speaker's messages expire. See {@link FrameBuffer#leewayNs}. */
    public long leewayNs() {
        return leewayNs;
    }

    public @Nullable RoomMessage get(long number) {
        return held.get(number);
    }

    /** In their order. */
    public Collection<RoomMessage> messages() {
        return held.values();
    }

    public boolean retains(RoomMessage message) {
        RoomMessage newest = retained.get(message.topic());
        return newest != null && newest.number() == message.number() && !message.clears();
    }

    /** The retained message, or the clearing while that is live. */
    @Nullable
    RoomMessage newestOn(String topic) {
        return retained.get(topic);
    }

    /** Its manifests say so from now on. */
    void endRetention(RoomMessage message) {
        retained.remove(message.topic(), message);
        settled = Math.max(settled, message.number());
    }

    /** Says whether the message is new, and is either live or the latest of a retained topic. */
    public boolean add(RoomMessage message, long nowNs) {
        long number = message.number();
        heardNs = nowNs;
        if (held.containsKey(number) || held.size() >= MOST_HELD) {
            return false;
        }
        RoomMessage before = retained.get(message.topic());
        boolean mayBeCurrent = awaited.remove(number) || number > settled;
        boolean isLatest = message.retain() && mayBeCurrent && (before == null || before.number() < number);
        if (!isLatest && (!message.isLive(nowNs) || number <= expiredUpTo)) {
            return false;
        }
        if (isLatest) {
            retained.put(message.topic(), message);
            forgetBeyondLimit();
        }
        held.put(number, message);
        last = Math.max(last, number);
        grownNs = nowNs;
        settleHeld();
        return true;
    }

    public void onManifest(Manifest manifest, long itsLeewayNs, long nowNs) {
        sender = manifest.sender();
        hasManifest = true;
        heardNs = nowNs;
        last = Math.max(last, manifest.last());
        toldFirst = manifest.first();
        Predicate<Long> isGone =
                number -> number <= manifest.settled() && !manifest.retained().contains(number);
        retained.values().removeIf(message -> !message.clears() && isGone.test(message.number()));
        awaited.removeIf(isGone);
        for (long number : manifest.retained()) {
            if (number > settled && !held.containsKey(number) && awaited.size() < Manifest.MAX_LISTED) {
                awaited.add(number);
            }
        }
        settled = Math.max(settled, manifest.settled());
        settleHeld();
        vouch(manifest.floorGrant(), manifest.vouchedUntilNs(), itsLeewayNs);
    }

    /** For a broker, where manifests start: it needs none, the sender is still there, and what is missing may yet come. */
    public void asOrigin(long nowNs) {
        toldFirst = settled + 1;
        hasManifest = true;
        heardNs = nowNs;
    }

    /** Lets a speaker's messages be handed over until then, if that is later than before. */
    public void vouch(long underFloorGrant, long untilNs, long itsLeewayNs) {
        floorGrant = Math.max(floorGrant, underFloorGrant);
        if (untilNs > vouchedUntilNs) {
            vouchedUntilNs = untilNs;
            leewayNs = itsLeewayNs;
        }
    }

    public Manifest manifest(long nowNs) {
        long first = Math.min(last + 1, Math.max(toldFirst, expiredUpTo + 1));
        NavigableSet<Long> listed = new TreeSet<>(awaited);
        for (RoomMessage message : held.values()) {
            first = message.isLive(nowNs) ? Math.min(first, message.number()) : first;
            if (retains(message)) {
                listed.add(message.number());
            }
        }
        while (listed.size() > Manifest.MAX_LISTED) {
            listed.removeFirst();
        }
        return new Manifest(sender, first, last, settled, List.copyOf(listed), floorGrant, vouchedUntilNs);
    }

    /** What to ask of the lane that has sent this manifest, or null if there is nothing or it has just been asked. */
    public @Nullable Wanted wanted(Manifest theirs, Lane lane, long nowNs) {
        if (nowNs < askAtNs[lane.ordinal()]) {
            return null;
        }
        NavigableSet<Long> numbers = new TreeSet<>(awaited);
        numbers.retainAll(theirs.retained());
        long from = Math.max(theirs.first(), Math.max(expiredUpTo, theirs.last() - MOST_HELD) + 1);
        for (long number = from; number <= theirs.last() && numbers.size() < Wanted.MOST; number++) {
            if (!held.containsKey(number)) {
                numbers.add(number);
            }
        }
        if (numbers.isEmpty()) {
            return null;
        }
        askAtNs[lane.ordinal()] = nowNs + ASK_EVERY_NS;
        return new Wanted(sender, List.copyOf(numbers));
    }

    void expire(long nowNs) {
        for (Iterator<RoomMessage> each = held.values().iterator(); each.hasNext(); ) {
            RoomMessage message = each.next();
            if (!message.isLive(nowNs)) {
                expiredUpTo = Math.max(expiredUpTo, message.number());
                if (!retains(message)) {
                    retained.remove(message.topic(), message);
                    each.remove();
                }
            }
        }
    }

    /** Only a sender that breaks its limit has so many. */
    private void forgetBeyondLimit() {
        List<RoomMessage> values =
                retained.values().stream().filter(each -> !each.clears()).toList();
        if (values.size() > Manifest.MAX_LISTED) {
            retained.remove(Collections.min(values, Comparator.comparingLong(RoomMessage::number))
                    .topic());
        }
    }

    private void settleHeld() {
        while (held.containsKey(settled + 1)) {
            settled++;
        }
    }
}
