package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.Jvm;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes' disks. Ordinarily each is a folder. For power losses each is a file system in an image, which its node
 * mounts where no other process sees it and the kernel unmounts when the node dies. What a node has not synced is then
 * in the page cache above the image, so a copy of the image is what the disk would hold after a power cut.
 */
public final class Disks {
    private static final String IMAGE_SIZE = "1G";

    /** Without a long commit interval, the journal would save most unsynced writes within five seconds. */
    private static final String MOUNT = "mount -o loop,commit=600 \"$1\" \"$2\" && shift 2 && exec \"$@\"";

    private final ClusterDir dir;
    private final boolean images;

    private Disks(ClusterDir dir, boolean images) {
        this.dir = dir;
        this.images = images;
    }

    public static Disks folders(ClusterDir dir) {
        return new Disks(dir, false);
    }

    /** Throws, saying what is needed, if this host cannot make them. */
    public static Disks images(ClusterDir dir) throws IOException {
        Disks disks = new Disks(dir, true);
        try {
            disks.format("probe");
            run(disks.mounting("probe", "true"));
        } catch (IOException e) {
            throw new IOException(
                    "power_loss needs root, loop devices, unshare and mkfs.ext4 (" + e.getMessage() + ")", e);
        }
        return disks;
    }

    /** How to start a node so that it finds its disk. */
    Jvm attach(Node node, Jvm jvm) throws IOException {
        if (!images || !stores(node)) {
            return jvm;
        }
        if (!Files.exists(disk(node.name()))) {
            format(node.name());
        }
        return jvm.under(mounting(node.name()));
    }

    void keepCopy(Node node) throws IOException {
        copy(disk(node.name()), kept(node));
    }

    void rollBack(Node node) throws IOException {
        copy(kept(node), disk(node.name()));
    }

    void wipe(Node node) throws IOException {
        remove(disk(node.name()));
    }

    /** Call it while the node is stopped but not dead, since its death writes the cache out. */
    void cutPower(Node node) throws IOException {
        Path image = disk(node.name());
        if (images && Files.exists(image)) {
            Path cut = image.resolveSibling(node.name() + ".cut");
            copy(image, cut);
            Files.delete(image);
            Files.move(cut, image);
        }
    }

    static boolean stores(Node node) {
        return node.has(Role.REGISTRY) || node.has(Role.DIRECTORY);
    }

    /** Deletes a file or a whole folder. */
    public static void remove(Path path) throws IOException {
        run(List.of("rm", "-rf", "--", path.toString()));
    }

    private Path disk(String node) {
        return images ? dir.data(node).resolveSibling(node + ".img") : dir.data(node);
    }

    private Path kept(Node node) {
        return dir.data(node.name()).resolveSibling(node.name() + ".kept");
    }

    private void format(String node) throws IOException {
        Files.createDirectories(dir.data(node));
        run(List.of("mkfs.ext4", "-q", "-J", "size=4", "-N", "4096", disk(node).toString(), IMAGE_SIZE));
    }

    private List<String> mounting(String node, String... command) {
        List<String> words = new ArrayList<>(List.of(
                "unshare",
                "--mount",
                "sh",
                "-c",
                MOUNT,
                "sh",
                disk(node).toString(),
                dir.data(node).toString()));
        words.addAll(List.of(command));
        return words;
    }

    /** Replaces a file or a whole folder by a copy of another, or by nothing if there is none. */
    public static void copy(Path from, Path to) throws IOException {
        remove(to);
        if (Files.exists(from)) {
            run(List.of("cp", "-a", "--", from.toString(), to.toString()));
        }
    }

    /** Makes a folder's files survive a power cut. */
    public static void sync(Path folder) throws IOException {
        run(List.of("sync", "--file-system", "--", folder.toString()));
    }

    private static void run(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(command.getFirst() + " failed: " + output.strip());
        }
    }
}
