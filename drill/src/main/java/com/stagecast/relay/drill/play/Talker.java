package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.rig.LinkModel;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One speaker: the application around the real SDK, and the faults that can befall it. It belongs to its crew. */
final class Talker implements SpeakerEvents, Device.Watcher {
    /** The faults that a speaker can have. */
    static final Set<Fault.Kind> FAULTS = Set.of(
            Fault.Kind.CRASH,
            Fault.Kind.DESTROY,
            Fault.Kind.POWER_LOSS,
            Fault.Kind.VANISH,
            Fault.Kind.PAUSE,
            Fault.Kind.LOSSY,
            Fault.Kind.DELAY,
            Fault.Kind.CLOCK_STEP,
            Fault.Kind.DEAF_TO_SERVERS);

    /** How long, besides round trips, the SDK may take to learn of an acknowledged grant or to connect again. */
    private static final long GRACE_NS = 500 * Timing.MS;

    private static final int GRACE_ROUND_TRIPS = 5;
    private static final int SPEECH_DB = -20;

    /** How many frames a paused speaker had captured, and sends when it wakes. */
    private static final int BACKLOG_FRAMES = 5;

    private static final long FOR_GOOD_NS = 1_000_000 * Timing.SECOND;

    private final Crew crew;
    private final RoomPlan room;
    private final int index;
    private final RandomGenerator random;
    private final ObjLongConsumer<String> onFloor;
    private final LinkModel link;
    private final String region;
    private @Nullable Line line;

    private int connections;
    private int messages;
    private long sentGrant;
    private long firstSentNs;
    private int framesUnderGrant;
    private long yieldedGrant;
    private long dueNs;
    private long clockStepMs;
    private int backlog;
    private long stubbornUntilNs = Long.MIN_VALUE;
    private long deafUntilNs = Long.MIN_VALUE;
    private long frozenUntilNs = Long.MIN_VALUE;
    private long excusedUntilNs = Long.MIN_VALUE;

    /** A device and the SDK on it. A deaf speaker gets no datagram, so it never learns that it was deposed. */
    private record Line(Talker talker, Device device, SpeakerMachine sdk) implements Machine {
        @Override
        public void onDatagram(Address from, Reader datagram) {
            if (talker.nowNs() >= Math.max(talker.deafUntilNs, talker.stubbornUntilNs)) {
                sdk.onDatagram(from, datagram);
            }
        }

        @Override
        public long onTick() {
            return sdk.onTick();
        }
    }

    Talker(Crew crew, RoomPlan room, int index, RandomGenerator random, ObjLongConsumer<String> onFloor) {
        this.crew = crew;
        this.room = room;
        this.index = index;
        this.random = random;
        this.onFloor = onFloor;
        link = Crew.draw(crew.stage.scenario.speakerLink(), random);
        region = crew.stage.geography.regionOfCell(nearestCell());
    }

    static String nameOf(int index) {
        return "speaker-" + (index + 1);
    }

    void connect() {
        if (line != null || nowNs() >= room.closesNs()) {
            return;
        }
        Device device = crew.open(link, random, this);
        device.setDistances(server -> crew.stage.geography.oneWayNs(region, server));
        String token = crew.stage.rig.token(nameOf(index), room.name(), Claims.Access.SPEAKER);
        SpeakerOptions options =
                room.group().turns().nearWrap() ? SpeakerOptions.startingNearWrap() : SpeakerOptions.DEFAULT;
        Env env = new SteppedEnv(device.env(), () -> clockStepMs);
        line = new Line(this, device, new SpeakerMachine(env, relay(), token, options, this));
        connections++;
        device.run(line);
    }

    void close() {
        if (line != null) {
            line.sdk.close();
        }
        drop();
    }

    /** How long a frame may take to reach the brokers, with its first repeat. */
    long uplinkNs() {
        return link.rttNs() + crew.stage.geography.toFurthestRegionNs(region) + link.jitterNs() + 2 * Script.SLOT_NS;
    }

    void mustTalkBy(long timeNs) {
        dueNs = timeNs;
    }

    void takeFloor() {
        stubbornUntilNs = Long.MIN_VALUE;
        mustTalkBy(Math.max(dueNs, nowNs() + graceNs()));
    }

    void yieldFloor(long keepsSendingNs) {
        yieldedGrant = line == null ? sentGrant : Math.max(sentGrant, line.sdk.grant());
        stubbornUntilNs = nowNs() + keepsSendingNs;
    }

    /** Whether, as the holder of this grant, it has no excuse for not being heard. */
    boolean owes(long grant, long captureNs) {
        return captureNs >= excusedUntilNs && (captureNs >= dueNs || (grant != 0 && talksUnder(captureNs) == grant));
    }

    /** The grant under which it sends now, or 0. */
    long talksUnder(long captureNs) {
        long grant = line == null || (captureNs < frozenUntilNs && backlog == BACKLOG_FRAMES) ? 0 : line.sdk.grant();
        return grant > yieldedGrant || captureNs < stubbornUntilNs ? grant : 0;
    }

