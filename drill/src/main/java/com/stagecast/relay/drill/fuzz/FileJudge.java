package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sim.SimProcess;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
    private final Script script;
    private final long epochMs;

    /** For each voice of a stage, and otherwise only for the first. */
    private final List<NavigableSet<Long>> heard = List.of(new TreeSet<>(), new TreeSet<>());

    /** The same in a stage's live mix, which is dated by its oldest voice. So any other was said up to a frame's life later. */
    private final List<NavigableSet<Long>> heardMixed = List.of(new TreeSet<>(), new TreeSet<>());

    /** When each hand-off was answered, by when it was called. */
    private final NavigableMap<Long, Long> handOffsMs = new TreeMap<>();

    private final List<String> violations = new ArrayList<>();
    private long deliveries;

    /** A file must have what was said from the answer to its start until the call to stop it, and nothing from after the answer to that. */
    private long startAnsweredMs;

    private long stopCalledMs = Long.MAX_VALUE;
    private long stopAnsweredMs = Long.MAX_VALUE;
    /** On a slow link a successor begins before the holder has stopped. The file has them in turn, and listeners may too. */
    private long overlapMs;
    /** The most frames that one listener has heard twice in that way. */
    private long repeats;

    FileJudge(SimCluster cluster, String room, Sources.Holder holder, Script script) {
        this.holder = holder;
        this.script = script;
        epochMs = cluster.wallMs() - cluster.world().nowNs() / Timing.MS;
        for (int i = 0; i < LISTENERS; i++) {
            SimProcess phone = cluster.client();
            String token = cluster.token("fan-" + i, room, Claims.Access.LISTENER);
            boolean takesTracks = i % 2 == 1;
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, new ListenerEvents() {
                private long lastNs;
                private long ownRepeats;
                private final Script.Reading reading = script.newReading();

                @Override
                public boolean wantsVoices() {
                    return takesTracks;
                }

                @Override
                public void onVoice(Voice voice, Frame frame) {
                    heard.get(voice.participant().equals(Sources.name(0)) ? 0 : 1)
                            .add(frame.mediaUs() / 1000);
                    deliveries++;
                }

                private long capturedNs(Frame frame) {
                    return frame.captureNs() - phone.nowNs() + cluster.world().nowNs();
                }

                @Override
                public void onFrame(Frame frame) {
                    long capturedNs = capturedNs(frame);
                    if (frame.payload().length > LONGEST_FILLING_BYTES) {
                        // A live mixer makes up three frames after the last that was said, and the codec rings into a
                        // fourth.
                        long saidMs = saidAtMs(frame.payload(), capturedNs / Timing.MS - FRAME_MS);
                        reading.of(frame)
                                .voices()
                                .forEach(voice -> (holder.isStage() ? heardMixed : heard)
                                        .get(voice)
                                        .add(saidMs));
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

    void onStartAnswered(long atMs) {
        startAnsweredMs = atMs;
    }

    void onHandOff(long calledMs, long answeredMs) {
        handOffsMs.put(calledMs, answeredMs);
    }

    void onStopCalled(long atMs) {
        stopCalledMs = atMs;
    }

    void onStopAnswered(long atMs) {
        stopAnsweredMs = atMs;
    }

    /** @param hadOneFault false if several may have cost the file its proof, or its timing */
    List<String> judge(RecordingInfo info, SimStorage storage, boolean hadOneFault) {
        if (info.state() != RecordingInfo.State.FINISHED) {
            return List.of("it has no final file");
        }
        try {
            RecordingIndex index = RecordingIndex.parse(
                    Objects.requireNonNull(storage.objects().get(info.file().index())));
            long startMs = info.startedAtMs() - epochMs;
            long stopMs = info.stoppedAtMs() - epochMs;
            List<NavigableMap<Long, Long>> places = read(
                    Objects.requireNonNull(storage.objects().get(info.file().audio())), startMs, hadOneFault);
            for (NavigableSet<Long> ofVoice :
                    Stream.concat(heard.stream(), heardMixed.stream()).toList()) {
                ofVoice.headSet(startAnsweredMs + slackMs()).clear();
                ofVoice.tailSet(stopCalledMs - FRAME_MS - (hadOneFault ? 0 : Timing.MAX_AGE_NS / Timing.MS))
                        .clear();
            }
            judgeGaps(index, places, startMs, hadOneFault);
            if (hadOneFault) {
                judgeTimes(places.getFirst(), startMs + info.file().durationMs(), stopMs);
            }
            if (!places.getFirst().isEmpty() && places.getFirst().lastKey() - PLACE_WITHIN_MS > stopAnsweredMs) {
                violations.add("it has speech from " + (places.getFirst().lastKey() - stopAnsweredMs)
                        + " ms after the stop was answered");
            }
            return violations;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void judgeGaps(
            RecordingIndex index, List<NavigableMap<Long, Long>> places, long startMs, boolean hadOneFault) {
        List<RecordingIndex.Span> gaps = Stream.concat(
                        index.missing().stream().map(hole -> new RecordingIndex.Span(hole.startMs(), hole.endMs())),
                        index.unwatched().stream())
                .toList();
        String said = "it lists %s and %s".formatted(index.missing(), index.unwatched());
        if (index.file().whole() != gaps.isEmpty()) {
            violations.add("whole is %s, though %s".formatted(index.file().whole(), said));
        }
        List<Long> lacking = IntStream.range(0, heard.size())
                .boxed()
                .flatMap(voice -> Stream.concat(
                        lacking(heard.get(voice), places.get(voice), 0),
                        lacking(heardMixed.get(voice), places.get(voice), Timing.MAX_AGE_NS / Timing.MS)))
                .map(atMs -> atMs - startMs)
                .sorted()
                .toList();
        NavigableSet<Long> kept = places.getFirst().navigableKeySet();
        List<Long> hidden = lacking.stream()
                .filter(atMs -> gaps.stream().noneMatch(gap -> isNear(gap, atMs)))
                .toList();
        if (!hidden.isEmpty()) {
            violations.add("it lacks what was heard from %d to %d ms, and %s"
                    .formatted(hidden.getFirst(), hidden.getLast(), said));
        }
        if (hadOneFault
                && !gaps.stream()
                        .allMatch(gap -> lacking.stream().anyMatch(atMs -> isNear(gap, atMs))
                                || breaksOff(kept, gap, startMs))) {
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

    private Stream<Long> lacking(Set<Long> heardMs, NavigableMap<Long, Long> places, long mayBeLaterMs) {
        return heardMs.stream()
                .filter(atMs -> places.subMap(atMs - slackMs(), atMs + slackMs() + mayBeLaterMs + 1)
                        .isEmpty());
    }

    private long slackMs() {
        return holder.isStage() ? 3 * FRAME_MS : 0;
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
        // If a broker is lost as a room ends, the file has what that may have aired under its lease.
        long keptMs = places.isEmpty()
                ? 0
                : Math.min(
                        places.lastKey(),
                        holder.isStage() ? stopMs + Timing.BROKER_LEASE_NS / Timing.MS : Long.MAX_VALUE);
        long lastMs = Math.max(heard.getFirst().isEmpty() ? 0 : heard.getFirst().last(), keptMs);
        long overMs = endMs - Math.max(stopAnsweredMs == Long.MAX_VALUE ? stopMs : stopAnsweredMs, lastMs + FRAME_MS);
        if (endMs < stopMs - FRAME_MS || overMs > PLACE_WITHIN_MS + overlapMs) {
            violations.add("it ends " + overMs + " ms after the show");
        }
    }

    /** For each voice, the place of each packet that has it, by when it was said. */
    private List<NavigableMap<Long, Long>> read(byte[] audio, long startMs, boolean hadOneFault) throws IOException {
        List<NavigableMap<Long, Long>> places = List.of(new TreeMap<>(), new TreeMap<>());
        Script.Reading reading = script.newReading();
        OpusReader file = new OpusReader(new ByteArrayInputStream(audio));
        int misplaced = 0;
        int overlapping = 0;
        long[] latestMs = new long[2];
        for (OpusReader.Packet packet = file.next(); packet != null; packet = file.next()) {
            if (packet.bytes().length > LONGEST_FILLING_BYTES) {
                long placeMs = startMs + packet.startUs() / 1000;
                long saidMs = saidAtMs(packet.bytes(), placeMs);
                misplaced += places.getFirst().ceilingKey(saidMs) == null ? 0 : 1;
                if (holder == Sources.Holder.APP) {
                    int speaker = Script.Counting.speakerOf(packet.bytes());
                    long otherMs = latestMs[1 - speaker];
                    if (saidMs > latestMs[speaker] && saidMs <= otherMs && areInOneHandOff(saidMs, otherMs)) {
                        overlapping++;
                        overlapMs = Math.max(overlapMs, otherMs + FRAME_MS - saidMs);
                    }
                    latestMs[speaker] = Math.max(latestMs[speaker], saidMs);
                }
                Frame frame = new Frame(1, 1, false, 0, packet.durationUs(), 0, Lane.A, 0, packet.bytes());
                reading.of(frame).voices().forEach(voice -> places.get(voice).put(saidMs, placeMs));
            }
        }
        if (hadOneFault && misplaced > Math.max(repeats, overlapping)) {
            violations.add(misplaced + " packets are there twice or out of order");
        }
        return places;
    }

    /** Only between its call and its answer can both speakers have been on air. */
    private boolean areInOneHandOff(long fromMs, long toMs) {
        Map.Entry<Long, Long> handOff = handOffsMs.floorEntry(fromMs + FRAME_MS);
        return handOff != null && toMs <= handOff.getValue();
    }

    /** A mix does not tell its time, so it is known only by its date or its place. */
    private long saidAtMs(byte[] packet, long otherwiseMs) {
        return holder.isStage() ? otherwiseMs : ByteBuffer.wrap(packet).getLong(1) * FRAME_MS;
    }
}
