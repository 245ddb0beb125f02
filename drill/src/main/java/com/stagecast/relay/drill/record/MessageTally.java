package com.stagecast.relay.drill.record;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The messages that were sent and handed over. Listeners who got the same ones share one entry. */
public final class MessageTally {
    public static final long NEVER = Long.MAX_VALUE;

    public final List<Sent> sent = new ArrayList<>();
    public final List<Fence> fences = new ArrayList<>();
    /** By room and author. */
    public final SortedMap<String, Deliveries> deliveries = new TreeMap<>();
    /** From the call to the app, on clean links and outside faults. */
    public final Histogram backendLatency = Histograms.withDigits(2);

    public final Histogram speakerLatency = Histograms.withDigits(2);

    private final transient Map<Stay, Alike> byStay = new LinkedHashMap<>();

    /**
     * One message, as its sender saw it.
     *
     * @param answeredNs {@link #NEVER} if the outcome is not known
     * @param owed whether its sender had the right to be heard, as a deposed speaker has not
     */
    public record Sent(int room, MessageStamp stamp, long answeredNs, boolean refused, boolean owed) {}

    /** The API has acknowledged a grant. */
    public record Fence(int room, long grant, long acknowledgedNs) {}

    /** Listeners with equal stays, and one of them. */
    public record Alike(Stay stay, long listeners, Who witness) {
        Alike plus(Alike other) {
            return new Alike(stay, listeners + other.listeners, witness);
        }
    }

    /** The last time that one message was handed to an app. */
    public static final class Last {
        public long atNs = Long.MIN_VALUE;
        public int listener;
        public long times;

        void add(long handedNs, int handedTo, long more) {
            times += more;
            if (handedNs > atNs) {
                atNs = handedNs;
                listener = handedTo;
            }
        }
    }

    /** Of one author's messages. */
    public record Deliveries(int room, Author author, SortedMap<Integer, Last> bySerial) {
        Last of(int serial) {
            return bySerial.computeIfAbsent(serial, _ -> new Last());
        }
    }

    @JsonProperty
    public List<Alike> stays() {
        return List.copyOf(byStay.values());
    }

    @JsonProperty
    void stays(List<Alike> more) {
        more.forEach(this::add);
    }

    void add(Alike alike) {
        byStay.merge(alike.stay, alike, Alike::plus);
    }

    Deliveries deliveries(int room, Author author) {
        String key = room + " " + author.speaker() + " " + author.grant() + " " + author.connection();
        return deliveries.computeIfAbsent(key, _ -> new Deliveries(room, author, new TreeMap<>()));
    }

    void add(MessageTally other) {
        sent.addAll(other.sent);
        fences.addAll(other.fences);
        for (Deliveries theirs : other.deliveries.values()) {
            Deliveries ours = deliveries(theirs.room, theirs.author);
            theirs.bySerial.forEach((serial, last) -> ours.of(serial).add(last.atNs, last.listener, last.times));
        }
        backendLatency.add(other.backendLatency);
        speakerLatency.add(other.speakerLatency);
        stays(other.stays());
    }
}
