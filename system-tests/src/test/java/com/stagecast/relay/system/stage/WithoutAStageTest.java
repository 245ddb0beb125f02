package com.stagecast.relay.system.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What belongs to stages, in a room that has none. */
class WithoutAStageTest {
    @Test
    void aReplayOfAStageNamesNobodyAsTalking() throws OpusException {
        Booth booth = new Booth(1);
        booth.cluster.ok(new Write.GrantFloor(Booth.ROOM, "replay"));
        SimProcess device = booth.cluster.client();
        String token = booth.cluster.token("replay", Booth.ROOM, Claims.Access.SPEAKER);
        SpeakerMachine speaker = device.run(new SpeakerMachine(
                device, booth.cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
        List<Frame> frames = new ArrayList<>();
        SimProcess phone = booth.cluster.client();
        phone.run(new ListenerMachine(phone, booth.cluster.relay(), token, ListenerOptions.DEFAULT, frames::add));
        booth.run(2000);

        byte[] mixed = Talking.add(Encoder.silence(), List.of("ann"));
        for (int i = 0; i < 50; i++) {
            device.post(() -> speaker.send(mixed, Encoder.PACKET_US, device.nowNs()));
            booth.run(20);
        }
        booth.run(100);

        assertThat(frames).hasSize(50).allMatch(frame -> Talking.read(frame.payload()) == null);
        assertThat(booth.talking).isEmpty();
    }
}
