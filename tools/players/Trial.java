import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.testing.Window;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Plays a caster's speech with each released player, by UDP and by tunnels over TLS, through a killed server and a change of address.
 * The script beside it has prepared the folder and the namespaces.
 */
public final class Trial {
    private static final long LONGEST_GAP_MS = 500;

    /** A player makes sound up for this long at most, so a gap may be that much longer than its silence. */
    private static final long CONCEALED_MS = 120;

    private static final long PATIENCE_NS = 90_000_000_000L;

    private final Map<String, Process> nodes = new HashMap<>();
    private long longestSilenceMs;
    private String killed = "";
    private int link;

    private interface Fault {
        void cause() throws Exception;
    }

    private enum Example {
        JAVA("java -Djavax.net.ssl.trustStore=trust.p12 -Djavax.net.ssl.trustStorePassword=changeit"
                + " -cp 'release/examples/play/target/classes:release/examples/play/target/dependency/*'"
                + " Play '%s' %s --raw"),
        C("build/stagecast-room -a cluster/ca.pem play '%s' %s");

        private final String command;

        Example(String command) {
            this.command = command;
        }

        Process play(String token) throws IOException {
            String relayUrl = Files.readString(Path.of("cluster/relay.url")).strip();
            return start("exec ip netns exec phone " + command.formatted(relayUrl, token));
        }

        void tellOfNewNetwork(Process player) throws Exception {
            switch (this) {
                case JAVA -> player.outputWriter().append('\n').flush();
                case C -> shell("kill -USR1 " + player.pid());
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Trial trial = new Trial();
        trial.startShow();
        for (String blocked : List.of("tcp", "udp")) {
            shell("nft flush chain inet way in; nft add rule inet way in iif != lo meta l4proto " + blocked + " drop");
            for (Example example : Example.values()) {
                trial.hearThroughFaults(example, example + "-without-" + blocked);
            }
        }
        if (trial.longestSilenceMs + CONCEALED_MS >= LONGEST_GAP_MS) {
            fail("a player was silent for " + trial.longestSilenceMs + " ms");
        }
    }

    private void startShow() throws Exception {
        String clusterFile = Files.readString(Path.of("cluster/cluster.toml"));
        for (Matcher name = Pattern.compile("\\[\\[node]]\\s+name = .([\\w.-]+)").matcher(clusterFile); name.find(); ) {
            startNode(name.group(1));
        }
        await("the founding", () -> succeeds("cluster found"));
        await("a room", () -> succeeds("room create final") || succeeds("room show final"));
        awaitWholeCluster();
        stagecast("floor grant final caster");
        start("exec release/stagecast speak --room final show.opus >caster.log 2>&1");
    }

    private void hearThroughFaults(Example example, String fan) throws Exception {
        useLink(1);
        byte[] speech = Files.readAllBytes(Path.of("speech.pcm"));
        Process player = example.play(stagecast("token --room final --sub " + fan));
        Ear ear = new Ear(speech, player.getInputStream());
        awaitSpeech(ear);
        await("a seat", () -> serverOf(fan).isPresent());
        awaitSpeech(ear);
        long startMs = ear.takeLongestSilenceMs();

        long killMs = Window.measure(fan + " at a kill", window -> {
            if (window.isRepeat()) {
                awaitAnotherSeat(fan);
                restartKilledServer();
                awaitSpeech(ear);
            }
            killed = serverOf(fan).orElseThrow();
            return silenceMsThrough(ear, window, () -> nodes.get(killed).destroyForcibly().waitFor());
        });

        long moveMs = Window.measure(
                fan + " at a change of address",
                window -> silenceMsThrough(ear, window, () -> {
                    useLink(3 - link);
                    example.tellOfNewNetwork(player);
                }));

        System.out.printf(
                "%s: silent for %d ms at its start, %d ms at the kill of %s, and %d ms at the change of address%n",
                fan, startMs, killMs, killed, moveMs);
        longestSilenceMs = Math.max(longestSilenceMs, Math.max(killMs, moveMs));
        awaitAnotherSeat(fan);
        player.destroy();
        restartKilledServer();
    }

    private static long silenceMsThrough(Ear ear, Window window, Fault fault) throws Exception {
        window.open();
        ear.takeLongestSilenceMs();
        fault.cause();
        awaitSpeech(ear);
        return ear.takeLongestSilenceMs();
    }

    private void awaitAnotherSeat(String fan) throws Exception {
        await("another seat", () -> !serverOf(fan).orElse(killed).equals(killed));
    }

    private void restartKilledServer() throws Exception {
        startNode(killed);
        awaitWholeCluster();
    }

    private void startNode(String name) throws IOException {
        nodes.put(name, start("exec release/stagecast node %1$s >>%1$s.log 2>&1".formatted(name)));
    }

    private Optional<String> serverOf(String fan) throws Exception {
        return stagecast("room listeners final")
                .lines()
                .filter(line -> line.contains(fan))
                .flatMap(Pattern.compile("\\s+")::splitAsStream)
                .filter(nodes::containsKey)
                .findFirst();
    }

    /** Gives the phone an address on link 1 or 2, and takes the other link away. */
    private void useLink(int link) throws Exception {
        this.link = link;
        shell("""
                ip -netns phone -batch - <<END
                address flush dev link%2$d
                link set link%2$d down
                link set link%1$d up
                address replace 198.18.%1$d.2/24 dev link%1$d
                route replace default via 198.18.%1$d.1
                END
                """.formatted(link, 3 - link));
    }

    private static void awaitWholeCluster() throws Exception {
        stagecast("cluster check --cell cell-1 --before cell.json --for-s 2 --within-s 90");
    }

    private static void awaitSpeech(Ear ear) throws Exception {
        ear.forgetSound();
        await("the caster's words", ear::hearsSpeech);
    }

    private static void await(String what, Callable<Boolean> condition) throws Exception {
        for (long startNs = System.nanoTime(); !condition.call(); Thread.sleep(100)) {
            if (System.nanoTime() - startNs > PATIENCE_NS) {
                fail("waited in vain for " + what);
            }
        }
    }

    private static boolean succeeds(String words) throws Exception {
        return start("release/stagecast " + words + " >/dev/null 2>&1").waitFor() == 0;
    }

    private static String stagecast(String words) throws Exception {
        return shell("release/stagecast " + words);
    }

    private static String shell(String script) throws Exception {
        Process process = start(script);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        if (process.waitFor() != 0) {
            fail(script + " failed: " + output);
        }
        return output;
    }

    private static Process start(String script) throws IOException {
        return new ProcessBuilder("sh", "-ec", script)
                .redirectError(Redirect.INHERIT)
                .start();
    }

    private static void fail(String why) {
        System.err.println("stagecast: " + why);
        System.exit(1);
    }
}
