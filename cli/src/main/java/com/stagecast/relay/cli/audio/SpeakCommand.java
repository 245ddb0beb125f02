package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.Loudness;
import com.stagecast.relay.player.sound.PacketMeter;
import com.stagecast.relay.recorder.ogg.BadAudioException;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.live.LiveClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "speak",
        description =
                "Speak a microphone, an encoder's RTP, or an Ogg Opus file or pipe into a room, once the floor is granted.",
        footer = {
            "",
            "From an encoder on this machine, by RTP:",
            "  stagecast speak --room final --rtp 5004 &",
            "  ffmpeg -f pulse -i default -c:a libopus -b:a 32k -f rtp rtp://127.0.0.1:5004",
            "Or by a pipe:",
            "  ffmpeg -f pulse -i default -c:a libopus -page_duration 20000 \\",
            "    -flush_packets 1 -f ogg - | stagecast speak --room final --live -"
        })
public final class SpeakCommand implements Callable<Integer> {
    /** Time for the last frames to be sent again if they were lost. */
    static final Duration LINGER = Duration.ofMillis(300);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final JoinOptions join = new JoinOptions();

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "An Ogg Opus file, or - for standard input.")
    private String file = "";

    @Option(names = "--microphone", description = "Speak this machine's microphone, until Ctrl-C or the room's end.")
    private boolean microphone;

    @Option(
            names = "--rtp",
            paramLabel = "[HOST:]PORT",
            description = "Speak the Opus that comes by RTP to this port of 127.0.0.1, until Ctrl-C or the room's end.")
    private @Nullable String rtp;

    @Option(names = "--live", description = "Keep up with a live source: skip whatever has waited in the pipe.")
    private boolean live;

    @Option(
            names = "--messages",
            paramLabel = "FILE",
            description =
                    "Send each line of this file or pipe, or of standard input with -, as a message: a topic, a space and the text."
                            + " With no sound to speak, it ends with the last line.")
    private String messages = "";

    @Option(
            names = "--retain",
            paramLabel = "TOPIC",
            description = "Listeners who join later get this topic's last line.")
    private Set<String> retained = new LinkedHashSet<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean piped = file.equals("-");
        int sounds = (microphone ? 1 : 0) + (rtp == null ? 0 : 1) + (file.isEmpty() ? 0 : 1);
        if (sounds > 1 || (sounds == 0 && messages.isEmpty())) {
            throw new IllegalArgumentException("give either a file, or --microphone, or --rtp");
        }
        if (live && !piped) {
            throw new IllegalArgumentException(
                    file.isEmpty()
                            ? "--live is only for a pipe of sound. --rtp and --microphone always keep up with their source"
                            : "--live is for a pipe: give - in place of the file");
        }
        if (messages.isEmpty() && !retained.isEmpty()) {
            throw new IllegalArgumentException("--retain is for --messages");
        }
        if (piped && messages.equals("-")) {
            throw new IllegalArgumentException("standard input can carry the sound or the messages, but not both");
        }
        if (!messages.isEmpty()) {
            if (!messages.equals("-")
                    && (!Files.isReadable(Path.of(messages)) || Files.isDirectory(Path.of(messages)))) {
                throw new IllegalArgumentException("cannot read messages from " + messages);
            }
            String url = join.url();
            String token = join.token(Claims.Access.SPEAKER, "caster");
            if (sounds == 0) {
                return sendMessages(url, token) == 0 ? 0 : 1;
            }
            Thread.ofPlatform().daemon().name("stagecast-messages").start(() -> sendBesideSound(url, token));
        }
        if (rtp != null) {
            String url = join.url();
            String token = join.token(Claims.Access.SPEAKER, "caster");
            new RtpInput(rtp, spec.commandLine().getErr()).run(url, token);
            return 0;
        }
        if (microphone) {
            new Capturing(spec.commandLine().getErr()).run(join.url(), join.token(Claims.Access.SPEAKER, "caster"));
            return 0;
        }
        if (!piped && Files.isDirectory(Path.of(file))) {
            throw new IllegalArgumentException(file + " is a folder");
        }
        try (ReadAhead in = new ReadAhead(piped ? System.in : Files.newInputStream(Path.of(file)))) {
            if (!piped && Files.isRegularFile(Path.of(file))) {
                check(Path.of(file));
            }
            speak(in);
            return 0;
        } catch (BadAudioException e) {
            throw new IllegalArgumentException(
                    "cannot speak " + (piped ? "standard input" : file) + ": " + e.getMessage()
                            + ".\nThis makes a file that works: ffmpeg -i INPUT -vn -ac 1 -c:a libopus -b:a 32k speech.opus",
                    e);
        }
    }

    /** A named pipe is opened only by this, since that waits for its writer. Returns how many lines were not sent. */
    private long sendMessages(String url, String token) throws IOException, InterruptedException {
        InputStream in = messages.equals("-") ? System.in : Files.newInputStream(Path.of(messages));
        return new MessageInput(retained, join.patience(), spec.commandLine().getErr()).run(url, token, in);
    }

    /** The show goes on without its messages. */
    private void sendBesideSound(String url, String token) {
        try {
            sendMessages(url, token);
        } catch (IOException | InterruptedException | Failure e) {
            spec.commandLine().getErr().println("No more messages are sent: " + e.getMessage() + ".");
        }
    }

    /** So that a room hears all of a file or none of it. */
    private static void check(Path path) throws IOException {
        try (ReadAhead in = new ReadAhead(Files.newInputStream(path))) {
            OpusReader reader = new OpusReader(in);
            while (reader.next() != null) {
                // Reading is the check.
            }
        }
    }

    private void speak(ReadAhead in) throws IOException, InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        Duration patience = join.patience();
        OpusReader reader = new OpusReader(in);
        Floor floor = new Floor();
        long packets = 0;
        long spokenUs = 0;
        long readUs = 0;
        PacketMeter meter = new PacketMeter();
        int dbfs = Loudness.SILENCE_DBFS; // of the loudest packet that has not been sent
        Pacing pacing = live ? new Pacing.Live(System::nanoTime) : new Pacing.Recorded();
        try (Speaker speaker = Speaker.connect(join.url(), join.token(Claims.Access.SPEAKER, "caster"), floor)) {
            for (OpusReader.Packet packet = reader.next(); packet != null; packet = reader.next()) {
                readUs += packet.durationUs();
                dbfs = Math.max(dbfs, meter.dbfs(packet.bytes()));
                List<Pacing.Dated> due = pacing.await(packet);
                if (!due.isEmpty() && !floor.isHeld()) {
                    floor.await(patience, progress, live ? in : null);
                    pacing.onResumed();
                    due = pacing.await(packet);
                }
                for (Pacing.Dated each : due) {
                    speaker.send(each.packet().bytes(), each.packet().durationUs(), each.captureNs(), dbfs);
                    packets++;
                    spokenUs += each.packet().durationUs();
                }
                dbfs = due.isEmpty() ? dbfs : Loudness.SILENCE_DBFS;
                if (pacing.isLate()) {
                    speaker.send(Encoder.silence(), Encoder.PACKET_US, System.nanoTime() - LiveClock.LATE_NS);
                }
            }
            Thread.sleep(LINGER);
        }
        progress.printf("Spoke %.2f s in %d packets.%n", spokenUs / 1e6, packets);
        if (readUs > spokenUs) {
            progress.printf("Skipped %.2f s that was not known to be fresh.%n", (readUs - spokenUs) / 1e6);
        }
    }
}
