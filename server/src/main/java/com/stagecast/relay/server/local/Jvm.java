package com.stagecast.relay.server.local;

import com.stagecast.relay.server.node.NodeMain;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * How to start another process from this one's Java and classes.
 *
 * @param kind names its {@link StartCache}; empty for none
 * @param prefix a command that runs the rest, such as {@code taskset -c 3}
 */
public record Jvm(String kind, List<String> prefix, List<String> options, Class<?> main) {
    private static final List<String> ALWAYS = optionsIn("common.args");

    /** For a node under real load. The launcher gives {@code stagecast node} the same collector, headers and compiler. */
    public static final Jvm LOADED = new Jvm("loaded", List.of(), optionsIn("loaded.args"), NodeMain.class)
            .with("-XX:+UseZGC", "-Xms256m", "-XX:SoftMaxHeapSize=256m", "-Xmx1g", "-XX:+AlwaysPreTouch");

    /** For many nodes on a small machine: quick to start and lean, and enough for a few hundred listeners each. */
    public static final Jvm LIGHT = new Jvm(
            "light",
            List.of(),
            List.of(
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-Xms24m",
                    "-Xmn8m",
                    "-Xmx2g", // Only a large catalog makes the heap grow.
                    "-Xss512k",
                    // Checking the bytecode of our own jars is a tenth of a start.
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:-BytecodeVerificationRemote"),
            NodeMain.class);

    private static final AtomicBoolean HAS_WAITED = new AtomicBoolean();

    /** Reads an argument file that the launcher uses too. */
    private static List<String> optionsIn(String file) {
        try (InputStream in = Objects.requireNonNull(Jvm.class.getResourceAsStream("/jvm/" + file), file)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Jvm uncached() {
        return new Jvm("", prefix, options, main);
    }

    public Jvm running(Class<?> otherMain) {
        return new Jvm(kind, prefix, options, otherMain);
    }

    public Jvm under(List<String> command) {
        return new Jvm(kind, Stream.concat(prefix.stream(), command.stream()).toList(), options, main);
    }

    public Jvm with(String... more) {
        return new Jvm(
                kind, prefix, Stream.concat(options.stream(), Stream.of(more)).toList(), main);
    }

    /** A process that ends if this one dies, provided that its main class calls {@link NodeMain#exitWithOwner}. */
    public Jvm owned() {
        return with("-D" + NodeMain.OWNER + "=" + ProcessHandle.current().pid());
    }

    public List<String> command(String... arguments) {
        List<String> command = new ArrayList<>(prefix);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ALWAYS);
        command.addAll(cacheOptions());
        command.addAll(compilerOptions());
        command.addAll(options);
        command.add(main.getName());
        command.addAll(List.of(arguments));
        return command;
    }

    /** Runs it on this process's terminal, ends it if this one is stopped, and returns its exit status. */
    public int run(String... arguments) throws IOException {
        Process process = builder(arguments).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.onExit().join().exitValue();
    }

    /** The class path goes by the environment, since it would push the arguments out of sight in {@code ps}. */
    public ProcessBuilder builder(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(command(arguments));
        builder.environment().put("CLASSPATH", String.join(File.pathSeparator, classPath()));
        return builder;
    }

    /** The file lies beside the jars, and says what it is for. Classes that are run from a build's folders do without. */
    private List<String> compilerOptions() {
        Path file = Path.of(classPath().getFirst()).resolveSibling("compiler.txt");
        return kind.equals(LOADED.kind) && Files.isReadable(file)
                ? Stream.concat(optionsIn("compiler.args").stream(), Stream.of("-XX:CompileCommandFile=" + file))
                        .toList()
                : List.of();
    }

    static List<String> classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .toList();
    }

    /**
     * The first process for a real load waits for its cache to be made, so that one that later replaces a victim need
     * not. A light one would lose more by waiting than it gained.
     */
    private List<String> cacheOptions() {
        StartCache cache = StartCache.ofLauncher().orElse(null);
        if (cache == null || kind.isEmpty()) {
            return List.of();
        }
        if (kind.equals(LOADED.kind) && !HAS_WAITED.getAndSet(true) && !cache.has(LOADED)) {
            System.err.println("Making the start cache (once for each build)...");
            cache.tryToMake(LOADED);
        }
        return cache.options(this);
    }
}
