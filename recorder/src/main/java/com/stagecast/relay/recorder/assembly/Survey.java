package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.media.recording.Run;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A first pass through a recording's pieces, for all that must be known before its first frame is written. */
final class Survey {
    /** Two tapes that date one moment further apart have a step of the clocks between them. */
    private static final long STEP_NS = Timing.SECOND;

    /** The voices of a stage all read the same few pieces. */
    private static final int PIECES_KEPT = 4;

    final Map<Long, String> holders = new HashMap<>();
    final Map<Note.Lanes, Spans> oldWatches = new EnumMap<>(Note.Lanes.class);
    long setbackMs;

    private final Recording recording;
    private final Pieces pieces;
    private final SequencedMap<String, List<Note>> recent = new LinkedHashMap<>();
    private final Map<Long, Voice> voices = new TreeMap<>();

    /** The numbers that have been reported, by grant. */
    private final Map<Long, Spans> reported = new HashMap<>();

    /** Of those that start at one point, the one that reaches furthest. */
    private final Map<Stretch, Noted<AirReport>> reports = new LinkedHashMap<>();

    private final List<Noted<AirReport>> ofWitnesses = new ArrayList<>();

    /** By their first frames. Lanes are kept apart, since a broker that misses the start of a take joins it to the one before. */
    private final Map<Lane, Map<Mark, Noted<Run>>> runs = new EnumMap<>(Lane.class);

    /** When each tape dates the points at which reports start. */
    private final Map<Long, Map<Start, Long>> datesByTape = new LinkedHashMap<>();

    private final Map<Long, Long> stepsNs = new HashMap<>();
    private long firstNs = Long.MAX_VALUE;
    private boolean hasClocks;
    private long notedStopMs;

    private record Start(Lane lane, long log, String witness, Point point) {}

    /** It has no end while its log is open. */
    private record Stretch(Start start, @Nullable Point end) {}

    private record Noted<T>(T value, long tape) {}

    /** One participant's stay on a stage. */
    static final class Voice {
        final long track;

        /** The lowest frame that each piece has of it. */
        final Map<String, Long> lowestByPiece = new LinkedHashMap<>();

        String participant = "";
        long floorGrant;
        long firstSequence = Long.MAX_VALUE;
        private long firstNs;
        private long firstTape;

        Voice(long track) {
            this.track = track;
        }
    }

    Survey(Recording recording, Pieces pieces, List<String> keys) throws IOException {
        this.recording = recording;
        this.pieces = pieces;
        for (String key : keys) {
            long tape = 0;
            for (Note note : read(key)) {
                tape = note instanceof Note.Clock clock ? clock.tape() : tape;
                add(note, key, tape);
            }
        }
        findSteps();
        Stream.of(Lane.values()).forEach(this::hearWitnessesOf);
    }

    /** For frames that no broker has flagged. */
    static long cutOf(Recording recording) {
        return recording.toEnd() ? Long.MAX_VALUE : recording.stoppedAtMs() * Timing.MS;
    }

    /** Those of a piece that belong to one voice, by its track's grant, or with 0 to the lone holders. */
    List<Note> notesOf(String key, long track) throws IOException {
        List<Note> notes = read(key);
        long cutNs = Note.areFlagged(notes) ? Long.MAX_VALUE : oldCutNs();
        return notes.stream()
                .map(note ->
                        note instanceof Note.Unflagged(Note.Audio audio) && isReported(audio.frame()) ? audio : note)
                .filter(note -> switch (note) {
                    case Note.Audio(Frame frame) -> trackOf(frame.grant()) == track && frame.captureNs() < cutNs;
                    case Note.Age age -> trackOf(age.frame().grant()) == track;
                    default -> true;
                })
                .toList();
    }

    /** What is added to a tape's times for the steps that the clocks took between the recording's start and its own. */
    long stepNs(long tape) {
        return stepsNs.getOrDefault(tape, 0L);
    }

    /** In the order of their first frames. */
    List<Voice> voices() {
        return voices.values().stream()
                .sorted(Comparator.<Voice>comparingLong(voice -> voice.floorGrant)
                        .thenComparingLong(this::firstNsOf))
                .toList();
    }

    long firstNsOf(Voice voice) {
        return voice.firstNs + stepNs(voice.firstTape);
    }

    /** When the first frame was captured, or 0 if there is none. */
    long firstFrameMs() {
        return firstNs == Long.MAX_VALUE ? 0 : firstNs / Timing.MS;
    }

    List<Run> runs() {
        return runs.values().stream()
                .flatMap(ofLane -> ofLane.values().stream())
                .map(run -> run.value.shifted(stepNs(run.tape)))
                .toList();
    }

    List<ReportChain.Step> reportsOn(Lane lane) {
        return reports.values().stream()
                .filter(noted -> noted.value.lane() == lane)
                .map(noted -> new ReportChain.Step(
                        noted.value,
                        timeOf(noted.value.sinceNs() + stepNs(noted.tape)),
                        timeOf(noted.value.atNs() + stepNs(noted.tape))))
                .toList();
    }

    private long timeOf(long ns) {
        return ns / Timing.MS - recording.startedAtMs();
    }

    private boolean isReported(Frame frame) {
        Spans numbers = reported.get(frame.grant());
        return numbers != null && numbers.contains(frame.sequence());
    }

    /** Tapes of formats 1 and 2 ran on past the stop. Unless its date is sure, all that they have is kept. */
    private long oldCutNs() {
        if (notedStopMs != 0) {
            return cutOf(recording.stoppedAt(notedStopMs, recording.toEnd()));
        }
        return hasClocks || setbackMs > 0 ? Long.MAX_VALUE : cutOf(recording);
    }

