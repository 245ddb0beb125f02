package com.stagecast.relay.recorder.spool;

import java.io.IOException;
import java.util.List;

/** The files of a {@link Spool}. Calls block, and may come from any thread. */
public interface SpoolDisk {
    List<String> list() throws IOException;

    /** If it throws, some of the bytes may have been added. */
    void append(String file, List<byte[]> blocks) throws IOException;

    void sync(String file) throws IOException;

    /** A file that was never written is empty. */
    byte[] read(String file) throws IOException;

    void delete(String file) throws IOException;
}
