package com.stagecast.relay.recorder.store;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Objects that every recorder of a cluster can reach. Calls block, and may come from any thread. Keys have {@code /} between their parts. */
public interface Store {
    /** Writes an object of any size, and leaves the stream open. */
    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /** The object appears whole or not at all, and is durable once this returns. */
    void put(String key, Content content) throws IOException;

    /** Null if there is no such object. */
    byte @Nullable [] get(String key) throws IOException;

    /** The keys of a folder's objects, in any order. */
    List<String> list(String folder) throws IOException;

    /** Does nothing if there is no such object. */
    void delete(String key) throws IOException;

    /** Where users find the object. */
    String locate(String key);
}
