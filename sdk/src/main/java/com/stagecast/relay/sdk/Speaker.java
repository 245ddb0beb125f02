package com.stagecast.relay.sdk;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.locate.TokenRoom;
import com.stagecast.relay.sdk.run.ClientLoop;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Speaks in a room. It connects at once, stays connected by itself, and is heard whenever the application's backend
 * has granted its participant the floor. Any thread may call it.
 */
public final class Speaker implements AutoCloseable {
    private final String firstToken;
    private final ClientLoop<SpeakerMachine> loop;

    private Speaker(String token, ClientLoop<SpeakerMachine> loop) {
        firstToken = token;
        this.loop = loop;
    }

    /**
     * Starts connecting to the room that a speaker's token names. An exception from {@code events} is logged, and costs
     * only that event. If its thread dies of an {@link Error} or a broken socket, it ends with {@link Reason#UNAVAILABLE}.
     */
    public static Speaker connect(String url, String token, SpeakerEvents events) throws IOException {
        return connect(url, token, SpeakerOptions.DEFAULT, events);
    }

    /**
     * Connects only to hear {@linkplain SpeakerEvents#onOtherVoices the other voices} of a stage. It is never heard, and
     * leaves the participant's applications and encoders on air.
     */
    public static Speaker monitor(String url, String token, SpeakerEvents events) throws IOException {
        return connect(url, token, SpeakerOptions.MONITOR, events);
    }

    /** Connects only to {@linkplain #sendMessage send messages}, such as captions for an encoder's sound. It never takes the air. */
    public static Speaker messenger(String url, String token, SpeakerEvents events) throws IOException {
        return connect(url, token, SpeakerOptions.MESSENGER, events);
    }

    private static Speaker connect(String url, String token, SpeakerOptions options, SpeakerEvents events)
            throws IOException {
        Relay relay = Relay.named(url, UncachedNames.OF_PLATFORM);
        SpeakerEvents guarded = new Callbacks.OfSpeaker(events);
        return new Speaker(
                token,
                new ClientLoop<>(
                        "stagecast-speaker",
                        relay,
                        env -> new SpeakerMachine(env, relay, token, options, guarded),
                        machine -> {
                            machine.close();
                            guarded.onEnded(Reason.UNAVAILABLE);
                        }));
    }

    /** Sends a packet that was captured just now. Without the floor it is dropped. */
    public void send(byte[] packet, int durationUs) {
        send(packet, durationUs, System.nanoTime());
    }

    /**
     * Sends a packet that was captured at a reading of {@link System#nanoTime()}. Its 400 ms count from then.
     *
     * @throws IllegalArgumentException if the packet is over {@link Frame#MAX_PAYLOAD_BYTES}
     */
    public void send(byte[] packet, int durationUs, long capturedAtNanoTime) {
        post(packet, durationUs, capturedAtNanoTime, Track.NO_LEVEL);
    }

    /**
     * The same with the sound's level, from 0 at full scale down to -127. On a stage, a silence is then not sent, and the relay can
     * tell which voices are the loudest.
     */
    public void send(byte[] packet, int durationUs, long capturedAtNanoTime, int dbfs) {
        post(packet, durationUs, capturedAtNanoTime, Track.level(dbfs));
    }

    private void post(byte[] packet, int durationUs, long capturedAtNanoTime, int level) {
        Frame.checkFits(packet, durationUs);
        byte[] copy = packet.clone();
        loop.post(() -> loop.machine().send(copy, durationUs, capturedAtNanoTime, level));
    }

    /**
     * Sends a message to the room's listeners, who get this speaker's in the order of these calls. The result comes on the speaker's
     * thread, within 5 s of the sending. A message whose capture time lies ahead is sent at that time, and later ones wait behind it.
     */
    public CompletableFuture<SendResult> sendMessage(OutgoingMessage message) {
        Objects.requireNonNull(message, "message");
        CompletableFuture<SendResult> result = new CompletableFuture<>();
        loop.postOrElse(
                () -> loop.machine().sendMessage(message, result::complete),
                () -> result.complete(SendResult.NO_FLOOR));
        return result;
    }

    /**
     * Goes on with a new token after the end {@link Reason#TOKEN_EXPIRED} or {@link Reason#BAD_TOKEN}, and does nothing at any other
     * time. Unlike a new speaker, it does not take the air from a device that has replaced it meanwhile.
     *
     * @throws IllegalArgumentException if the token is for another participant or room, or is too long
     */
    public void renew(String token) {
        if (!TokenRoom.nameTheSame(firstToken, SpeakerMachine.checked(token))) {
            throw new IllegalArgumentException(
                    "the new token must name the same participant and room as the expired one");
        }
        loop.post(() -> loop.machine().renew(token));
    }

    /** Call it when the platform says that the device is on another network. Without it, the client finds that out by the silence. */
    public void networkChanged() {
        loop.post(loop::forgetNetwork);
    }

    @Override
    public void close() {
        loop.stopAfter(() -> loop.machine().close());
    }
}
