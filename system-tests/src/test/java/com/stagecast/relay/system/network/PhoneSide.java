package com.stagecast.relay.system.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/** An app that speaks into a room and listens to it. Each line names a number of frames, and is answered once they are heard. */
final class PhoneSide {
    private PhoneSide() {}

    static void trustClusterIn(String folder) throws Exception {
        SslContextBuilder trust = SslContextBuilder.forClient()
                .trustManager(Path.of(folder, "ca.pem").toFile());
        SSLContext.setDefault(
                ((JdkSslContext) trust.sslProvider(SslProvider.JDK).build()).context());
    }

    public static void main(String[] args) throws Exception {
        trustClusterIn(args[0]);
        String url = Files.readString(Path.of(args[0], "relay.url")).strip();
        Semaphore heard = new Semaphore(0);
        long begunNs = System.nanoTime();
        Speaker speaker = Speaker.connect(url, args[1], new SpeakerEvents() {});
        var _ = Executors.newSingleThreadScheduledExecutor()
                .scheduleAtFixedRate(() -> speaker.send(new byte[] {42}, 20_000), 0, 20, TimeUnit.MILLISECONDS);
        try (speaker;
                Listener listener = Listener.join(url, args[1], new ListenerEvents() {
                    @Override
                    public void onFrame(Frame frame) {
                        heard.release();
                    }
                })) {
            BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
            for (String frames = in.readLine(); frames != null; frames = in.readLine()) {
                heard.drainPermits();
                boolean hears = heard.tryAcquire(Integer.parseInt(frames), 20, TimeUnit.SECONDS);
                long afterMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - begunNs);
                System.out.println((hears ? "heard" : "deaf") + " after " + afterMs + " ms: " + listener.stats());
            }
        }
        System.exit(0);
    }
}
