package com.stagecast.relay.media.bridge;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.LaneWatch;
import com.stagecast.relay.media.recording.RecordedRooms;
import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.media.recording.Runs;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.media.stream.RecordingRelay;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A bridge's part in recordings. It passes brokers' reports on to its cell's recorders, and is a witness for a broker that is lost.
 * Listeners hear only through bridges, so what all of a lane's have passed on is all that the lane has aired.
 */
final class BridgeRecordings implements RecordingSink {
    /** A frame may overtake a report by less, and the catalog may be less late with the frame's recording. */
    private static final long OVERTAKES_NS = 2 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Publisher subscribers;
    private final RecordedRooms<Watched> rooms;
    private final RecordingRelay relay = new RecordingRelay();

    /** Stamped with the time of passing. */
    private final Long2ObjectMap<Runs> passedByRecording = new Long2ObjectOpenHashMap<>();

    private final class Watched implements RecordedRooms.Follower {
        final long room;
        final long recording;
        final LaneWatch lane;

        Watched(Room room, boolean seesStart) {
            this.room = room.id();
            recording = room.options().recording();
            lane = new LaneWatch(env, mesh.catalog(), room, self.lane(), seesStart);
        }

        @Override
        public void onRoom(Room now, boolean isNews) {
            lane.onRoom(now, isNews);
        }

        @Override
        public void onStop(boolean roomEnds) {
            lane.onStop(roomEnds);
        }
    }

    BridgeRecordings(Env env, Mesh mesh, Node self, Publisher subscribers) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        this.subscribers = subscribers;
        rooms = new RecordedRooms<>(env, mesh, Watched::new);
    }

    void onPassed(FrameBuffer frame) {
        if (frame.recording() != 0) {
            passedOf(frame.recording()).add(frame, env.nowNs());
        }
    }

    @Override
    public void onRecordedFrame(long room, FrameBuffer frame) {
        relay.sendFrame(room, frame, downstream(room));
    }

    @Override
    public void onHolder(long room, long grant, String speaker) {
        relay.sendHolder(room, grant, speaker, downstream(room));
    }

    @Override
    public void onReport(long room, AirReport report, Link sender) {
        relay.sendReport(room, report, downstream(room));
        Watched watched = rooms.find(room, report.recording());
        if (watched != null && report.log() != 0 && report.lane() == self.lane()) {
            watched.lane.onReport(sender.node(), report);
        }
    }

    void onTick() {
        rooms.onTick();
        relay.flush();
    }

    void onRollCall() {
        Set<Long> followed = new HashSet<>();
        rooms.callRoll(watched -> {
            followed.add(watched.recording);
            Runs passed = passedOf(watched.recording);
            passed.forgetUpTo(watched.lane.neededSinceNs() - OVERTAKES_NS);
            watched.lane.due().forEach(gap -> report(watched, gap, passed));
        });
        passedByRecording.long2ObjectEntrySet().removeIf(each -> {
            if (followed.contains(each.getLongKey())) {
                return false;
            }
            each.getValue().forgetUpTo(env.nowNs() - OVERTAKES_NS);
            return each.getValue().isEmpty();
        });
    }

    /** Cells never talk to each other, so other cells' recorders get it by way of a broker. */
    private void report(Watched watched, LaneWatch.Gap gap, Runs passed) {
        if (passed.forgottenUpTo() > gap.after().atNs() - OVERTAKES_NS) {
            return;
        }
        List<Link> to = new ArrayList<>(downstream(watched.room));
        mesh.links(Role.BROKER).stream()
                .filter(Link::isUp)
                .min(Comparator.comparing(link -> !link.node().equals(watched.lane.holder())))
                .ifPresent(to::add);
        int bridges = LaneWatch.bridgesIn(mesh.catalog(), self.lane());
        AirReport report = gap.report(self.name(), bridges, mesh.catalog().version(), env.nowNs(), passed.list());
        if (report != null) {
            relay.sendReport(watched.room, report, to);
        }
    }

    private Runs passedOf(long recording) {
        return passedByRecording.computeIfAbsent(recording, _ -> new Runs());
    }

    private List<Link> downstream(long room) {
        return Arrays.asList(subscribers.subscribers(room));
    }
}
