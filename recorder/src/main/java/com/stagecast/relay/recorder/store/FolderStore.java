package com.stagecast.relay.recorder.store;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder that all recorders have mounted. */
public final class FolderStore implements Store {
    private static final String UNFINISHED = ".part";

    private final Path root;

    public FolderStore(Path root) {
        this.root = root.toAbsolutePath().normalize();
    }

    @Override
    public void put(String key, Content content) throws IOException {
        Path target = root.resolve(key);
        Path folder = Files.createDirectories(Objects.requireNonNull(target.getParent()), OwnerOnly.FOLDER);
        Path draft = root.resolve(key + UNFINISHED);
        try {
            try (FileChannel file = FileChannel.open(
                    draft,
                    Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING),
                    OwnerOnly.FILE)) {
                OutputStream out = new BufferedOutputStream(Channels.newOutputStream(file));
                content.writeTo(out);
                out.flush();
                file.force(false);
            }
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        for (Path each = folder; each != null && each.startsWith(root); each = each.getParent()) {
            try (FileChannel entries = FileChannel.open(each)) {
                entries.force(true);
            }
        }
    }

    @Override
    public byte @Nullable [] get(String key) throws IOException {
        try {
            return Files.readAllBytes(root.resolve(key));
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** It includes drafts, so that those of a recorder that was killed are deleted with the rest. */
    @Override
    public List<String> list(String folder) throws IOException {
        try (Stream<Path> files = Files.list(root.resolve(folder))) {
            return files.map(file -> folder + "/" + file.getFileName()).toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    @Override
    public void delete(String key) throws IOException {
        Path file = root.resolve(key);
        Files.deleteIfExists(file);
        var _ = Objects.requireNonNull(file.getParent()).toFile().delete(); // only the last file takes its folder along
    }

    @Override
    public String locate(String key) {
        return root.resolve(key).toString();
    }
}
