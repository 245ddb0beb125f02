package com.stagecast.relay.host.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A server's certificate chain and PKCS#8 key, as PEM files that may be replaced while it runs. */
public final class TlsFiles {
    private final Path chain;
    private final Path key;
    private volatile SslContext context;

    public TlsFiles(Path chain, Path key) throws IOException {
        this.chain = chain;
        this.key = key;
        context = read(chain, key);
    }

    /** New connections get what the files hold now. If that is unusable, this throws and nothing changes. */
    public void reload() throws IOException {
        context = read(chain, key);
    }

    SslContext context() {
        return context;
    }

    private static SslContext read(Path chain, Path key) throws IOException {
        try {
            return SslContextBuilder.forServer(
                            new ByteArrayInputStream(Files.readAllBytes(chain)),
                            new ByteArrayInputStream(Files.readAllBytes(key)))
                    .build();
        } catch (IllegalArgumentException e) {
            throw new IOException(chain + " and " + key + " are not a PEM certificate and its key", e);
        }
    }
}
