package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.edge.ingest.Ledger;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a voice server's RTP registrations. The server starts, and takes casters, also on a disk that fails. */
final class LedgerFile implements Ledger.Store {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerFile.class);

    private final Path file;
    private final String found;

    LedgerFile(Path file) {
        this.file = file;
        found = read(file);
    }

    @Override
    public String found() {
        return found;
    }

    @Override
    public void replace(String text, Consumer<Boolean> done) {
        Thread.ofPlatform().name("ledger").daemon().start(() -> done.accept(write(text)));
    }

    private static String read(Path file) {
        try {
            return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        } catch (IOException e) {
            LOG.warn("RTP encoders must register again: {}", e.toString());
            return "";
        }
    }

    private boolean write(String text) {
        try {
            SafeFiles.writeSecret(file, text);
            return true;
        } catch (IOException e) {
            LOG.warn("RTP registrations will not outlive a restart: {}", e.toString());
            return remove();
        }
    }

    /** The former text may have one that has ended. */
    private boolean remove() {
        try {
            Files.deleteIfExists(file);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
