package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.MessageRate;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes speakers' messages in, within their room's limits, and answers each. Any source of a participant who has the floor may send, on air
 * or not. A broker that cannot tell says nothing, and the speaker tries again.
 */
final class SpeakerMessages {
    /** A second more than a speaker allows itself, for messages that bunch up on the way. */
    private static final long BURST_NS = MessageRate.BURST_NS + Timing.SECOND;

    private final Env env;
    private final Catalog catalog;
    private final Airtime airtime;
    private final BrokerMessages messages;
    private final Long2ObjectMap<MessageRate> rateByRoom = new Long2ObjectOpenHashMap<>();
    private final Writer out = new Writer();

    SpeakerMessages(Env env, Catalog catalog, Airtime airtime, BrokerMessages messages) {
        this.env = env;
        this.catalog = catalog;
        this.airtime = airtime;
        this.messages = messages;
    }

    void onSend(Connection connection, SpeakMessage.Send send, long nowNs) {
        if (send.message().flaw(send.sentNs()) != null) {
            throw new MalformedException("a message's topic, data or capture time is out of range");
        }
        Room room = catalog.room(connection.microphone.room);
        SendResult result = room != null && catalog.hasLevel(Levels.MESSAGES) && connection.clock.isKnown()
                ? admit(room, dated(connection, send, nowNs), send.retention(), nowNs)
                : null;
        if (result != null) {
            connection.session.send(env, new SpeakMessage.Receipt(send.grant(), send.number(), result).write(out));
        }
    }

    void forgetRested(long nowNs) {
        rateByRoom.values().removeIf(rate -> rate.isRested(nowNs));
    }

    private @Nullable SendResult admit(Room room, RoomMessage message, SpeakMessage.Retention retention, long nowNs) {
        MessageSender sender = message.sender();
        if (messages.has(room.id(), sender, message.number())) {
            return SendResult.ACCEPTED;
        } else if (!message.isLive(nowNs) && !message.retain()) {
            return null;
        }
        Airtime.Standing standing = airtime.standing(room, sender.participant());
        if (standing.grant() != sender.grant()) {
            env.counters().dropped("fenced_message").increment();
            return standing.version() >= sender.grant() ? SendResult.NO_FLOOR : null;
        }
        if (retention.settled() > 0) {
            messages.settle(room.id(), sender, retention.settled(), retention.numbers());
        }
        MessageRate rate = rateByRoom.computeIfAbsent(room.id(), _ -> new MessageRate(BURST_NS));
        if (!rate.hasRoomFor(message.bytes(), nowNs) || !messages.mayRetain(room.id(), message)) {
            env.counters().dropped("messages_too_fast").increment();
            return SendResult.TOO_FAST;
        }
        return messages.offer(room.id(), message) && rate.trySpend(message.bytes(), nowNs) ? SendResult.ACCEPTED : null;
    }

    /** Its times are restated just as a frame's are. The sources of one app are one sender, since they carry the same messages. */
    private static RoomMessage dated(Connection connection, SpeakMessage.Send send, long nowNs) {
        long app = connection.hello.origin().app();
        long source = Integer.toUnsignedLong(Long.hashCode(app != 0 ? app : connection.hello.source()));
        long sentNs = Math.min(
                nowNs, connection.clock.earliestLocalNs(send.sentNs() / 1000, nowNs) + connection.wall.creditNs());
        OutgoingMessage given = send.message();
        Long captureNs = given.captureNs();
        return new RoomMessage(
                new MessageSender(send.grant(), source, connection.microphone.speaker),
                send.number(),
                sentNs,
                captureNs == null ? RoomMessage.NO_CAPTURE : sentNs - (send.sentNs() - captureNs),
                given.topic(),
                given.data(),
                given.retain());
    }
}
