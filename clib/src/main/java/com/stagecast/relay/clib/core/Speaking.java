package com.stagecast.relay.clib.core;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.Loudness;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.live.LiveClock;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.List;
import java.util.function.Consumer;

/** A speaker's stay. */
final class Speaking implements Stay, SpeakerEvents {
    /** A tick that is this late shows that the whole process has stood still, and not that the application has muted. */
    private static final long STALL_NS = 100 * Timing.MS;

    private final Services host;
    private final Env env;
    private final SpeakerMachine machine;
    private final Encoder encoder;
    private final short[] block = Encoder.newBlock();
    private final LiveClock<byte[]> clock = new LiveClock<>();
    private final Bursts bursts = new Bursts();
    private long blocks;
    private long burstEndsNs = Long.MAX_VALUE;
    private long tickDueNs = Long.MAX_VALUE;
    private boolean hasStoodStill;

    Speaking(Services host, Env env, Relay relay, String token) {
        this.host = host;
        this.env = env;
        encoder = new Encoder(new HostOpus(host));
        machine = new SpeakerMachine(env, relay, token, SpeakerOptions.DEFAULT, this);
    }

    boolean renew(String token) {
        return machine.renew(token);
    }

    void write(byte[] sound) {
        long nowNs = watchForStall();
        hasStoodStill |= bursts.isBacklog(nowNs);
        encodeAndSend(clock.onRead(sound, blocks++ * Encoder.PACKET_NS, Encoder.PACKET_NS, nowNs, !hasStoodStill));
        if (clock.isLate()) {
            send(Encoder.silence(), Encoder.PACKET_US, nowNs - LiveClock.LATE_NS);
        }
        hasStoodStill &= clock.isBehind();
        burstEndsNs = clock.isBehind() ? env.nowNs() + Bursts.END_NS : Long.MAX_VALUE;
    }

    /** With the device's own time, nothing has to be guessed. */
    void write(byte[] sound, long captureNs) {
        long nowNs = env.nowNs();
        if (captureNs > nowNs + Timing.MAX_AGE_NS) {
            throw new IllegalArgumentException("capture_ns lies in the future: it must be on stagecast_now_ns");
        }
        encodeAndSend(List.of(new LiveClock.Dated<>(
                sound, Math.min(nowNs, Math.max(captureNs, nowNs - LiveClock.LATE_NS)))));
    }

    private void encodeAndSend(List<LiveClock.Dated<byte[]>> due) {
        for (LiveClock.Dated<byte[]> each : due) {
            Samples.read(each.sound(), block, 0, block.length);
            machine.send(encoder.encode(block), Encoder.PACKET_US, each.captureNs(), Track.level(Loudness.dbfs(block)));
        }
    }

    /** Returns the time. */
    private long watchForStall() {
        long nowNs = env.nowNs();
        hasStoodStill |= nowNs - STALL_NS > tickDueNs;
        return nowNs;
    }

    void send(byte[] packet, int durationUs, long captureNs) {
        Frame.checkFits(packet, durationUs);
        machine.send(packet, durationUs, captureNs);
    }

    void sendMessage(OutgoingMessage message, Consumer<SendResult> onResult) {
        machine.sendMessage(message, onResult);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        machine.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long nowNs = watchForStall();
        if (nowNs >= burstEndsNs) {
            burstEndsNs = Long.MAX_VALUE;
            encodeAndSend(hasStoodStill ? List.of() : clock.onPause(nowNs));
        }
        tickDueNs = Math.max(nowNs, Math.min(machine.onTick(), burstEndsNs));
        return tickDueNs;
    }

    /** Its next frame or ping shows the brokers the new address. */
    @Override
    public void networkChanged() {}

    @Override
    public String leave() {
        machine.close();
        return "";
    }

    @Override
    public void onFloor(long grant) {
        host.tell(Event.FLOOR, grant, "");
    }

    @Override
    public void onCue(Cue cue, long atNs) {
        host.ask(Service.TELL, Event.CUE.ordinal(), cue.ordinal(), atNs);
    }

    @Override
    public void onLanes(int connected) {
        host.tell(Event.LANES, connected, "");
    }

    @Override
    public void onEnded(Reason reason) {
        host.tell(ListenerState.ENDED, Cause.of(reason));
    }
}
