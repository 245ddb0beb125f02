package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.player.JavaSound;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Plays a room through this machine's loudspeaker, and says who speaks. */
final class Playing implements PlayerEvents {
    private final PrintWriter progress;
    private final CountDownLatch joined = new CountDownLatch(1);
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile Cause cause = Cause.NONE;
    private volatile String failure = "";

    Playing(PrintWriter progress) {
        this.progress = progress;
    }

    void run(String url, String token, ListenerOptions options, Duration patience, double seconds)
            throws InterruptedException {
        try (Player player = Player.start(url, () -> token, options, JavaSound::loudspeaker, this)) {
            Runtime.getRuntime().addShutdownHook(new Thread(player::close));
            if (!joined.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new Failure(Causes.explain(cause));
            }
            if (ended.await((long) (seconds * 1e9), TimeUnit.NANOSECONDS)
                    && cause != Cause.LEFT
                    && cause != Cause.ROOM_ENDED) {
                throw new Failure(failure.isEmpty() ? Causes.explain(cause) : failure);
            }
            SoundStats stats = player.stats();
            progress.printf(
                    "Played %.2f s, and concealed %.2f s.%n", stats.playedNs() / 1e9, stats.concealedNs() / 1e9);
        }
    }

    @Override
    public void onState(ListenerState state, Cause why) {
        cause = why;
        if (state != ListenerState.JOINING) {
            joined.countDown();
        }
        if (state == ListenerState.ENDED) {
            ended.countDown();
        }
    }

    @Override
    public void onSpeakerNamed(String participant) {
        if (!participant.isEmpty()) {
            progress.println("Now speaking: " + participant);
        }
    }

    @Override
    public void onTalking(List<String> participants) {
        if (!participants.isEmpty()) {
            progress.println("Talking: " + String.join(", ", participants).replaceAll("\\p{Cc}", "?"));
        }
    }

    @Override
    public void onFailure(Exception why) {
        failure = String.valueOf(why.getMessage());
    }
}
