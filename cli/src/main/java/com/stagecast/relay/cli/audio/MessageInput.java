package com.stagecast.relay.cli.audio;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends lines of text as a speaker's messages, each timed to the sound of the moment when it is read. */
final class MessageInput implements SpeakerEvents {
    private static final Duration RETRY = Duration.ofMillis(100);

    private final Set<String> retainedTopics;
    private final Duration patience;
    private final PrintWriter progress;
    private volatile @Nullable Reason ended;
    private volatile boolean connected;

    MessageInput(Set<String> retainedTopics, Duration patience, PrintWriter progress) {
        this.retainedTopics = retainedTopics;
        this.patience = patience;
        this.progress = progress;
    }

    /** Until the input ends. Returns how many lines were not sent. */
    long run(String url, String token, InputStream input) throws IOException, InterruptedException {
        long failed = 0;
        long number = 0;
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(input, UTF_8));
                Speaker speaker = Speaker.messenger(url, token, this)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                number++;
                SendResult result = line.isBlank() ? SendResult.ACCEPTED : send(speaker, parse(line));
                if (result != SendResult.ACCEPTED) {
                    failed++;
                    progress.println("Line " + number + ": " + explain(result) + ".");
                }
            }
            Thread.sleep(SpeakCommand.LINGER);
        }
        return failed;
    }

    @Override
    public void onLanes(int lanes) {
        connected = lanes > 0;
    }

    @Override
    public void onEnded(Reason reason) {
        ended = reason;
    }

    private OutgoingMessage parse(String line) {
        String[] parts = line.split("[ \t]", 2);
        OutgoingMessage message =
                OutgoingMessage.of(parts[0], parts.length == 2 ? parts[1] : "").capturedAt(System.nanoTime());
        return retainedTopics.contains(parts[0]) ? message.retained() : message;
    }

    /** It waits for the floor and for room under the rate, as a spoken file does. */
    private SendResult send(Speaker speaker, OutgoingMessage message) throws InterruptedException {
        for (long startNs = System.nanoTime(); ; Thread.sleep(RETRY)) {
            SendResult result = speaker.sendMessage(message).join();
            Reason end = ended;
            if (end != null && result != SendResult.ACCEPTED) {
                throw new Failure(Causes.explain(end));
            }
            boolean mayPass = result == SendResult.NO_FLOOR || result == SendResult.TOO_FAST;
            if (result == SendResult.UNSUPPORTED || (mayPass && System.nanoTime() - startNs > patience.toNanos())) {
                throw new Failure(explain(result));
            } else if (!mayPass) {
                return result;
            }
        }
    }

    private String explain(SendResult result) {
        return switch (result) {
            case ACCEPTED -> "it was sent";
            case NO_FLOOR -> Floor.explainLack(connected);
            case TOO_FAST -> "the room's speakers send more messages than it takes";
            case TOO_LARGE ->
                "a message may have 1,024 bytes, and a speaker may retain 16 topics of 4,096 bytes in all";
            case BAD_TOPIC -> "a line must start with a topic of 1 to 64 bytes that does not start with 'stagecast.'";
            case BAD_TIME -> "it has waited for too long";
            case UNSUPPORTED -> "this cluster carries no messages until it is upgraded and its level is raised to 2";
            case UNCONFIRMED -> "no broker confirmed it, so listeners may lack it";
        };
    }
}
