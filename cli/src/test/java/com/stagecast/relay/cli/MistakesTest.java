package com.stagecast.relay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.testing.RealTime;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the commands say to a typo, a forgotten option, or an output that takes nothing. */
@Timeout(120)
@RealTime
class MistakesTest {
    private static final Jvm STAGECAST = Jvm.LIGHT.running(Main.class);

    @TempDir
    static Path folder;

    private record Result(int status, String out, String err) {}

    @BeforeAll
    static void up() throws IOException {
        Result up = run("up", "--recorders", "0", "--cells", 1, "--port", FreePorts.forNodes(5));
        assertThat(up.status()).as(up.err()).isZero();
        assertThat(run("room", "create", "final").status()).isZero();
    }

    @AfterAll
    static void down() {
        run("down");
    }

    @Test
    void aFullOutputFailsTheCommand() throws Exception {
        File full = new File("/dev/full");
        assertFailsToWrite(process("room", "list").redirectOutput(full).start());
        assertFailsToWrite(
                process("token", "--role", "admin").redirectOutput(full).start());
        assertFailsToWrite(process("events", "--follow").redirectOutput(full).start());
    }

    @Test
    void followingEndsWhenItsReaderGoesThoughNoEventComes() throws Exception {
        Process following = process("events", "--follow", "--json").start();
        try (BufferedReader events = following.inputReader(UTF_8)) {
            assertThat(events.readLine()).contains("final");
            assertThat(following.waitFor(1, TimeUnit.SECONDS)).isFalse();
        } finally {
            assertFailsToWrite(following);
        }
    }

    @Test
    void aFoundingThatGetsNoAnswerSaysToRunItAgain() throws IOException {
        Result found = run("cluster", "found", "--api", "https://127.0.0.1:" + FreePorts.forNodes(1));

        assertThat(found.status()).isEqualTo(1);
        assertThat(found.err()).contains("Run the command again");
    }

    @Test
    void aUrlWithoutASchemeGetsAnExample() {
        Result api = run("room", "list", "--api", "127.0.0.1:1");
        assertThat(api.status()).isEqualTo(2);
        assertThat(api.err()).contains("127.0.0.1:1 is not a URL such as https://");

        Result webhook = run("webhook", "set", "backend", "127.0.0.1:1/events", "--json");
        assertThat(webhook.status()).isEqualTo(2);
        assertThat(webhook.err()).contains("127.0.0.1:1/events is not a URL such as https://");
        assertThat(webhook.out()).contains("\"error\":\"invalid\"");
    }

    @Test
    void anUntrustedCertificateNamesTheOption(@TempDir Path empty) throws IOException {
        String url = new ClusterDir(folder).apiUrls().getFirst().toString();
        ProcessBuilder outsider = STAGECAST.builder("room", "list", "--api", url, "--dir", empty.toString());
        outsider.environment()
                .put("STAGECAST_ADMIN_TOKEN", run("token", "--role", "admin").out());

        assertThat(errorsOf(outsider.start()))
                .contains(url + ": its certificate is not trusted", "--ca")
                .doesNotContain("PKIX");
    }

    @Test
    void setCellSaysWhenItCreatesOne() {
        Result typo = run("cluster", "set-cell", "cel-1", "--weight", 5);
        assertThat(typo.err()).contains("Created the cell cel-1");
        assertThat(typo.out()).matches("version +[0-9]+\n");

        assertThat(run("cluster", "set-cell", "cel-1", "--weight", 6).err()).isEmpty();
        assertThat(run("cluster", "remove-cell", "cel-1").status()).isZero();
    }

    @Test
    void listenSaysWhenItsSeatIsInAnotherCell() {
        assertThat(listenIn("typo").err()).contains("in cell cell-1", "That is not typo");
        assertThat(listenIn("cell-1").err()).contains("in cell cell-1").doesNotContain("That is not");
    }

