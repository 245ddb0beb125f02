package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.JavaSound;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Plays a room through this machine's loudspeaker, prints its messages, and says who speaks. */
final class Playing implements PlayerEvents {
    private final Wishes wishes;
    private final PrintWriter out;
    private final PrintWriter progress;
    private final CountDownLatch joined = new CountDownLatch(1);
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile Cause cause = Cause.NONE;
    private volatile String failure = "";

    record Wishes(boolean sound, boolean messages, boolean counts, Duration delay) {}

    Playing(Wishes wishes, PrintWriter out, PrintWriter progress) {
        this.wishes = wishes;
        this.out = out;
        this.progress = progress;
    }

    void run(String url, String token, ListenerOptions options, Duration patience, double seconds)
            throws InterruptedException {
        AudioOutput.Opener output = wishes.sound ? JavaSound::loudspeaker : NoLoudspeaker::new;
        try (Player player = Player.start(url, () -> token, options, output, this)) {
            player.setDelay(wishes.delay);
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
            if (wishes.sound) {
                progress.printf(
                        "Played %.2f s, and concealed %.2f s.%n", stats.playedNs() / 1e9, stats.concealedNs() / 1e9);
            }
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
            progress.println("Now speaking: " + TerminalText.of(participant));
        }
    }

    @Override
    public void onTalking(List<String> participants) {
        if (!participants.isEmpty()) {
            progress.println("Talking: " + TerminalText.of(String.join(", ", participants)));
        }
    }

    @Override
    public boolean wantsMessages() {
        return wishes.messages;
    }

    @Override
    public void onMessage(RoomMessage message) {
        print(nameOf(message.sender()), message.topic(), TerminalText.of(message.data()));
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        progress.println("Missed " + count + " from " + nameOf(sender) + ".");
    }

    @Override
    public boolean wantsListenerCount() {
        return wishes.counts;
    }

    @Override
    public void onListenerCount(int listeners) {
        print("relay", "stagecast.listeners", Integer.toString(listeners));
    }

    @Override
    public boolean wantsReactions() {
        return wishes.counts;
    }

    @Override
    public void onReactions(Map<String, Long> totals) {
        print("relay", "stagecast.reactions", TerminalText.of(totals.toString()));
    }

    @Override
    public void onFailure(Exception why) {
        failure = String.valueOf(why.getMessage());
    }

    private void print(String sender, String topic, String text) {
        out.println(sender + "\t" + TerminalText.of(topic) + "\t" + text);
        if (out.checkError()) { // its reader has gone
            onState(ListenerState.ENDED, Cause.LEFT);
        }
    }

    /** No participant can pass for the backend. */
    private static String nameOf(MessageSender sender) {
        return sender.isBackend() ? "backend" : "speaker:" + TerminalText.of(sender.participant());
    }
}
