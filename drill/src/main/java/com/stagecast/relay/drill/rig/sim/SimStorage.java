package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.recorder.Recorder;
import com.stagecast.relay.recorder.spool.Spool;
import com.stagecast.relay.recorder.spool.SpoolDisk;
import com.stagecast.relay.recorder.store.Store;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The store of a simulated cluster's recordings, and its recorders' disks. Each can be made to fail. */
public final class SimStorage implements Store {
    private final NavigableMap<String, byte[]> objects;
    private final Map<String, Disk> disks = new HashMap<>();
    private final Map<String, Recorder> recorders = new HashMap<>();
    private boolean isDown;
    private Predicate<String> isRefused = _ -> false;
    private boolean putsHang;
    private boolean deletesHang;
    private long maxUnwrittenBytes = Spool.MAX_UNWRITTEN_BYTES;

    /** One recorder's, through all of its lives. */
    public static final class Disk implements SpoolDisk {
        private final Map<String, ByteArrayOutputStream> files;
        private final Set<String> unreadable = new HashSet<>();
        private final Set<String> hangingFiles = new HashSet<>();
        private final List<Runnable> stuck = new ArrayList<>();
        private boolean isFull;
        private boolean hangs;

        /** Leaves the work that met a hanging disk. It is no exception, so that no recorder takes it for a failure. */
        private static final class Hang extends Error {
            private static final long serialVersionUID = 1;
        }

        private Disk(Map<String, ByteArrayOutputStream> files) {
            this.files = files;
        }

        /** From now on these files, and no others, fail to be read. */
        public void setUnreadable(List<String> names) {
            unreadable.clear();
            unreadable.addAll(names);
        }

        /** While it hangs, no write, read or deletion returns. */
        public void setHanging(boolean hanging) {
            hangs = hanging;
            retryStuckCalls();
        }

        /** From now on a read of these files, and of no others, does not return. */
        public void setHangingFiles(List<String> names) {
            hangingFiles.clear();
            hangingFiles.addAll(names);
            retryStuckCalls();
        }

        private void retryStuckCalls() {
            List<Runnable> waiting = List.copyOf(stuck);
            stuck.clear();
            waiting.forEach(this::run);
        }

        /** The calls that have not returned. */
        public int stuckCalls() {
            return stuck.size();
        }

        private void run(Runnable work) {
            try {
                work.run();
            } catch (Hang _) {
                stuck.add(work);
            }
        }

        private void answer() {
            if (hangs) {
                throw new Hang();
            }
        }

        /** A full disk takes half of a block before it refuses. */
        public void setFull(boolean full) {
            isFull = full;
        }

        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public void append(String file, List<byte[]> blocks) throws IOException {
            answer();
            ByteArrayOutputStream bytes = files.computeIfAbsent(file, _ -> new ByteArrayOutputStream());
            if (isFull) {
                bytes.write(blocks.getFirst(), 0, blocks.getFirst().length / 2);
                throw new IOException("No space left on device");
            }
            blocks.forEach(bytes::writeBytes);
        }

        @Override
        public void sync(String file) {}

        @Override
        public byte[] read(String file) throws IOException {
            answer();
            if (hangingFiles.contains(file)) {
                throw new Hang();
            }
            if (unreadable.contains(file)) {
                throw new IOException("Input/output error");
            }
            return files.getOrDefault(file, new ByteArrayOutputStream()).toByteArray();
        }

        @Override
        public void delete(String file) {
            answer();
            files.remove(file);
        }
    }

    public SimStorage() {
        objects = new TreeMap<>();
    }

    /** What another build's simulation has lent to one recorder. */
    SimStorage(String recorder, Build.Disks lent) {
        objects = lent.store();
        disks.put(recorder, new Disk(lent.spool()));
    }

    Build.Disks lend(String node, Map<String, Long> numbers) {
        return new Build.Disks(numbers, diskOf(node).files, objects);
    }

    public Disk diskOf(String recorder) {
        return disks.computeIfAbsent(recorder, _ -> new Disk(new TreeMap<>()));
    }

    public void setDown(boolean down) {
        isDown = down;
    }

    /** From now on the store refuses to take these keys, and no others. */
    public void setRefused(Predicate<String> keys) {
        isRefused = keys;
    }

    /** Says which of the store's calls do not return from now on. */
    public void setHanging(boolean puts, boolean deletes) {
        putsHang = puts;
        deletesHang = deletes;
        new TreeMap<>(disks).values().forEach(Disk::retryStuckCalls);
    }

    /** For recorders that start from now on. */
    public void setMaxUnwrittenBytes(long bytes) {
        maxUnwrittenBytes = bytes;
    }

    /** By key. A test may change them. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    Recorder start(NodeContext context) {
        Disk disk = diskOf(context.self().name());
        Recorder recorder = new Recorder(context, disk, this, disk::run, maxUnwrittenBytes);
        recorders.put(context.self().name(), recorder);
        return recorder;
    }

    /** The one of this name that was started last. */
    public Recorder recorder(String name) {
        return Objects.requireNonNull(recorders.get(name));
    }

    @Override
    public void put(String key, Content content) throws IOException {
        if (putsHang) {
            throw new Disk.Hang();
        }
        if (isRefused.test(key)) {
            throw new IOException("Permission denied");
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        content.writeTo(bytes);
        reached().put(key, bytes.toByteArray());
    }

    @Override
    public byte @Nullable [] get(String key) throws IOException {
        return reached().get(key);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return List.copyOf(reached().subMap(folder + "/", folder + "0").keySet()); // '0' follows '/'
    }

    @Override
    public void delete(String key) throws IOException {
        if (deletesHang) {
            throw new Disk.Hang();
        }
        reached().remove(key);
    }

    @Override
    public String locate(String key) {
        return key;
    }

    private NavigableMap<String, byte[]> reached() throws IOException {
        if (isDown) {
            throw new IOException("Connection refused");
        }
        return objects;
    }
}