    @Test
    void aBackupReplacesNoFileAndGetsADatedNameInAFolder(@TempDir Path own) throws IOException {
        Path file = Files.writeString(own.resolve("earlier"), "precious");

        assertThat(run("records", "backup", file).err()).contains(file + " exists", "a folder");
        assertThat(run("records", "backup", file, "--overwrite").status()).isEqualTo(2);
        assertThat(run("records", "backup", own).status()).isZero();
        assertThat(run("records", "backup", own).status()).isZero();

        assertThat(file).hasContent("precious");
        assertThat(own.toFile().list())
                .filteredOn(name -> name.matches("registry-\\d{8}T\\d{6}\\.\\d{3}Z\\.backup"))
                .hasSize(2);
    }

    @Test
    void aBackupDoesNotPassOffAFileAsAFolder(@TempDir Path own) {
        Path missing = own.resolve("backups");

        Result refused = run("records", "backup", missing + "/");
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.err()).contains("there is no folder");
        assertThat(missing).doesNotExist();

        assertThat(run("records", "backup", missing).out()).contains("a new file and no folder");
    }

    @Test
    void aRecordingReplacesAFileOnlyOnRequest(@TempDir Path own) throws IOException {
        String command = "listen --room final --seconds 0.1 --out";
        Path file = Files.writeString(own.resolve("earlier"), "precious");
        List<Object> words = new ArrayList<>(List.of(command.split(" ")));
        words.add(file);

        Result refused = run(words.toArray());
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.err()).contains(file + " exists", "--overwrite");
        assertThat(file).hasContent("precious");

        words.add("--overwrite");
        assertThat(run(words.toArray()).status()).isZero();
        assertThat(Files.size(file)).isGreaterThan("precious".length());
    }

    @Test
    void aBackupGoesThroughAPipeOrALinkAndLeavesItInPlace(@TempDir Path own) throws Exception {
        Path pipe = own.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Process reader = new ProcessBuilder("cat", pipe.toString()).start();
        try {
            assertThat(run("records", "backup", pipe).status()).isZero();
            assertThat(Files.isRegularFile(pipe)).isFalse();
            assertThat(Archive.read(reader.getInputStream().readAllBytes()).group())
                    .isEqualTo("registry");
        } finally {
            reader.destroy();
        }

        Path link = Files.createSymbolicLink(own.resolve("link"), own.resolve("target"));
        assertThat(run("records", "backup", link).status()).isZero();
        assertThat(link).isSymbolicLink();
        assertThat(own.resolve("target")).isNotEmptyFile();
    }

    @Test
    void recordsAreNotReplacedBesideARunningGroupOrByAnotherClustersBackup(@TempDir Path own) throws IOException {
        Path file = own.resolve("backup");
        assertThat(run("records", "backup", file).status()).isZero();
        assertThat(run("records", "restore", "--node", "core-1", file).err()).contains("registry is running");

        Archive backup = Archive.read(Files.readAllBytes(file));
        byte[] otherKey = SigningKey.generate(new Random(1)).publicKey();
        Archive.Origin other = new Archive.Origin(0, otherKey, 1);
        Files.write(file, new Archive("registry", other, new byte[0], backup.state(), List.of()).toBytes());
        assertThat(run("records", "restore", "--node", "core-1", file).err()).contains("another cluster");
    }

    private static Result listenIn(String cell) {
        return run(
                "listen", "--room", "final", "--cell", cell, "--seconds", 0.1, "--out", folder.resolve(cell + ".opus"));
    }

    private static void assertFailsToWrite(Process process) throws Exception {
        try {
            assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
            assertThat(errorsOf(process)).containsOnlyOnce("cannot write to standard output");
        } finally {
            process.destroyForcibly();
        }
    }

    private static String errorsOf(Process process) throws IOException {
        return new String(process.getErrorStream().readAllBytes(), UTF_8);
    }

    private static ProcessBuilder process(Object... words) {
        return STAGECAST.builder(arguments(words));
    }

    private static Result run(Object... words) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments(words));
        return new Result(status, out.toString(), err.toString());
    }

    private static String[] arguments(Object... words) {
        return Stream.concat(Stream.of(words), Stream.of("--dir", folder))
                .map(Object::toString)
                .toArray(String[]::new);
    }
}
