package com.stagecast.relay.server.keys;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.host.http.TlsFiles;
import java.io.IOException;
import java.util.List;

/** Where a running node finds its own secrets. */
public interface KeySource {
    KeySet read(Node node) throws IOException;

    TlsFiles tls() throws IOException;

    /** Texts that change whenever the secrets do. */
    List<String> contents() throws IOException;

    /** Names the source of the identity, in messages. */
    String origin();
}
