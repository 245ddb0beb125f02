package com.stagecast.relay.drill.soak;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A soak's rooms and speakers, and the backend's calls about them. It runs on the swarm's thread. */
final class Shows {
    /** The one room that lasts. */
    static final String FINAL = "final";

    private static final int FRAME_MS = 20;
    private static final byte[] OPUS_SILENCE = {(byte) 0xf8, (byte) 0xff, (byte) 0xfe};
    private static final int TURN_MS = 8000;
    private static final int LONGEST_VISIT_MS = 4000;

    private final Site site;
    private final Random random;
    private final List<Microphone> microphones = new ArrayList<>();
    private String newestShow = FINAL;

    private record Microphone(SwarmClient client, SpeakerMachine speaker) {}

    Shows(Site site, Random random) {
        this.site = site;
        this.random = random;
    }

    void start(double pace) {
        site.call(new Write.CreateRoom(FINAL), () -> site.every(TURN_MS, () -> takeTurn(FINAL)));
        site.every(FRAME_MS, this::speak);
        site.every(LONGEST_VISIT_MS / pace, this::openShow);
        openEmptyRoom((long) (50 / pace));
        site.every(3000 / pace, this::look);
    }

    /** A room in which somebody speaks, and will for a few seconds more. */
    String anyRoom() {
        return random.nextBoolean() ? FINAL : newestShow;
    }

    private void openShow() {
        String room = site.newName("show");
        site.count("rooms");
        site.call(new Write.CreateRoom(room), () -> {
            takeTurn(room);
            newestShow = room;
            site.after(LONGEST_VISIT_MS, () -> newestShow = newestShow.equals(room) ? FINAL : newestShow);
            site.after(TURN_MS - 1000, () -> site.call(new Write.EndRoom(room)));
        });
    }

    /** Cheap rooms, one after another, so that the registry always has work. */
    private void openEmptyRoom(long pauseMs) {
        String room = site.newName("empty");
        String participant = site.newName("absent");
        Write<?> change = random.nextBoolean()
                ? new Write.GrantFloor(room, participant)
                : new Write.RemoveParticipant(room, participant);
        site.count("rooms");
        Runnable next = () -> site.after(pauseMs, () -> openEmptyRoom(pauseMs));
        site.call(new Write.CreateRoom(room), () -> site.call(change, () -> site.call(new Write.EndRoom(room), next)));
    }

    /** The speaker goes on talking for a while after the next one has been given the floor. */
    private void takeTurn(String room) {
        String name = site.newName("caster");
        SwarmClient client = site.swarm.open();
        String token = site.token(name, room, Claims.Access.SPEAKER);
        Microphone microphone = new Microphone(
                client, new SpeakerMachine(client, site.relay, token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
        client.start(microphone.speaker());
        microphones.add(microphone);
        site.call(new Write.GrantFloor(room, name));
        site.count("speakers");
        site.after(TURN_MS + 1000, () -> {
            if (random.nextBoolean()) {
                microphone.speaker().close();
            }
            client.close();
            microphones.remove(microphone);
        });
    }

    private void speak() {
        for (Microphone microphone : microphones) {
            var _ = microphone.speaker().send(OPUS_SILENCE, FRAME_MS * 1000, site.swarm.nowNs());
            microphone.client().wake();
        }
    }

    private void look() {
        String room = anyRoom();
        site.call(new Read.GetCounts(room));
        site.call(new Read.ListListeners(room, "", 100));
        site.call(new Read.ListPresence(room, ""));
        site.call(new Read.Diagnose(room, site.newName("nobody")));
        site.call(new Read.ListEvents("", 0, 100));
        site.call(new Read.GetCluster());
    }
}
