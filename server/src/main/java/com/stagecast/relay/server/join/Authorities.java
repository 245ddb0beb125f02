package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.api.ApiClient;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;

/** The certificate authorities by which a joined server knows the registry, and an HTTP client that trusts them. Safe on any thread. */
final class Authorities implements AutoCloseable {
    private static final Duration CONNECT_WITHIN = Duration.ofSeconds(3);

    private Set<Certificate> trusted;
    private HttpClient client;

    Authorities(String pem) {
        trusted = parse(pem);
        client = clientFor(trusted);
    }

    /** Checks no certificate. It must be sent no secret, and its answers need a proof of their own. */
    static HttpClient uncheckedClient() {
        return clientFor(InsecureTrustManagerFactory.INSTANCE);
    }

    synchronized HttpClient client() {
        return client;
    }

    synchronized void add(String pem) {
        Set<Certificate> all = new HashSet<>(trusted);
        all.addAll(parse(pem));
        trust(all);
    }

    /** Trusts the cluster's {@code ca.pem}. The others go only if it covers a member at work, so a bad file strands nobody. */
    synchronized void follow(String pem, SSLSession member) throws SSLPeerUnverifiedException {
        Set<Certificate> listed = parse(pem);
        if (Stream.of(member.getPeerCertificates())
                .anyMatch(shown -> listed.stream().anyMatch(authority -> hasSigned(authority, shown)))) {
            trust(listed);
        } else {
            add(pem);
        }
    }

    @Override
    public synchronized void close() {
        client.shutdownNow();
    }

    private void trust(Set<Certificate> next) {
        if (!next.equals(trusted)) {
            trusted = next;
            client.shutdown();
            client = clientFor(next);
        }
    }

    private static boolean hasSigned(Certificate authority, Certificate shown) {
        try {
            shown.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** Empty for a file that is damaged. */
    private static Set<Certificate> parse(String pem) {
        try {
            return Set.copyOf(CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8))));
        } catch (CertificateException e) {
            return Set.of();
        }
    }

    private static HttpClient clientFor(Set<Certificate> authorities) {
        try {
            return clientFor(ApiClient.trusting(authorities));
        } catch (GeneralSecurityException | IOException e) {
            throw new AssertionError("every Java platform has TLS", e);
        }
    }

    private static HttpClient clientFor(TrustManagerFactory trust) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return clientFor(context);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java platform has TLS", e);
        }
    }

    private static HttpClient clientFor(SSLContext tls) {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_WITHIN)
                .sslContext(tls)
                .build();
    }
}
