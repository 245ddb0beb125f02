package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.LaneWatch;
import com.stagecast.relay.media.recording.RecordedRooms;
import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.media.stream.RecordingRelay;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.speak.Sent;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link RecordedRoom} for each recording, and routes reports. A broker's own go to every bridge of its lane, and by way of the
 * room's other broker too, so recorders that lack one lane still learn what it has aired.
 */
final class BrokerRecordings implements RecordingSink {
    private final Env env;
    private final Mesh mesh;
    private final Lane lane;
    private final Lease lease;
    private final Publisher bridges;
    private final RecordedRooms<RecordedRoom> rooms;
    private final RecordingRelay relay = new RecordingRelay();
    private final List<RecordedRoom> changed = new ArrayList<>();

    BrokerRecordings(Env env, Mesh mesh, Node self, Lease lease, Microphones microphones, Publisher bridges) {
        this.env = env;
        this.mesh = mesh;
        lane = self.lane();
        this.lease = lease;
        this.bridges = bridges;
        rooms = new RecordedRooms<>(
                env,
                mesh,
                (room, seesStart) -> new RecordedRoom(env, mesh.catalog(), self, this, microphones, room, seesStart));
    }

    /** Null unless the room is being recorded, or just was. */
    @Nullable
    RecordedRoom of(long room) {
        return rooms.newest(room);
    }

    /** @param saidNs no later than when the source sent its ping or its goodbye */
    void onWord(Connection from, @Nullable Sent sent, boolean leaves, long saidNs) {
        Microphone microphone = from.microphone;
        if (of(microphone.room) != null
                && microphone.isLive(from)
                && (sent == null || microphone.numbering.isPlausible(sent.last()))) {
            rooms.forEach(microphone.room, each -> each.onWord(from, sent, leaves, saidNs, lease.isHeld(env.nowNs())));
        }
    }

    @Override
    public void onReport(long room, AirReport report, Link sender) {
        RecordedRoom recorded = rooms.find(room, report.recording());
        if (sender.role() == Role.BROKER) {
            sendDown(room, report);
            if (recorded != null && report.log() != 0) {
                recorded.onOtherBrokersReport(sender.node(), report);
            }
        } else if (recorded != null && isBridgesOwn(report, sender)) {
            sendDown(room, report);
            relay.sendReport(room, report, linkTo(recorded.otherBroker()));
        }
    }

    void onTick() {
        rooms.onTick();
        changed.forEach(RecordedRoom::report);
        changed.clear();
        relay.flush();
    }

    /** Once the flows have been collected. */
    void onRollCall() {
        rooms.callRoll(RecordedRoom::onRollCall);
    }

    /** Once every flow has been closed for good. Each report is sent twice, since there is no later one. */
    void leave() {
        rooms.callRoll(RecordedRoom::onLeave);
        relay.flush();
        onTick();
    }

    /** With the next tick, by when the room's flows have been closed. */
    void reportSoon(RecordedRoom room) {
        changed.add(room);
    }

    void sendOwn(long room, AirReport report, String otherBroker) {
        relay.sendReport(room, report, mesh.links(Role.BRIDGE));
        relay.sendReport(room, report, linkTo(otherBroker));
    }

    void sendDown(long room, AirReport report) {
        relay.sendReport(room, report, subscribers(room));
    }

    void sendFrame(long room, FrameBuffer frame) {
        relay.sendFrame(room, frame, subscribers(room));
    }

    void sendHolder(long room, long grant, String speaker) {
        relay.sendHolder(room, grant, speaker, subscribers(room));
    }

    /** One cell must not answer for the others. */
    private boolean isBridgesOwn(AirReport report, Link bridge) {
        return report.log() == 0
                && report.lane() == lane
                && report.witness().equals(bridge.node())
                && report.witnesses() >= LaneWatch.bridgesIn(mesh.catalog(), lane);
    }

    private List<Link> subscribers(long room) {
        return Arrays.asList(bridges.subscribers(room));
    }

    private List<Link> linkTo(String broker) {
        return Stream.ofNullable(mesh.link(broker, Role.BROKER)).toList();
    }
}
