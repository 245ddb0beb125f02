package com.stagecast.relay.media.message;

import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.message.Wanted;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that a voice server can tell a room's listeners besides audio, at one moment. It never changes, so the hub hands the same one to every shard.
 *
 * @param recent the messages of the last five seconds, as they came
 * @param end how many have ever come, so that a wave can keep its place in {@code recent}
 * @param edition rises when a sender appears or a value changes
 */
public record MessageBoard(
        List<Arrival> recent,
        long end,
        List<RoomMessage> retained,
        List<Manifest> manifests,
        List<RoomValue> values,
        long edition) {
    public static final MessageBoard EMPTY = new MessageBoard(List.of(), 0, List.of(), List.of(), List.of(), 0);

    public record Arrival(RoomMessage message, long atNs) {}

    /** The place of the oldest in {@code recent}. */
    public long start() {
        return end - recent.size();
    }

    /** The place of the first message that came at or after that time. */
    public long firstSince(long sinceNs) {
        int index = recent.size();
        while (index > 0 && recent.get(index - 1).atNs() >= sinceNs) {
            index--;
        }
        return start() + index;
    }

    public RoomMessage at(long place) {
        return recent.get((int) (place - start())).message();
    }

    /** What a newcomer is sent: the manifests, the values and the retained messages. */
    public List<RoomItem> greeting(int interests) {
        boolean wantsMessages = (interests & Interests.MESSAGES) != 0;
        List<RoomItem> items = new ArrayList<>(wantsMessages ? manifests : List.of());
        items.addAll(valuesFor(interests));
        items.addAll(wantsMessages ? retained : List.of());
        return items;
    }

    public List<RoomValue> valuesFor(int interests) {
        return values.stream()
                .filter(value -> (value.interest() & interests) != 0)
                .toList();
    }

    /** Those of the wanted messages that are kept, in the order of asking, and then a speaker's manifest. Empty if there are none. */
    public List<RoomItem> answer(Wanted wanted) {
        NavigableMap<Long, RoomItem> found = new TreeMap<>(Comparator.comparingInt(wanted.numbers()::indexOf));
        Stream.concat(retained.stream(), recent.stream().map(Arrival::message))
                .filter(message -> message.sender().equals(wanted.sender())
                        && wanted.numbers().contains(message.number()))
                .forEach(message -> found.put(message.number(), message));
        List<RoomItem> items = new ArrayList<>(found.values());
        for (Manifest manifest : found.isEmpty() || wanted.sender().isBackend() ? List.<Manifest>of() : manifests) {
            if (manifest.sender().unnamed().equals(wanted.sender())) {
                items.add(manifest);
            }
        }
        return items;
    }
}