    private static long trackOf(long grant) {
        return Track.is(grant) ? grant : 0;
    }

    private List<Note> read(String key) throws IOException {
        List<Note> notes = recent.get(key);
        notes = notes == null ? pieces.read(key) : notes;
        recent.putLast(key, notes);
        if (recent.size() > PIECES_KEPT) {
            recent.pollFirstEntry();
        }
        return notes;
    }

    private void add(Note note, String key, long tape) {
        switch (note) {
            case Note.Audio audio -> {
                firstNs = Math.min(firstNs, audio.frame().captureNs());
                addVoice(audio, key, tape);
            }
            case Note.Unflagged(Note.Audio audio) -> addVoice(audio, key, tape);
            case Note.Report(AirReport report) -> addReport(report, tape);

            case Note.Holder(long grant, String speaker) -> holders.put(grant, speaker);
            case Note.Clock _ -> hasClocks = true;
            case Note.Stop(long stoppedAtMs, long atMs) ->
                notedStopMs = Math.max(notedStopMs, stoppedAtMs == recording.stoppedAtMs() ? atMs : 0);
            case Note.Watch(Note.Lanes lanes, long fromMs, long toMs) ->
                oldWatches
                        .computeIfAbsent(lanes, _ -> new Spans())
                        .add(fromMs - recording.startedAtMs(), toMs - recording.startedAtMs());
            case Note.Setback(long byMs) -> setbackMs = Math.max(setbackMs, byMs);
            case Note.Age _, Note.Message _, Note.Sender _, Note.Unknown _ -> {}
        }
    }

    private void addVoice(Note.Audio audio, String key, long tape) {
        Frame frame = audio.frame();
        if (Track.is(frame.grant())) {
            Voice voice = voices.computeIfAbsent(frame.grant(), Voice::new);
            voice.lowestByPiece.merge(key, frame.sequence(), Math::min);
            voice.participant = voice.participant.isEmpty() ? Track.read(frame).participant() : voice.participant;
            if (frame.sequence() < voice.firstSequence) {
                voice.firstSequence = frame.sequence();
                voice.floorGrant = audio.floorGrant();
                voice.firstNs = frame.captureNs();
                voice.firstTape = tape;
            }
        }
    }

    private void addReport(AirReport report, long tape) {
        Start start = new Start(report.lane(), report.log(), report.witness(), report.from());
        Stretch key = new Stretch(start, report.log() != 0 && !report.isLast() ? null : report.to());
        reports.merge(
                key, new Noted<>(report, tape), (one, other) -> one.value.to().reaches(other.value.to()) ? one : other);
        if (report.log() != 0) {
            datesByTape.computeIfAbsent(tape, _ -> new HashMap<>()).putIfAbsent(start, report.sinceNs());
        }
        if (report.log() != 0) {
            addRuns(report, tape);
        } else {
            ofWitnesses.add(new Noted<>(report, tape));
        }
    }

    /** Witnesses know less than the broker does, so they count only in a lane whose brokers' own reports break off. */
    private void hearWitnessesOf(Lane lane) {
        List<ReportChain.Step> own = reportsOn(lane).stream()
                .filter(step -> step.report().log() != 0)
                .toList();
        if (!ReportChain.breaksIn(own, Point.ofCatalog(recording.id()), 0).isEmpty()) {
            ofWitnesses.stream()
                    .filter(noted -> noted.value.lane() == lane)
                    .forEach(noted -> addRuns(noted.value, noted.tape));
        }
    }

    private void addRuns(AirReport report, long tape) {
        for (Run run : report.runs()) {
            runs.computeIfAbsent(report.lane(), _ -> new TreeMap<>(Pieces.IN_ORDER))
                    .merge(new Mark(run.grant(), run.first()), new Noted<>(run, tape), Survey::longer);
            reported.computeIfAbsent(run.grant(), _ -> new Spans()).add(run.first(), run.last() + 1);
        }
    }

    private static Noted<Run> longer(Noted<Run> one, Noted<Run> other) {
        Noted<Run> longer = other.value.last() > one.value.last() ? other : one;
        Run run = longer.value;
        boolean isApplication = one.value.isApplication() || other.value.isApplication();
        return new Noted<>(
                new Run(run.grant(), run.first(), run.last(), run.fromNs(), run.toNs(), isApplication), longer.tape);
    }

    /** Goes out from the tape that dates the start best, to those that date a point which it dates too. */
    private void findSteps() {
        Queue<Long> linked = new ArrayDeque<>();
        datesByTape.keySet().stream()
                .min(Comparator.comparingLong(this::distanceFromStartMs))
                .ifPresent(linked::add);
        linked.forEach(tape -> stepsNs.put(tape, 0L));
        for (Long known = linked.poll(); known != null; known = linked.poll()) {
            Map<Start, Long> knownDates = datesByTape.getOrDefault(known, Map.of());
            long knownStepNs = stepNs(known);
            datesByTape.forEach((tape, dates) -> dates.forEach((start, ns) -> {
                Long knownNs = knownDates.get(start);
                if (knownNs != null && !stepsNs.containsKey(tape)) {
                    long apartNs = knownNs + knownStepNs - ns;
                    stepsNs.put(tape, Math.abs(apartNs) > STEP_NS ? apartNs : 0);
                    linked.add(tape);
                }
            }));
        }
    }

    private long distanceFromStartMs(long tape) {
        return datesByTape.getOrDefault(tape, Map.of()).entrySet().stream()
                .filter(date -> Point.ofCatalog(recording.id()).reaches(date.getKey().point))
                .mapToLong(date -> Math.abs(timeOf(date.getValue())))
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
