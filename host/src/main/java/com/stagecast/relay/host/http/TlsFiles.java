package com.stagecast.relay.host.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** A server's certificate chain and PKCS#8 key, as PEM files that may be replaced while it runs. */
public final class TlsFiles {
    private record Loaded(
            KeyManagerFactory keys, SSLContext context, boolean suitsBoringSsl, X509Certificate certificate) {}

    private final Path chain;
    private final Path key;
    private volatile Loaded loaded;

    /** Null until a port asks for it. Each of its connections holds a reference too. */
    private @Nullable SslContext boringSsl;

    private boolean wantsBoringSsl;

    public TlsFiles(Path chain, Path key) throws IOException {
        this.chain = chain;
        this.key = key;
        loaded = read(chain, key);
    }

    /** New connections get what the files hold now. If that is unusable, this throws and nothing changes. */
    public void reload() throws IOException {
        Loaded next = read(chain, key);
        synchronized (this) {
            SslContext old = boringSsl;
            boringSsl = wantsBoringSsl ? boringSsl(next) : null;
            loaded = next;
            ReferenceCountUtil.release(old);
        }
    }

    public Instant expiry() {
        return certificate().getNotAfter().toInstant();
    }

    /** The first of the chain. */
    public X509Certificate certificate() {
        return loaded.certificate();
    }

    /** Call it before a port uses that stack. */
    synchronized void prepare(Stack stack) throws IOException {
        if (stack == Stack.NATIVE && !wantsBoringSsl) {
            boringSsl = boringSsl(loaded);
            wantsBoringSsl = true;
        }
    }

    synchronized SslHandler newHandler(Stack stack, ByteBufAllocator buffers, Executor handshakes) {
        if (stack == Stack.NATIVE && boringSsl != null) {
            return boringSsl.newHandler(buffers, handshakes);
        }
        SSLEngine engine = loaded.context().createSSLEngine();
        engine.setUseClientMode(false);
        return new SslHandler(engine, handshakes);
    }

    private static @Nullable SslContext boringSsl(Loaded from) throws IOException {
        if (!from.suitsBoringSsl()) {
            return null;
        }
        return SslContextBuilder.forServer(new OpenSslCachingX509KeyManagerFactory(from.keys()))
                .sslProvider(SslProvider.OPENSSL_REFCNT)
                .protocols("TLSv1.3", "TLSv1.2")
                // The JDK's choice, so that both stacks take the same clients.
                .ciphers(
                        List.of(from.context().getDefaultSSLParameters().getCipherSuites()),
                        SupportedCipherSuiteFilter.INSTANCE)
                .build();
    }

    private static Loaded read(Path chain, Path key) throws IOException {
        try {
            CertificateFactory factory = CertificateFactory.getInstance("X.509");
            List<byte[]> encoded = blocks(chain, "CERTIFICATE");
            if (encoded.isEmpty()) {
                throw new IOException(chain + " holds no certificate in PEM form");
            }
            X509Certificate[] certificates = new X509Certificate[encoded.size()];
            for (int i = 0; i < certificates.length; i++) {
                certificates[i] =
                        (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded.get(i)));
            }
            byte[] pkcs8 = blocks(key, "PRIVATE KEY").stream()
                    .findFirst()
                    .orElseThrow(
                            () -> new IOException(
                                    key
                                            + " holds no unencrypted PKCS#8 key (BEGIN PRIVATE KEY); 'openssl pkey' converts other kinds"));
            PrivateKey privateKey = KeyFactory.getInstance(
                            certificates[0].getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
            if (!belongTogether(certificates[0], privateKey)) {
                throw new IOException(key + " is not the key of the first certificate in " + chain);
            }
            KeyManagerFactory keys = keys(privateKey, certificates);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), new TrustManager[0], null);
            // Netty gives BoringSSL no other kinds of key, and no browser takes any.
            boolean suitsBoringSsl = Set.of("EC", "RSA").contains(privateKey.getAlgorithm());
            return new Loaded(keys, context, suitsBoringSsl, certificates[0]);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(chain + " and " + key + " are not a PEM certificate and its PKCS#8 key", e);
        }
    }

    /** RFC 7468 allows any text around a block, and one file often holds both a key and its chain. */
    private static List<byte[]> blocks(Path file, String label) throws IOException {
        return Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
    }

    /**
     * Netty's builder would first set up all of Bouncy Castle, read the system's authorities and stretch a password,
     * which is a tenth of a registry's start. This key store never leaves memory.
     */
    private static KeyManagerFactory keys(PrivateKey key, X509Certificate[] chain)
            throws GeneralSecurityException, IOException {
        char[] noPassword = {};
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, noPassword);
        store.setKeyEntry("server", key, noPassword, chain);
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, noPassword);
        return keys;
    }

    /** Two files are never replaced at the same instant, and nothing else would notice until each handshake failed. */
    private static boolean belongTogether(X509Certificate certificate, PrivateKey key) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        return signature.verify(signed);
    }
}
