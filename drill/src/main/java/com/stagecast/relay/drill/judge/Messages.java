package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.Histograms;
import com.stagecast.relay.drill.record.MessageStamp;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.record.MessageTally.Sent;
import com.stagecast.relay.drill.record.Reigns;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Holds the messages that apps were handed against what was sent, refused and fenced. {@link Omissions} finds what they lacked. */
final class Messages {
    /** A message that came in time may wait another second behind one that did not. Its date may be out by a frame's life. */
    private static final long OLDEST_NS = RoomMessage.LIFE_NS + Timing.SECOND + Timing.MAX_AGE_NS;

    private final Evidence evidence;
    private final Tally tally;
    private final Map<Integer, Map<Author, SortedMap<Integer, Sent>>> sentByRoom = new HashMap<>();
    private long delivered;

    Messages(Evidence evidence) {
        this.evidence = evidence;
        tally = evidence.tally;
        for (Sent sent : tally.messages.sent) {
            sentIn(sent.room())
                    .computeIfAbsent(sent.stamp().author(), _ -> new TreeMap<>())
                    .put(sent.stamp().serial(), sent);
        }
        tally.messages.deliveries.values().forEach(this::judge);
        for (MessageTally.Alike alike : tally.messages.stays()) {
            new Omissions(evidence, alike).judge(sentIn(alike.stay().room()));
        }
        latencies().values().stream()
                .filter(latency -> latency.getTotalCount() > 0)
                .forEach(latency -> tally.measure(Key.MESSAGE_LATENCY_P99_MS, millisAt(latency, 99), 0, ""));
    }

    /** For the report's details. It is empty if no message was sent. */
    Map<String, Double> figures() {
        Map<String, Double> figures = new LinkedHashMap<>();
        if (!tally.messages.sent.isEmpty()) {
            long refused = tally.messages.sent.stream().filter(Sent::refused).count();
            figures.put("messages_sent", (double) tally.messages.sent.size() - refused);
            figures.put("messages_refused", (double) refused);
            figures.put("messages_delivered", (double) delivered);
        }
        latencies().forEach((sender, latency) -> {
            if (latency.getTotalCount() > 0) {
                figures.put(sender + "_message_latency_p50_ms", millisAt(latency, 50));
                figures.put(sender + "_" + Key.MESSAGE_LATENCY_P99_MS.word(), millisAt(latency, 99));
            }
        });
        return figures;
    }

    private SortedMap<String, Histogram> latencies() {
        return new TreeMap<>(
                Map.of("backend", tally.messages.backendLatency, "speaker", tally.messages.speakerLatency));
    }

    private double millisAt(Histogram latency, double percentile) {
        return Histograms.millisAt(latency, percentile) + evidence.clockErrorNs / 1e6;
    }

    private Map<Author, SortedMap<Integer, Sent>> sentIn(int room) {
        return sentByRoom.computeIfAbsent(room, _ -> new LinkedHashMap<>());
    }

    private void judge(MessageTally.Deliveries deliveries) {
        Map<Integer, Sent> log = sentIn(deliveries.room()).getOrDefault(deliveries.author(), new TreeMap<>());
        long fencedNs = fencedNs(deliveries.room(), deliveries.author());
        deliveries.bySerial().forEach((serial, last) -> {
            delivered += last.times;
            String what = "listener %d in %s got message %d of %s "
                    .formatted(
                            last.listener,
                            evidence.programme.room(deliveries.room()).name(),
                            serial,
                            deliveries.author().term());
            Sent sent = log.get(serial);
            if (sent == null) {
                return; // its sender's host left no record, which voids the run
            }
            MessageStamp stamp = sent.stamp();
            if (sent.refused()) {
                tally.count(Key.WRONG_ROOM_OR_BYTES, last.times, last.atNs, what + "though that was refused");
            } else if (last.atNs + evidence.clockErrorNs > fencedNs) {
                String when = "%.1f ms after its fence".formatted((last.atNs - fencedNs) / 1e6);
                tally.count(Key.FENCED_FRAMES, last.atNs, what + when);
            } else if (!stamp.retained() && last.atNs - OLDEST_NS > sent.answeredNs()) {
                String when = "%.1f s after it was sent".formatted((last.atNs - sent.answeredNs()) / 1e9);
                tally.count(Key.PLAYED_LATE, last.atNs, what + when);
            }
        });
    }

    /** When a later grant was first acknowledged or played. The fast hand-off promises nothing across listeners. */
    private long fencedNs(int room, Author author) {
        var turns = evidence.programme.room(room).group().turns();
        if (author.isBackend() || turns.fast() || turns.onStage()) {
            return MessageTally.NEVER;
        }
        long acknowledgedNs = tally.messages.fences.stream()
                .filter(fence -> fence.room() == room && fence.grant() > author.grant())
                .mapToLong(MessageTally.Fence::acknowledgedNs)
                .min()
                .orElse(MessageTally.NEVER);
        Reigns reigns = tally.reignsByRoom.getOrDefault(room, new Reigns());
        return reigns.grants.byEpoch.tailMap(author.grant(), false).values().stream()
                .mapToLong(reign -> reign.firstNs)
                .reduce(acknowledgedNs, Math::min);
    }
}
