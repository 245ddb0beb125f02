package com.stagecast.relay.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Self-signed keys, each named after its algorithm. */
final class TestKeys {
    private static final char[] PASSWORD = "secret".toCharArray();

    private final Path folder;

    TestKeys(Path folder, String... algorithms) throws Exception {
        this.folder = folder;
        for (String algorithm : algorithms) {
            String arguments =
                    "-J-XX:TieredStopAtLevel=1 -genkeypair -storepass secret -dname CN=test -keystore keys -alias %1$s -keyalg %1$s"
                            .formatted(algorithm);
            ProcessBuilder keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool");
            keytool.command().addAll(Arrays.asList(arguments.split(" ")));
            assertThat(keytool.directory(folder.toFile()).start().waitFor()).isZero();
        }
    }

    TlsFiles files(String key) throws Exception {
        return new TlsFiles(install(key), folder.resolve("key.pem"));
    }

    /** It trusts only the certificate of that key. */
    Socket secure(Socket socket, String key, String protocol) throws Exception {
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        trusted.setCertificateEntry(key, keys().getCertificate(key));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance(protocol);
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true);
    }

    /** Writes a key's two files, and returns that of its certificate. */
    Path install(String key) throws Exception {
        KeyStore keys = keys();
        Files.writeString(
                folder.resolve("key.pem"),
                pem("PRIVATE KEY", keys.getKey(key, PASSWORD).getEncoded()));
        return Files.writeString(
                folder.resolve("chain.pem"),
                pem("CERTIFICATE", keys.getCertificate(key).getEncoded()));
    }

    private KeyStore keys() throws Exception {
        return KeyStore.getInstance(folder.resolve("keys").toFile(), PASSWORD);
    }

    private static String pem(String label, byte[] der) {
        return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(der));
    }
}
