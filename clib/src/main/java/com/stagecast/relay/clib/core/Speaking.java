package com.stagecast.relay.clib.core;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;

/** A speaker's stay. */
final class Speaking implements Stay, SpeakerEvents {
    private final Services host;
    private final Env env;
    private final SpeakerMachine machine;
    private final Encoder encoder;
    private final short[] block = Encoder.newBlock();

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
        long captureNs = encoder.captureNs(env.nowNs());
        Samples.read(sound, block, 0, block.length);
        send(encoder.encode(block), Encoder.PACKET_US, captureNs);
    }

    void send(byte[] packet, int durationUs, long captureNs) {
        Frame.checkFits(packet, durationUs);
        machine.send(packet, durationUs, captureNs);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        machine.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        return machine.onTick();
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
