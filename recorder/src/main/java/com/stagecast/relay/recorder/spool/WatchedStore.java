package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store that tells of each call that is answered. */
record WatchedStore(Store store, Runnable onAnswer) implements Store {
    @Override
    public void put(String key, Content content) throws IOException {
        store.put(key, content);
        onAnswer.run();
    }

    @Override
    public byte @Nullable [] get(String key) throws IOException {
        byte[] object = store.get(key);
        onAnswer.run();
        return object;
    }

    @Override
    public List<String> list(String folder) throws IOException {
        List<String> keys = store.list(folder);
        onAnswer.run();
        return keys;
    }

    @Override
    public void delete(String key) throws IOException {
        store.delete(key);
        onAnswer.run();
    }

    @Override
    public String locate(String key) {
        return store.locate(key);
    }
}
