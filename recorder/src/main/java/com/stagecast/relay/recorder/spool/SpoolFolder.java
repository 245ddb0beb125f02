package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.recorder.store.OwnerOnly;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A spool's files in a folder. It counts as full a little early, since other nodes of the host may keep their logs on the same disk. */
public final class SpoolFolder implements SpoolDisk {
    private static final long MOST_LEFT_FREE_BYTES = 1L << 30;

    private final Path folder;
    private final FileStore disk;
    private final long leftFreeBytes;

    public SpoolFolder(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder, OwnerOnly.FOLDER);
        disk = Files.getFileStore(folder);
        leftFreeBytes = Math.min(MOST_LEFT_FREE_BYTES, disk.getTotalSpace() / 10);
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    @Override
    public void append(String file, List<byte[]> blocks) throws IOException {
        if (disk.getUsableSpace() < leftFreeBytes) {
            throw new IOException(folder + " is on a disk that is full, or nearly so");
        }
        try (OutputStream out = Channels.newOutputStream(Files.newByteChannel(
                folder.resolve(file), Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND), OwnerOnly.FILE))) {
            for (byte[] block : blocks) {
                out.write(block);
            }
        }
    }

    @Override
    public void sync(String file) throws IOException {
        for (Path path : List.of(folder.resolve(file), folder)) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            } catch (NoSuchFileException e) {
                return; // it has gone to the store meanwhile
            }
        }
    }

    @Override
    public byte[] read(String file) throws IOException {
        try {
            return Files.readAllBytes(folder.resolve(file));
        } catch (NoSuchFileException e) {
            return new byte[0];
        }
    }

    @Override
    public void delete(String file) throws IOException {
        Files.deleteIfExists(folder.resolve(file));
    }
}
