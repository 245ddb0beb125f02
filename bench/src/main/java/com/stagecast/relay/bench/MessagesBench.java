package com.stagecast.relay.bench;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.server.config.Spelling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Measures what messages and reactions add to one real voice server's CPU, in turns with audio alone. */
final class MessagesBench {
    static final String REACTION = "clap";

    private static final int BYTES = 200;
    private static final int PER_SECOND = 5;
    private static final int ROUNDS = 3;
    /** Until the server has stopped announcing the last turn's messages. */
    private static final long REST_NS = RoomMessage.LIFE_NS + Timing.SECOND;

    private final Trial trial;
    private final Testbed testbed;
    private final CompletableFuture<Sender> caster = new CompletableFuture<>();
    private int sent;
    private long reactions;

    private enum Turn {
        AUDIO,
        BACKEND,
        SPEAKER,
        /** Every listener reacts at once. */
        REACTIONS
    }

    private record Sender(Env env, SpeakerMachine speaker) {}

    MessagesBench(Trial trial, Testbed testbed) {
        this.trial = trial;
        this.testbed = testbed;
    }

    String play() throws IOException {
        try (Casters casters = new Casters(
                        testbed.network(),
                        trial.socketEach(),
                        1,
                        trial.loadCpus(),
                        testbed.relay(),
                        room -> testbed.token("caster", room, Claims.Access.SPEAKER));
                Crowd crowd = RelayEntrance.crowd(testbed, "seated", trial.listenerThreads(), trial.socketEach());
                ApiClient api = testbed.api()) {
            casters.connect(1, (env, speaker, room) -> {
                caster.complete(new Sender(env, speaker));
                return new Caster(env, speaker, room);
            });
            System.err.println("Seating " + trial.allListeners() + " listeners...");
            crowd.join(trial.allListeners(), 1, trial.joinsPerSecond());
            System.err.println("One round warms up, and " + ROUNDS + " are measured...");
            for (Turn turn : Turn.values()) {
                take(turn, trial.warmUpS(), crowd, api);
            }
            return measure(crowd, api);
        }
    }

    private String measure(Crowd crowd, ApiClient api) throws IOException {
        StringBuilder report = new StringBuilder();
        Map<Turn, List<Double>> added = new EnumMap<>(Turn.class);
        for (int round = 1; round <= ROUNDS; round++) {
            double alone = 0;
            for (Turn turn : Turn.values()) {
                double cores = take(turn, trial.seconds(), crowd, api);
                alone = turn == Turn.AUDIO ? cores : alone;
                added.computeIfAbsent(turn, _ -> new ArrayList<>()).add(100 * (cores / alone - 1));
                Crowd.Heard heard = crowd.heard();
                report.append(String.format(
                        Locale.ROOT,
                        "round=%d turn=%s server_cores=%.4f delivered=%.5f p99_ms=%.1f wrong=%d%n",
                        round,
                        Spelling.of(turn),
                        cores,
                        (double) heard.played() / crowd.size() / trial.seconds() / Caster.FRAMES_PER_SECOND,
                        heard.p99Ms(),
                        heard.wrong()));
            }
        }
        report.append(String.format(
                Locale.ROOT,
                "messages_sent=%d fewest_messages_got=%d reactions_sent=%d lowest_total=%d%n",
                sent,
                crowd.least(Ear::messages),
                reactions,
                crowd.least(Ear::reactions)));
        added.remove(Turn.AUDIO);
        added.forEach((turn, percents) -> report.append("%s_adds_percent=%s%n"
                .formatted(
                        Spelling.of(turn),
                        percents.stream()
                                .sorted()
                                .map(percent -> String.format(Locale.ROOT, "%.1f", percent))
                                .collect(Collectors.joining(",")))));
        return report.toString();
    }

    /** Returns the cores that the server used. */
    private double take(Turn turn, int seconds, Crowd crowd, ApiClient api) throws IOException {
        long fromNs = System.nanoTime() + Timing.SECOND / 2;
        long untilNs = fromNs + seconds * Timing.SECOND;
        crowd.forget();
        crowd.count(fromNs, untilNs);
        Testbed.sleepUntil(fromNs);
        Reading start = Reading.take(testbed, trial.serverCpus());
        if (turn == Turn.REACTIONS) {
            crowd.react();
            reactions += crowd.size();
        }
        boolean sends = turn == Turn.BACKEND || turn == Turn.SPEAKER;
        for (long dueNs = fromNs; sends && dueNs < untilNs; dueNs += Timing.SECOND / PER_SECOND) {
            Testbed.sleepUntil(dueNs);
            send(turn, api);
        }
        Testbed.sleepUntil(untilNs);
        Reading spent = Reading.take(testbed, trial.serverCpus()).since(start);
        Testbed.sleepUntil(untilNs + (turn == Turn.AUDIO ? Timing.MAX_AGE_NS : REST_NS));
        return (double) spent.serverNs() / spent.timeNs();
    }

    private void send(Turn turn, ApiClient api) {
        byte[] data = data(sent++);
        if (turn == Turn.BACKEND) {
            Testbed.write(api, new Write.SendMessage(Testbed.roomName(0), "caption", data));
        } else {
            Sender sender = caster.join();
            sender.env.post(() -> sender.speaker.sendMessage(
                    OutgoingMessage.of("caption", data).capturedAt(sender.env.nowNs()), _ -> {}));
        }
    }

    static byte[] data(int number) {
        byte[] data = new byte[BYTES];
        new SplittableRandom(number).nextBytes(data);
        return data;
    }
}
