package com.stagecast.relay.server.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The JDK's class-data archives, which hold a node's classes already parsed and verified. One fits only the JDK, the jars
 * and the kind of collector that made it, so each user of a host makes their own, in a training run.
 *
 * @param folder {@code CACHES/INSTALLATION/BUILD}, which the launcher names after all that a cache must fit
 */
public record StartCache(Path folder) {
    private static final String FOLDER_VARIABLE = "STAGECAST_START_CACHE";

    /** A node's class path. A cache that is made with it also fits one that has more jars at its end. */
    private static final String JARS_VARIABLE = "STAGECAST_NODE_JARS";

    private static final int SETTLED_AFTER_S = 20;
    private static final int TRAIN_WITHIN_MINUTES = 5;

    /** A link, in an installation's folder, to one of its jars. */
    private static final String OWNER = "stagecast-installation";

    /** Does what nodes and commands do, once. It is a service, since only the outermost module knows all of that. */
    public interface Training {
        void run() throws IOException;
    }

    /** Empty in a process that the launcher did not start, or that it gave another collector. */
    public static Optional<StartCache> ofLauncher() {
        return Optional.ofNullable(System.getenv(FOLDER_VARIABLE)).map(Path::of).map(StartCache::new);
    }

    /** The training run. The JVM writes the cache as it exits. */
    public static void main(String[] args) {
        NodeMain.whenOwnerDies(StartCache::abandon);
        try {
            ServiceLoader.load(Training.class).findFirst().orElseThrow().run();
            System.exit(0);
        } catch (IOException | RuntimeException e) {
            e.printStackTrace();
            abandon();
        }
    }

    /** Even a halt writes the cache, and a thread that goes on to link a lambda after that crashes the JVM. */
    private static void abandon() {
        try {
            new ProcessBuilder(
                            "sh", "-c", "kill -KILL " + ProcessHandle.current().pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            System.err.println("The training run could not kill itself: " + e);
        }
        Runtime.getRuntime().halt(1);
    }

    /** Empty until that kind of JVM has its cache. The launcher says why the log is off. */
    List<String> options(Jvm jvm) {
        return has(jvm) ? List.of("-XX:SharedArchiveFile=" + file(jvm, ".jsa"), "-Xlog:cds=off") : List.of();
    }

    boolean has(Jvm jvm) {
        return Files.isReadable(file(jvm, ".jsa"));
    }

    /** Makes the cache for that kind of JVM, or waits for the process that is making it. */
    public void make(Jvm jvm) throws IOException {
        if (has(jvm)) {
            return;
        }
        Files.createDirectories(folder);
        try (FileChannel lock = FileChannel.open(file(jvm, ".lock"), CREATE, WRITE);
                var _ = lock.lock()) {
            if (!has(jvm)) {
                forgetOtherBuilds(Path.of(Jvm.classPath().getFirst()));
                train(jvm);
            }
        }
    }

    /** The same, for those who can do without it. */
    void tryToMake(Jvm jvm) {
        try {
            make(jvm);
        } catch (IOException e) {
            System.err.println("Nodes will start slowly, since no start cache could be made (" + e
                    + "). STAGECAST_CACHE names another folder for it.");
        }
    }

    /** For a node, which never waits for its cache, since it may be replacing one that has died. */
    public static void makeLater(Jvm jvm) {
        ofLauncher()
                .filter(cache -> !cache.has(jvm))
                .ifPresent(cache -> CompletableFuture.delayedExecutor(
                                SETTLED_AFTER_S, TimeUnit.SECONDS, Thread::startVirtualThread)
                        .execute(() -> cache.tryToMake(jvm.under(List.of("nice", "-n", "19")))));
    }

    /** Deletes the caches of this installation's other builds, and those of installations that are gone. */
    void forgetOtherBuilds(Path ownJar) throws IOException {
        Path installation = folder.resolve("..").normalize();
        Files.deleteIfExists(installation.resolve(OWNER));
        Files.createSymbolicLink(installation.resolve(OWNER), ownJar);
        deleteFolders(installation, build -> !build.equals(folder.normalize()));
        deleteFolders(
                installation.resolve("..").normalize(),
                other -> Files.isSymbolicLink(other.resolve(OWNER)) && Files.notExists(other.resolve(OWNER)));
    }

    private void train(Jvm jvm) throws IOException {
        // A run whose owner was killed may still be writing its own.
        Path draft = file(jvm, "." + ProcessHandle.current().pid());
        Path log = file(jvm, ".log");
        ProcessBuilder builder = jvm.uncached()
                .with("-XX:ArchiveClassesAtExit=" + draft, "-XX:TieredStopAtLevel=1")
                .running(StartCache.class)
                .owned()
                .builder()
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        // The user's cluster and token are none of its business.
        builder.environment().keySet().removeIf(name -> name.startsWith("STAGECAST_"));
        builder.environment().compute("CLASSPATH", (_, own) -> System.getenv().getOrDefault(JARS_VARIABLE, own));
        Process training = builder.start();
        var _ = training.onExit()
                .completeOnTimeout(training, TRAIN_WITHIN_MINUTES, TimeUnit.MINUTES)
                .join();
        if (training.isAlive() || training.exitValue() != 0 || !Files.exists(draft)) {
            training.destroyForcibly();
            Files.deleteIfExists(draft);
            throw new IOException("the training run failed; see " + log);
        }
        // The JVM maps a cache without reading it through, so one that a power cut had left hollow would crash it.
        try (FileChannel written = FileChannel.open(draft)) {
            written.force(true);
        }
        Files.move(draft, file(jvm, ".jsa"), StandardCopyOption.ATOMIC_MOVE);
    }

    private Path file(Jvm jvm, String suffix) {
        return folder.resolve(jvm.kind() + suffix);
    }

    /** Only folders that the launcher may have named, in case the user keeps others beside them. */
    private static void deleteFolders(Path parent, DirectoryStream.Filter<Path> isStale) throws IOException {
        try (DirectoryStream<Path> stale = Files.newDirectoryStream(
                parent,
                each -> each.getFileName().toString().matches("[0-9]+")
                        && Files.isDirectory(each, LinkOption.NOFOLLOW_LINKS)
                        && isStale.accept(each))) {
            for (Path each : stale) {
                new ScratchFolder(each).close();
            }
        }
    }
}
