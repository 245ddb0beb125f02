package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A broker's part in the barrier: it confirms fences to the registry, and says when its last frame expires. */
final class Witness {
    private static final long REMEMBER_NS = 2 * Timing.MAX_AGE_NS;
    private static final int MAX_WAITING = 4096;

    private final Env env;
    private final Catalog catalog;
    private final Airtime airtime;
    private final Holdover holdover;
    private final Microphones microphones;
    private final long startedNs;
    private final Long2LongMap lastCaptureByRoom = new Long2LongOpenHashMap();
    private final List<Waiting> waiting = new ArrayList<>();
    private long lastOfAllNs;
    private final Batches answers = new Batches(Topic.FENCE);
    private long forgetAtNs;

    private record Waiting(long version, Runnable answer) {}

    Witness(Env env, Catalog catalog, Airtime airtime, Holdover holdover, Microphones microphones) {
        this.microphones = microphones;
        this.holdover = holdover;
        this.airtime = airtime;
        this.env = env;
        this.catalog = catalog;
        startedNs = env.nowNs();
    }

    /** A frame that was cut short counts as one that was captured that much earlier, and one with leeway as that much later. */
    void onAdmitted(long room, long expiresNs) {
        long captureNs = expiresNs - Timing.MAX_AGE_NS;
        lastOfAllNs = Math.max(lastOfAllNs, captureNs);
        lastCaptureByRoom.put(room, Math.max(captureNs, lastCaptureByRoom.get(room)));
    }

    void onQuery(Link from, FenceMessage.Query query) {
        await(query.version(), () -> confirm(from, query));
    }

    void onClose(Link from, FenceMessage.Close close) {
        await(close.version(), () -> promise(from, close));
    }

    void onSettle(Link from, FenceMessage.Settle settle) {
        await(settle.scheduledBy(), () -> answers.add(from, airtime.word(settle.room(), settle.version())::append));
    }

    /** The other broker's word may overtake its notice, and may be that broker's last. */
    void onSettled(Link from, FenceMessage.Settled word) {
        await(word.version(), () -> holdover.onSettled(from, word));
    }

    void onTick() {
        long now = env.nowNs();
        if (!waiting.isEmpty()) {
            waiting.removeIf(this::answer);
            answers.flush();
        }
        if (now >= forgetAtNs) {
            forgetAtNs = now + REMEMBER_NS;
            lastCaptureByRoom.values().removeIf((long captureNs) -> now - captureNs > REMEMBER_NS);
        }
    }

    private void await(long version, Runnable answer) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Waiting(version, answer));
        } else {
            env.counters().dropped("too_many_queries").increment();
        }
    }

    private boolean answer(Waiting asked) {
        if (catalog.version() < asked.version()) {
            return false;
        }
        asked.answer().run();
        return true;
    }

    private void confirm(Link asker, FenceMessage.Query query) {
        long lastNs = query.room() == 0 ? lastOfAllNs : lastCaptureByRoom.get(query.room());
        long quietNs = Math.min(env.nowNs() - orStart(lastNs), REMEMBER_NS);
        answers.add(asker, new FenceMessage.Ack(query.room(), query.version(), quietNs, airtime.missedUpTo())::append);
    }

    /** The first deadline is the earliest that can be kept: when the frames that are already out expire. A cue may put it later. */
    private void promise(Link asker, FenceMessage.Close close) {
        long now = env.nowNs();
        Room room = catalog.room(close.room());
        long expiresNs = orStart(lastCaptureByRoom.get(close.room())) + Timing.MAX_AGE_NS;
        Predicate<String> mayTalk = speaker -> now < expiresNs
                || microphones.in(close.room()).stream()
                        .anyMatch(each -> each.hasConnected
                                && (each.speaker.equals(speaker)
                                        || (each.trackGrant != 0 && speaker.equals(Names.STAGE))));
        long cueNs = room == null ? 0 : airtime.untilCueNs(room);
        long silentAtNs = room != null && room.fastHandoff()
                ? airtime.close(close, now + cueNs, mayTalk)
                : airtime.close(close, cueNs > 0 ? Math.max(expiresNs, now + cueNs) : expiresNs, mayTalk)
                        + Timing.CLOCK_MARGIN_NS;
        long leftNs = Math.max(0, silentAtNs - now);
        if (room != null) {
            holdover.onPromising(asker, room, close.version());
        }
        answers.add(
                asker,
                new FenceMessage.Promise(
                        close.version(),
                        close.asker(),
                        now,
                        leftNs,
                        airtime.isTalkingOn(close.room()),
                        airtime.mayHoldOver(close.room()),
                        airtime.holdoverInNs(close.room(), close.version()))::append);
    }

    /** This broker's previous run may have admitted frames right up to this one's start, with any leeway. */
    private long orStart(long lastCaptureNs) {
        return Math.max(lastCaptureNs, startedNs + Timing.MAX_LEEWAY_NS);
    }
}
