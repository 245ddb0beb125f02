package com.stagecast.relay.cli.audio;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.store.S3Store;
import com.stagecast.relay.recorder.store.Store;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.StoreSettings;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Real recorders, a real store and a real decoder. */
@RealTime
@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
@EnabledIfEnvironmentVariable(named = "FFMPEG", matches = ".+")
class RecordingEndToEndTest {
    private static final String ROOM = "../決勝 1";
    private static final String LOCATION = "s3://shows/a/b/";

    @TempDir
    static Path root;

    private static Seaweed seaweed;

    private final Operator operator = new Operator(root.resolve("cluster"));
    private final Store store = seaweed.store(seaweed.credentials());

    @BeforeAll
    static void startStore() throws Exception {
        seaweed = new Seaweed(root.resolve("store"));
        seaweed.start();
    }

    @AfterAll
    static void stopStore() {
        seaweed.close();
    }

    @Test
    void aRecordingSurvivesTheDeathOfEachRecorderAndOfTheStoreAndDecodesToItsLength() throws Exception {
        Path tone = root.resolve("tone.opus");
        ffmpeg("-f", "lavfi", "-i", "sine=duration=2", "-c:a", "libopus", "-b:a", "32k", tone.toString());
        S3Store.Bucket bucket = new S3Store.Bucket(seaweed.endpoint(), "us-east-1", "shows", "a/b/");
        ClusterDir.create(
                operator.cluster(),
                ClusterFile.of(Layout.withRecorders(Layout.compact(1, 2, 10, FreePorts.forNodes(7)), 2))
                        .with(new StoreSettings.InBucket(
                                bucket, seaweed.credentials().toString())));
        RecordingInfo info;
        try {
            operator.run("up");
            operator.run("room", "create", ROOM, "--record");
            operator.run("floor", "grant", ROOM, "caster");
            seaweed.kill();
            for (String victim : List.of("recorder-1", "recorder-2")) { // so that each has the only copy of one tone
                kill(victim);
                operator.run("speak", "--room", ROOM, tone);
                operator.run("up");
            }
            operator.run("recording", "stop", ROOM);
            assertThat(await(each -> each.trouble().contains("its store fails")).state())
                    .isEqualTo(RecordingInfo.State.FINISHING);
            seaweed.start();
            info = await(each -> each.state() == RecordingInfo.State.FINISHED);
            assertThat(operator.run("events"))
                    .contains("room_created", "recording_finished", info.file().audio());
        } finally {
            operator.run("down");
        }

        // A busy machine may drop frames before they reach the recorders, so the simulation judges whether all are
        // there.
        List<RecordingIndex.Turn> speech =
                RecordingIndex.parse(fetch(info.file().index())).speech();
        assertThat(speech).allMatch(turn -> turn.speaker().equals("caster"));
        assertThat(speech.getLast().endMs() - speech.getFirst().startMs())
                .as("both tones")
                .isGreaterThan(2100);
        Path audio =
                Files.write(root.resolve("recorded.opus"), fetch(info.file().audio()));
        long decodedMs =
                ffmpeg("-xerror", "-i", audio.toString(), "-ac", "1", "-ar", "8000", "-f", "u8", "-").length / 8;
        assertThat(decodedMs).isCloseTo(info.file().durationMs(), within(10L));
        assertThat(decodedMs).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(30L));
    }

    @Test
    void aLargeObjectAppearsWholeOrNotAtAll() throws IOException {
        byte[] large = new byte[11 << 20];
        new Random(1).nextBytes(large);

        store.put("large/whole", out -> out.write(large));
        assertThatThrownBy(() -> store.put("large/cut", out -> {
                    out.write(large);
                    throw new IOException("cut short");
                }))
                .hasMessage("cut short");

        assertThat(Arrays.mismatch(store.get("large/whole"), large)).isEqualTo(-1);
        assertThat(store.list("large")).containsExactly("large/whole");
        store.delete("large/whole");
        assertThat(store.get("large/whole")).isNull();
    }

    @Test
    void missingOrWrongCredentialsFailAndAMendedFileIsUsedAtOnce() throws IOException {
        Path file = root.resolve("later");
        Store later = seaweed.store(file);
        assertThatThrownBy(() -> later.list("none"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("cannot read the credentials in " + file);
        Files.writeString(file, "aws_access_key_id = key\naws_secret_access_key = wrong\n");
        assertThatThrownBy(() -> later.list("none"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("403");

        Files.writeString(file, Files.readString(seaweed.credentials()));

        assertThat(later.list("none")).isEmpty();
    }

    private void kill(String node) throws IOException {
        long pid = Long.parseLong(Files.readString(operator.cluster().resolve("run/" + node + ".pid"))
                .strip());
        ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    private RecordingInfo await(Predicate<RecordingInfo> condition) throws IOException, InterruptedException {
        while (true) {
            RecordingInfo info =
                    Json.MAPPER.readValue(operator.run("recording", "list", "--json"), RecordingInfo[].class)[0];
            if (condition.test(info)) {
                return info;
            }
            Thread.sleep(500);
        }
    }

    private byte[] fetch(String location) throws IOException {
        assertThat(location).startsWith(LOCATION);
        return store.get(location.substring(LOCATION.length()));
    }

    private static byte[] ffmpeg(String... arguments) throws IOException, InterruptedException {
        Process ffmpeg = new ProcessBuilder(Stream.concat(
                                Stream.of(System.getenv("FFMPEG"), "-nostdin", "-v", "warning"), Stream.of(arguments))
                        .toList())
                .start();
        byte[] output = ffmpeg.getInputStream().readAllBytes();
        assertThat(new String(ffmpeg.getErrorStream().readAllBytes(), UTF_8)).isEmpty();
        assertThat(ffmpeg.waitFor()).isZero();
        return output;
    }
}
