package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.RemovalChain;
import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.message.SenderLog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;

/** The receiving end of a hop for messages, beside its {@link Subscriber}. It dates them, and asks for what a manifest shows to be missing. */
final class MessageSubscriber {
    /** In a subscription's flags: the subscriber has none of the room's messages, and is to be sent all that are kept. */
    static final int HAS_NONE = 1;

    static final int WANTS_COUNT = 2;

    private final Env env;
    private final RemovalChain removals;
    private final Lane lane;
    private final FrameSink frames;
    private final RoomLists requests = new RoomLists(StreamMessage.WANTED);

    MessageSubscriber(Env env, RemovalChain removals, Lane lane, FrameSink frames) {
        this.env = env;
        this.removals = removals;
        this.lane = lane;
        this.frames = frames;
    }

    /** Adds what a subscription says at {@link Levels#MESSAGES}. */
    void describe(long room, Writer subscription) {
        MessageSink sink = frames.messages();
        RoomLog log = sink == null ? null : sink.log(room);
        boolean wantsCount = sink != null && sink.wantsCount(room);
        subscription
                .varint(sink == null ? 0 : sink.seated(room))
                .u8((log != null && log.isEmpty() ? HAS_NONE : 0) | (wantsCount ? WANTS_COUNT : 0));
    }

    /** What has overtaken a removal, or cannot be dated, is dropped, and the next manifest has it asked for. */
    void onItems(Link from, Reader in) {
        long now = env.nowNs();
        long earliestNs = from.clock().earliestLocalNs(in.varint(), now);
        long leaseAskedUs = in.varint();
        MessageSink sink = frames.messages();
        if (!removals.reaches(in.varint())) {
            env.counters().dropped("behind_a_removal").increment();
            return;
        } else if (sink == null || !from.clock().isKnown()) {
            return;
        }
        long creditNs = Math.min(from.creditNs(), now - earliestNs);
        long pausedNs = leaseAskedUs == Publisher.NO_LEASE
                ? 0
                : from.history().gainSinceNs(leaseAskedUs - Timing.BROKER_LEASE_NS / 1000);
        while (in.remaining() > 0) {
            long room = in.varint();
            long leewayNs = Math.min(in.count() * Timing.MS, Timing.MAX_LEEWAY_NS);
            RoomItem item = RoomItem.read(in, earliestNs + creditNs);
            RoomLog log = sink.log(room);
            if (log != null && isNews(from, room, log, item, creditNs, leewayNs, pausedNs)) {
                sink.onItem(room, lane, item);
            }
        }
        requests.flush();
    }

    /** A speaker's manifest is dated as a frame is: it keeps only the credit that its leeway covers, and gains nothing by its broker's pause. */
    private boolean isNews(
            Link from, long room, RoomLog kept, RoomItem item, long creditNs, long leewayNs, long pausedNs) {
        long now = env.nowNs();
        return switch (item) {
            case RoomValue _ -> true;
            case RoomMessage message -> {
                SenderLog log = kept.open(message.sender(), now);
                yield log != null && log.add(message, now);
            }
            case Manifest manifest -> {
                SenderLog log = kept.open(manifest.sender(), now);
                if (log == null) {
                    yield false;
                }
                long spentNs = Math.min(creditNs, leewayNs);
                log.onManifest(manifest.earlierBy(creditNs - spentNs + pausedNs), leewayNs - spentNs, now);
                kept.expire(now);
                Wanted wanted = log.wanted(manifest, lane, now);
                if (wanted != null) {
                    requests.add(from, room, wanted.write(new Writer()));
                }
                yield true;
            }
        };
    }
}
