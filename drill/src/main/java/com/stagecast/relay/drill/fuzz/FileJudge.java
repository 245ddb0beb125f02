package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Listens to a recorded room, and then judges its file. That must have all that was heard, once and in its place, or say where it does not.
 * And it may list a gap only where speech is lacking. Times are the world's, in milliseconds.
 */
final class FileJudge {
    private static final int LISTENERS = 4;
    private static final long FRAME_MS = Script.FRAME_US / 1000;
    private static final long PLACE_WITHIN_MS = 120;
    private static final int LONGEST_FILLING_BYTES = 3;

    private final Sources.Holder holder;
    private final long epochMs;
    private final NavigableSet<Long> heard = new TreeSet<>();
    private final List<String> violations = new ArrayList<>();
    private long deliveries;
    /** On a slow link a successor begins before the holder has stopped. Listeners hear them in turn, and so does the file. */
    private long overlapMs;
    /** The most frames that one listener has heard twice in that way. */
    private long repeats;

    FileJudge(SimCluster cluster, String room, Sources.Holder holder) {
        this.holder = holder;
        epochMs = cluster.wallMs() - cluster.world().nowNs() / Timing.MS;
        for (int i = 0; i < LISTENERS; i++) {
            SimProcess phone = cluster.client();
            String token = cluster.token("fan-" + i, room, Claims.Access.LISTENER);
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, new ListenerEvents() {
                private long lastNs;
                private long ownRepeats;

                @Override
                public void onFrame(Frame frame) {
                    long capturedNs =
                            frame.captureNs() - phone.nowNs() + cluster.world().nowNs();
                    if (frame.payload().length > LONGEST_FILLING_BYTES) {
                        heard.add(saidAtMs(frame.payload(), capturedNs / Timing.MS));
                    }
                    if (holder == Sources.Holder.APP && frame.startsTake()) {
                        long twiceMs = Math.max(0, (lastNs - capturedNs) / Timing.MS + FRAME_MS);
                        overlapMs = Math.max(overlapMs, twiceMs);
                        ownRepeats += Math.ceilDiv(twiceMs, FRAME_MS);
                        repeats = Math.max(repeats, ownRepeats);
                    }
                    lastNs = capturedNs;
                    deliveries++;
                }
            }));
        }
    }

    long deliveries() {
        return deliveries;
    }

    List<String> judge(RecordingInfo info, SimStorage storage, boolean stoppedBeforeTheEnd) {
        if (info.state() != RecordingInfo.State.FINISHED) {
            return List.of("it has no final file");
        }
        try {
            RecordingIndex index = RecordingIndex.parse(
                    Objects.requireNonNull(storage.objects().get(info.file().index())));
            long startMs = info.startedAtMs() - epochMs;
            long stopMs = info.stoppedAtMs() - epochMs;
            NavigableMap<Long, Long> places = read(
                    Objects.requireNonNull(storage.objects().get(info.file().audio())), startMs);
            if (stoppedBeforeTheEnd) {
                heard.tailSet(stopMs - FRAME_MS).clear();
            }
            judgeGaps(index, places.navigableKeySet(), startMs);
            judgeTimes(places, startMs + info.file().durationMs(), stopMs);
            return violations;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void judgeGaps(RecordingIndex index, NavigableSet<Long> kept, long startMs) {
        List<RecordingIndex.Span> gaps = Stream.concat(
                        index.missing().stream().map(hole -> new RecordingIndex.Span(hole.startMs(), hole.endMs())),
                        index.unwatched().stream())
                .toList();
        String said = "it lists %s and %s".formatted(index.missing(), index.unwatched());
        if (index.file().whole() != gaps.isEmpty()) {
            violations.add("whole is %s, though %s".formatted(index.file().whole(), said));
        }
        long slackMs = holder.isStage() ? 3 * FRAME_MS : 0;
        List<Long> lacking = heard.stream()
                .filter(atMs -> kept.subSet(atMs - slackMs, atMs + slackMs + 1).isEmpty())
                .map(atMs -> atMs - startMs)
                .toList();
        List<Long> hidden = lacking.stream()
                .filter(atMs -> gaps.stream().noneMatch(gap -> isNear(gap, atMs)))
                .toList();
        if (!hidden.isEmpty()) {
            violations.add("it lacks what was heard from %d to %d ms, and %s"
                    .formatted(hidden.getFirst(), hidden.getLast(), said));
        }
        if (!gaps.stream()
                .allMatch(
                        gap -> lacking.stream().anyMatch(atMs -> isNear(gap, atMs)) || breaksOff(kept, gap, startMs))) {
            violations.add("nothing is lacking where " + said);
        }
    }

    /** Whether a fault can have cost speech there. The script's pauses are longer, and an app reaches some broker through any fault. */
    private boolean breaksOff(NavigableSet<Long> kept, RecordingIndex.Span gap, long startMs) {
        return holder != Sources.Holder.APP
                && kept.stream().filter(atMs -> isNear(gap, atMs - startMs)).anyMatch(atMs -> {
                    long nextMs = Objects.requireNonNullElse(kept.higher(atMs), atMs);
                    return nextMs - atMs >= 2 * FRAME_MS && nextMs - atMs < 500;
                });
    }

    private static boolean isNear(RecordingIndex.Span gap, long atMs) {
        return atMs > gap.startMs() - PLACE_WITHIN_MS && atMs < gap.endMs() + PLACE_WITHIN_MS;
    }

    private void judgeTimes(NavigableMap<Long, Long> places, long endMs, long stopMs) {
        long offMs = places.entrySet().stream()
                .mapToLong(place -> Math.abs(place.getValue() - place.getKey()))
                .max()
                .orElse(0);
        if (offMs > PLACE_WITHIN_MS + overlapMs) {
            violations.add("a packet is " + offMs + " ms from its place");
        }
        long lastMs = Math.max(
                heard.isEmpty() ? 0 : heard.last(), holder.isStage() || places.isEmpty() ? 0 : places.lastKey());
        long overMs = endMs - Math.max(stopMs, lastMs + FRAME_MS);
        if (endMs < stopMs - FRAME_MS || overMs > PLACE_WITHIN_MS + overlapMs) {
            violations.add("it ends " + overMs + " ms after the show");
        }
    }

    /** The place of each packet, by when it was said. */
    private NavigableMap<Long, Long> read(byte[] audio, long startMs) throws IOException {
        NavigableMap<Long, Long> places = new TreeMap<>();
        OpusReader file = new OpusReader(new ByteArrayInputStream(audio));
        int misplaced = 0;
        for (OpusReader.Packet packet = file.next(); packet != null; packet = file.next()) {
            if (packet.bytes().length > LONGEST_FILLING_BYTES) {
                long placeMs = startMs + packet.startUs() / 1000;
                long saidMs = saidAtMs(packet.bytes(), placeMs);
                misplaced += places.ceilingKey(saidMs) == null ? 0 : 1;
                places.put(saidMs, placeMs);
            }
        }
        if (misplaced > repeats) {
            violations.add(misplaced + " packets are there twice or out of order");
        }
        return places;
    }

    /** A mix does not tell its time, so it is known only by its date or its place. */
    private long saidAtMs(byte[] packet, long otherwiseMs) {
        return holder.isStage() ? otherwiseMs : ByteBuffer.wrap(packet).getLong(1) * FRAME_MS;
    }
}
