package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.LaneWatch;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.media.recording.RecordedRooms;
import com.stagecast.relay.media.recording.Run;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.Sent;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A broker's part in one recording. It flags the frames that belong in it, reports their numbers, and is a witness for the other broker. */
final class RecordedRoom implements RecordedRooms.Follower {
    /** Recorders have subscribed this long after a start. What was aired meanwhile is then sent again. */
    private static final long OPENING_NS = Timing.SECOND;

    /** An opening of a full stage's short frames. */
    private static final int MOST_IN_OPENING = 2000;

    /** A speaker whose grant the catalog no longer shows is named at this many roll calls. */
    private static final int NAMINGS = 4;

    final long id;

    private final Env env;
    private final Catalog catalog;
    private final Node self;
    private final BrokerRecordings outlet;
    private final Function<String, @Nullable Microphone> microphones;
    private final SourceWatch sources;
    private final LaneWatch otherLane;

    /** Only the last can be open. */
    private final List<AirLog> logs = new ArrayList<>(1);

    /** The lone holders that have lately been aired, by grant. */
    private final Map<Long, Aired> aired = new LinkedHashMap<>(2);

    private final Consumer<FrameBuffer> toRecorders = this::sendFrame;
    private final long startedNs;
    private Room room;
    private String holder;
    private long vacantSince;
    private boolean isStopped;
    private @Nullable List<FrameBuffer> opening;

    private static final class Aired {
        final String speaker;
        int namings;

        Aired(String speaker) {
            this.speaker = speaker;
        }
    }

    RecordedRoom(
            Env env,
            Catalog catalog,
            Node self,
            BrokerRecordings outlet,
            Microphones all,
            Room first,
            boolean seesStart) {
        this.env = env;
        this.catalog = catalog;
        this.self = self;
        this.outlet = outlet;
        id = first.options().recording();
        room = first;
        startedNs = env.nowNs();
        microphones = speaker -> all.find(first.id(), speaker);
        sources = new SourceWatch(first, microphones, seesStart, startedNs);
        otherLane = new LaneWatch(env, catalog, first, self.lane().other(), seesStart);
        holder = RecordedRooms.holderOf(catalog, first, self.lane());
        vacantSince = LaneWatch.vacantSince(catalog, first, self.lane());
        if (holder.equals(self.name())) {
            beginLog(seesStart ? Point.ofCatalog(id) : null);
            opening = seesStart ? new ArrayList<>() : null;
        }
    }

    @Override
    public void onRoom(Room now, boolean isNews) {
        room = now;
        sources.onRoom(now, catalog.version(), env.nowNs());
        if (!isNews) {
            sources.doubtUntil(env.nowNs());
        }
        otherLane.onRoom(now, isNews);
        String before = holder;
        holder = RecordedRooms.holderOf(catalog, now, self.lane());
        if (holder.equals(before)) {
            return;
        }
        endLog(Point.ofCatalog(isNews ? catalog.version() : 0));
        if (holder.equals(self.name()) && !isStopped) {
            beginLog(isNews ? Point.ofCatalog(before.isEmpty() ? vacantSince : catalog.version()) : null);
        }
        vacantSince = catalog.version();
    }

    @Override
    public void onStop(boolean roomEnds) {
        isStopped = true;
        otherLane.onStop(roomEnds);
        endLog(Point.END);
    }

    /** The broker is about to exit, and airs no more. */
    void onLeave() {
        isStopped = true;
        endLog(Point.ofCatalog(catalog.version()));
        report();
    }

    /** The id with which frames are flagged now, or 0. */
    long flag() {
        return openLog() == null ? 0 : id;
    }

    /** Whether each frame must go through the hub. */
    boolean isOpening() {
        return opening != null;
    }

    /** Flags a frame that is about to be aired. */
    void onAiring(String speaker, FrameBuffer frame) {
        if (!isRepairOfEarlierSpeech(speaker, frame)) {
            onAired(speaker, frame.inRecording(flag()));
            if (opening != null && frame.recording() != 0 && opening.size() < MOST_IN_OPENING) {
                opening.add(new FrameBuffer().set(frame));
            }
        }
    }

    /** Takes a frame with the flag that it had. A {@link Flow} tells only of its newest. */
    void onAired(String speaker, FrameBuffer frame) {
        sources.onAired(speaker, frame, frame.recording() == id ? toRecorders : _ -> {});
        if (frame.recording() == id && !logs.isEmpty()) {
            logs.getLast().add(frame);
            if (!Track.is(frame.grant())) {
                aired.computeIfAbsent(frame.grant(), _ -> new Aired(speaker)).namings = 0;
            }
        }
    }

    void onRefused(String speaker, FrameBuffer frame) {
        sources.onRefused(speaker, frame, env.nowNs());
    }

    void onWord(Connection from, @Nullable Sent sent, boolean leaves, long saidNs, boolean isLeased) {
        sources.onWord(from, sent, leaves, saidNs, env.nowNs(), isLeased ? openLog() : null);
    }

    void onOtherBrokersReport(String broker, AirReport report) {
        otherLane.onReport(broker, report);
    }

    String otherBroker() {
        return otherLane.holder();
    }

    /** Once the flows have been collected. */
    void onRollCall() {
        if (opening != null && env.nowNs() - startedNs >= OPENING_NS) {
            opening.forEach(toRecorders);
            opening = null;
        }
        aired.values().removeIf(each -> ++each.namings > NAMINGS);
        aired.forEach((grant, each) -> {
            if (grant != room.floor().grant()) {
                outlet.sendHolder(room.id(), grant, each.speaker);
            }
        });
        report();
        sources.forgetOld(env.nowNs());
        for (LaneWatch.Gap gap : otherLane.due()) {
            if (holder.equals(self.name())
                    && (gap.isVacant() || sources.knowsAll(gap.after().atNs(), gap.endsNs()))) {
                reportOn(gap);
            }
        }
    }

    void report() {
        logs.removeIf(AirLog::isSpent);
        logs.forEach(log -> outlet.sendOwn(room.id(), log.report(catalog.version(), env.nowNs()), otherBroker()));
    }

    private void reportOn(LaneWatch.Gap gap) {

        List<Run> runs = gap.isVacant() ? List.of() : sources.unairedIn(gap, toRecorders);
        AirReport report = gap.report(self.name(), 1, catalog.version(), env.nowNs(), runs);
        if (report != null) {
            outlet.sendDown(room.id(), report);
        }
    }

    /** The frames after it were aired before the start, so flagging it would leave a hole. */
    private boolean isRepairOfEarlierSpeech(String speaker, FrameBuffer frame) {
        AirLog log = opening == null ? null : openLog();
        Microphone microphone = log == null || log.hasAnyOf(frame.grant()) ? null : microphones.apply(speaker);
        return microphone != null && frame.sequence() < microphone.highest();
    }

    private void sendFrame(FrameBuffer frame) {
        outlet.sendFrame(room.id(), frame.inRecording(id));
    }

    private @Nullable AirLog openLog() {
        return logs.isEmpty() || !logs.getLast().isOpen() ? null : logs.getLast();
    }

    private void beginLog(@Nullable Point start) {
        logs.add(new AirLog(env, id, self.lane(), start));
        outlet.reportSoon(this);
    }

    private void endLog(Point point) {
        AirLog log = openLog();
        if (log != null) {
            log.endAt(point);
            outlet.reportSoon(this);
        }
    }
}