    /** Sends a frame that was stamped for a grant, unless that is no longer the one that the SDK would put on it. */
    void send(byte[] payload, long grant, long captureNs) {
        if (captureNs < frozenUntilNs) {
            backlog++;
            crew.at(frozenUntilNs, () -> transmit(payload, grant, captureNs));
        } else if (nowNs() - captureNs < Timing.MAX_AGE_NS) { // or a crew that is behind would never catch up
            transmit(payload, grant, captureNs);
        }
    }

    private void transmit(byte[] payload, long grant, long captureNs) {
        if (line == null || line.sdk.grant() != grant) {
            return;
        }
        long ageNs = nowNs() - captureNs;
        long deviceCaptureNs = line.device.env().nowNs() - ageNs;
        int level = room.group().turns().onStage() ? Track.level(SPEECH_DB) : Track.NO_LEVEL;
        if (line.sdk.send(payload, (int) (Script.SLOT_NS / 1000), deviceCaptureNs, level) != null) {
            framesUnderGrant++;
            if (sentGrant != line.sdk.grant()) {
                sentGrant = line.sdk.grant();
                firstSentNs = captureNs;
            }
        }
        line.device.wake();
    }

    /** Sends the outbox's next message, which goes with the sound of this moment. */
    void sendMessage(Outbox outbox, boolean owed, long captureNs) {
        if (line == null || captureNs < frozenUntilNs) {
            return;
        }
        Author author = new Author(index + 1, line.sdk.grant(), connections);
        Outbox.Letter letter = outbox.next(author, ++messages, owed, captureNs);
        Long deviceCaptureNs = letter.stamp.timed() ? line.device.env().nowNs() - (nowNs() - captureNs) : null;
        line.sdk.sendMessage(
                new OutgoingMessage(letter.stamp.topic(), letter.data, deviceCaptureNs, letter.stamp.retained()),
                result -> {
                    if (result != SendResult.UNCONFIRMED) {
                        letter.onAnswer(result != SendResult.ACCEPTED, nowNs());
                    }
                });
        line.device.wake();
    }

    int framesUnderGrant() {
        return framesUnderGrant;
    }

    /** When it first sent under a grant, or the largest long if it has not. */
    long firstSentNs(long grant) {
        return sentGrant == grant && grant != 0 ? firstSentNs : Long.MAX_VALUE;
    }

    /** The fault waits until the frames that are owed have left the speaker's own link. */
    void suffer(Fault fault) {
        long forNs = fault.forNs() > 0 ? fault.forNs() : FOR_GOOD_NS;
        if (fault.kind() == Fault.Kind.CLOCK_STEP) { // which excuses nothing
            long stepMs = fault.byNs() / Timing.MS;
            clockStepMs += stepMs;
            crew.at(nowNs() + forNs, () -> clockStepMs -= stepMs);
            return;
        }
        long startNs = nowNs() + uplinkNs();
        excusedUntilNs = Math.max(excusedUntilNs, startNs + forNs + uplinkNs());
        mustTalkBy(startNs + forNs + graceNs());
        crew.at(startNs, () -> {
            if (line != null) {
                strike(line.device, fault, forNs);
            }
        });
    }

    @Override
    public void onFloor(long grant) {
        if (grant != 0) {
            framesUnderGrant = 0;
            onFloor.accept(nameOf(index), grant);
        }
    }

    @Override
    public void onEnded(Reason reason) {
        crew.soon(this::drop);
        crew.at(nowNs() + Timing.SECOND, this::connect);
    }

    @Override
    public void onStall(long fromNs, long untilNs) {
        excusedUntilNs = Math.max(excusedUntilNs, crew.stage.fromRig(untilNs));
    }

    private void strike(Device device, Fault fault, long forNs) {
        long endNs = nowNs() + forNs;
        switch (fault.kind()) {
            case PAUSE -> {
                frozenUntilNs = Math.max(frozenUntilNs, endNs);
                backlog = 0;
                device.freeze(forNs);
            }
            case DEAF_TO_SERVERS -> deafUntilNs = endNs;
            case VANISH, LOSSY, DELAY -> {
                device.impair(fault.kind() == Fault.Kind.VANISH ? 1 : fault.loss(), fault.byNs());
                crew.at(endNs, () -> device.impair(0, 0));
            }
            default -> {
                drop();
                if (fault.kind() != Fault.Kind.DESTROY) {
                    crew.at(endNs, this::connect);
                }
            }
        }
    }

    private void drop() {
        if (line != null) {
            line.device.close();
            line = null;
        }
    }

    private Relay relay() {
        Relay relay = crew.stage.rig.relay();
        if (!room.group().turns().speakersInDifferentCells()) {
            return relay;
        }
        String cell = crew.stage.cells.get(nearestCell());
        List<Address> doors = crew.stage.rig.nodes().stream()
                .filter(node -> node.has(Role.VOICE) && node.cell().equals(cell))
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        return new Relay(doors, relay.trust());
    }

    private int nearestCell() {
        int turn = room.group().turns().speakersInDifferentCells() ? index : 0;
        return crew.stage.geography.cellOf(
                room.group(), turn, crew.stage.scenario.scale().cells());
    }

    private long graceNs() {
        return GRACE_NS + GRACE_ROUND_TRIPS * (link.rttNs() + 2 * link.jitterNs());
    }

    private long nowNs() {
        return crew.stage.nowNs();
    }
}
