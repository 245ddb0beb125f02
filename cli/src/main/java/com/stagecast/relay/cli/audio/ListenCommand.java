package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.ogg.OpusWriter;
import com.stagecast.relay.recorder.ogg.Soundtrack;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "listen",
        description =
                "Play a room, print its messages, or record it as Ogg Opus, from its first frame until Ctrl-C, --seconds or the room's end.")
public final class ListenCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final long FINISH_WITHIN_S = 3;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final JoinOptions join = new JoinOptions();

    @Option(names = "--out", paramLabel = "FILE", description = "The file, or - for standard output.")
    private String file = "";

    @Option(names = "--play", description = "Play it through this machine's loudspeaker.")
    private boolean play;

    @Option(names = "--overwrite", description = OutputFiles.OVERWRITE_HELP)
    private boolean overwrite;

    @Option(names = "--cell", description = "The cell to try first.")
    private String cell = "";

    @Option(names = "--seconds", description = "Stop this long after joining.")
    private double seconds = Double.POSITIVE_INFINITY;

    @Option(
            names = "--monitor",
            description = "Hear the other voices of the room's stage, as the voice that --sub or the token names.")
    private boolean monitor;

    @Option(
            names = "--messages",
            description =
                    "Print the room's messages in step with its sound, one a line: sender, topic and text, with tabs between.")
    private boolean messages;

    @Option(
            names = "--counts",
            description = "Print the count of listeners and the totals of reactions in the same way.")
    private boolean counts;

    @Option(
            names = "--delay",
            paramLabel = "SECONDS",
            description = "Play and print this much later, up to 60, to match a video.")
    private double delay;

    private volatile boolean interrupted;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(seconds > 0)) {
            throw new IllegalArgumentException("--seconds must be more than 0");
        }
        boolean usesPlayer = play || messages || counts;
        if (usesPlayer != file.isEmpty()) {
            throw new IllegalArgumentException(
                    "give either --play, or --out with a file. --messages and --counts go with --play, or alone");
        }
        if (!(delay >= 0 && delay * Timing.SECOND <= RoomPlayback.LONGEST_DELAY_NS) || (delay > 0 && !usesPlayer)) {
            throw new IllegalArgumentException("--delay takes 0 to 60 seconds, and does not go with --out");
        }
        if (!usesPlayer && !isPiped()) {
            OutputFiles.requireFree(Path.of(file), overwrite);
        }
        Duration patience = join.patience();
        String token = monitor
                ? join.token(Claims.Access.SPEAKER, "caster")
                : join.token(Claims.Access.LISTENER, "listener-" + UUID.randomUUID());
        ListenerOptions options = ListenerOptions.DEFAULT.preferring(cell);
        if (usesPlayer) {
            Playing.Wishes wishes =
                    new Playing.Wishes(play, messages, counts, Duration.ofMillis(Math.round(delay * 1000)));
            new Playing(wishes, spec.commandLine().getOut(), spec.commandLine().getErr())
                    .run(join.url(), token, options, patience, seconds);
            return 0;
        }
        Inbox inbox = new Inbox(spec.commandLine().getErr(), cell, System::nanoTime);
        CompletableFuture<Void> finished = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            interrupted = true;
            inbox.closeAfter(0);
            finished.completeOnTimeout(null, FINISH_WITHIN_S, TimeUnit.SECONDS).join();
            if (inbox.framesWaiting() > 0) {
                spec.commandLine()
                        .getErr()
                        .printf(
                                "Left out the last %d packets, which the output did not take.%n",
                                inbox.framesWaiting());
            }
        }));
        try (Closeable _ = monitor
                ? Speaker.monitor(join.url(), token, inbox)::close
                : Listener.join(join.url(), token, options, inbox)::close) {
            // Only then is the file opened, so that a failed join does not wipe an earlier recording.
            if (awaitSeat(inbox, patience)) {
                record(inbox);
            }
        } finally {
            finished.complete(null);
        }
        Inbox.Status status = inbox.status();
        if (status.state() == ListenerState.ENDED
                && status.cause() != Cause.LEFT
                && status.cause() != Cause.ROOM_ENDED) {
            throw new Failure(Causes.explain(status.cause()));
        }
        return 0;
    }

    private boolean awaitSeat(Inbox inbox, Duration patience) throws InterruptedException {
        long startNs = System.nanoTime();
        while (inbox.status().state() == ListenerState.JOINING && !interrupted) {
            if (System.nanoTime() - startNs > patience.toNanos()) {
                throw new Failure(Causes.explain(inbox.status().cause()));
            }
            Thread.sleep(POLL);
        }
        return inbox.status().state() != ListenerState.ENDED && !interrupted;
    }

    private boolean isPiped() {
        return file.equals("-");
    }

    private OutputStream open(Path path) throws IOException {
        OutputFiles.requireFree(path, overwrite);
        return Files.newOutputStream(path);
    }

    private void record(Inbox inbox) throws IOException, InterruptedException {
        boolean piped = isPiped();
        OutputStream out = piped ? new FileOutputStream(FileDescriptor.out) : open(Path.of(file));
        OpusWriter writer = new OpusWriter(out, ThreadLocalRandom.current().nextInt());
        Recorder.Output output = !piped
                ? Recorder.Output.FILE
                : Files.isRegularFile(Path.of("/dev/stdout")) ? Recorder.Output.REDIRECTED : Recorder.Output.LIVE;
        inbox.closeAfter(seconds);
        Soundtrack recording;
        try (writer) {
            recording = Recorder.record(inbox, writer, output);
        }
        PrintWriter progress = spec.commandLine().getErr();
        progress.printf("Heard %d packets over %.2f s.%n", recording.packets(), writer.endUs() / 1e6);
        if (recording.notOpus() + inbox.overflowed() > 0) {
            progress.printf(
                    "Left out %d that were not Opus, and %d that the output was too slow for.%n",
                    recording.notOpus(), inbox.overflowed());
        }
    }
}
