package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.player.JavaSound;
import com.stagecast.relay.player.Microphone;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.protocol.wire.Reason;
import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;

/** Speaks this machine's microphone into a room until that ends, and says when it is on air. */
final class Capturing implements MicrophoneEvents {
    private final PrintWriter progress;

    /** Empty if the room has ended. */
    private final CompletableFuture<String> failure = new CompletableFuture<>();

    Capturing(PrintWriter progress) {
        this.progress = progress;
    }

    void run(String url, String token) {
        progress.println("Waiting to be granted the floor...");
        try (Microphone microphone = Microphone.start(url, () -> token, JavaSound::microphone, this)) {
            Runtime.getRuntime().addShutdownHook(new Thread(microphone::close));
            if (!failure.join().isEmpty()) {
                throw new Failure(failure.join());
            }
        }
    }

    @Override
    public void onFloor(long grant) {
        progress.println(grant == 0 ? "You no longer have the floor." : "You have the floor.");
    }

    @Override
    public void onEnded(Reason reason) {
        failure.complete(reason == Reason.ROOM_ENDED ? "" : Causes.explain(reason));
    }

    @Override
    public void onFailure(Exception cause) {
        failure.complete(String.valueOf(cause.getMessage()));
    }
}
