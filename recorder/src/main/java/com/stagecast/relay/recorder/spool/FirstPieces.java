package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.recorder.piece.Pieces;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key of the first piece that this recorder has shipped of each unfinished recording. A store that lacks it is not the one that the
 * recording began in. Each is kept as the name of an empty file beside the spool, so a disk that cannot be read holds nothing up.
 */
public final class FirstPieces {
    private static final Pattern FILE = Pattern.compile("(\\d+)~(.+)\\.shipped");

    private final Spool spool;
    private final Map<Long, String> keys = new HashMap<>();

    FirstPieces(Spool spool) throws IOException {
        this.spool = spool;
        for (String file : spool.disk.list()) {
            Matcher name = FILE.matcher(file);
            if (name.matches()) {
                keys.put(Long.valueOf(name.group(1)), name.group(2).replace('~', '/'));
            }
        }
    }

    void onShipped(long recording, String key) {
        if (keys.putIfAbsent(recording, key) == null && !spool.isRefused()) {
            spool.errands.run(() -> spool.disk.append(fileOf(recording, key), List.of(new byte[0])), _ -> {});
        }
    }

    /** Work that fails if the store lacks the recording's first piece, and has not cleared it. */
    public Errands.StoreWork check(Recording recording) {
        String key = keys.get(recording.id());
        return store -> {
            Pieces pieces = new Pieces(store, recording);
            if (key != null && pieces.isOurs(key) && store.get(key) == null && pieces.ending() == null) {
                throw new IOException("it lacks the earlier pieces of recording " + recording.id()
                        + ". Copy the folder .pieces from the former store. If they are lost, delete spool/"
                        + recording.id()
                        + "~* and restart the recorder");
            }
        };
    }

    public void forget(long recording) {
        String key = keys.remove(recording);
        if (key != null && !spool.errands.hangs()) {
            spool.errands.run(() -> spool.disk.delete(fileOf(recording, key)), _ -> {});
        }
    }

    /** The recordings that it knows of. */
    public List<Long> recordings() {
        return List.copyOf(keys.keySet());
    }

    private static String fileOf(long recording, String key) {
        return recording + "~" + key.replace('/', '~') + ".shipped";
    }
}
