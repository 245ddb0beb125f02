package com.stagecast.relay.media.message;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A room's messages at one node, by sender. */
public final class RoomLog {
    /** A stage's voices, each with an app that has restarted, and the backend. */
    private static final int MOST_SENDERS = 25;

    /** Each run of an app is a sender, so a long grant can have many that have nothing left. */
    private static final Comparator<SenderLog> FIRST_FORGOTTEN =
            Comparator.comparing((SenderLog log) -> !log.messages().isEmpty()).thenComparingLong(SenderLog::grownNs);

    /** A broker repeats a speaker's manifest for as long as its grant lasts. */
    private static final long FORGET_SPEAKER_NS = RoomMessage.LIFE_NS;

    private final Map<MessageSender, SenderLog> bySender = new LinkedHashMap<>();
    private long series = -1;

    public boolean isEmpty() {
        return bySender.isEmpty();
    }

    /** In the order in which they began. Removing one forgets it. */
    public Collection<SenderLog> senders() {
        return bySender.values();
    }

    public @Nullable SenderLog find(MessageSender sender) {
        return bySender.get(sender.unnamed());
    }

    /** Makes the sender's log if there is none. Null for a series of the backend that a later one has replaced. */
    public @Nullable SenderLog open(MessageSender sender, long nowNs) {
        if (sender.isBackend() && sender.source() < series) {
            return null;
        } else if (sender.isBackend() && sender.source() > series) {
            bySender.remove(MessageSender.backend(series));
            series = sender.source();
        }
        if (bySender.size() >= MOST_SENDERS && find(sender) == null) {
            senders().stream()
                    .filter(log -> !log.sender().isBackend())
                    .min(FIRST_FORGOTTEN)
                    .ifPresent(senders()::remove);
        }
        return bySender.computeIfAbsent(sender.unnamed(), _ -> new SenderLog(sender, nowNs));
    }

    /** For a broker. An app that restarts under its grant is another sender, and its value for a topic replaces the earlier run's. */
    public void keepLatest(MessageSender speaker, String topic) {
        senders().stream()
                .filter(log -> log.sender().grant() == speaker.grant()) // which a stage's voices may share
                .filter(log -> log.sender().participant().equals(speaker.participant()))
                .flatMap(log -> Stream.ofNullable(log.newestOn(topic)))
                .sorted(Comparator.comparingLong(RoomMessage::sentNs).reversed())
                .skip(1)
                .forEach(replaced ->
                        Objects.requireNonNull(find(replaced.sender())).endRetention(replaced));
    }

    public void expire(long nowNs) {
        senders().removeIf(log -> !log.sender().isBackend() && nowNs - log.heardNs() >= FORGET_SPEAKER_NS);
        senders().forEach(log -> log.expire(nowNs));
    }
}
