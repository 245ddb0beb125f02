package com.stagecast.relay.api.webhook;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Read;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** One attempt to hand a page of events to a receiver. */
record WebhookPost(String url, List<String> secrets, Read.EventPage page, long wallMs) {
    /** After this long the next address of the receiver's name is tried. */
    private static final ConnectionConfig EACH_ADDRESS =
            ConnectionConfig.custom().setConnectTimeout(Timeout.ofSeconds(4)).build();

    /** An answer is taken to have no body, so that one which is badly framed or never ends cannot hide its status. */
    private static final ManagedHttpClientConnectionFactory HEADS_ONLY = ManagedHttpClientConnectionFactory.builder()
            .incomingContentLengthStrategy(_ -> 0)
            .build();

    /** The wait is zero unless the receiver asked for one. */
    record Answer(int status, Duration retryAfter) {}

    /** On a virtual thread, an interrupt ends it. */
    Answer send() throws IOException {
        byte[] body = Json.write(page);
        String id = "events_" + page.events().getFirst().id() + "_" + page.next();
        long seconds = wallMs / 1000;
        HttpPost post = new HttpPost(URI.create(url).toASCIIString());
        post.setEntity(new ByteArrayEntity(body, null));
        post.setHeader("Connection", "close");
        post.setHeader("Content-Type", Json.MEDIA_TYPE);
        post.setHeader("webhook-id", id);
        post.setHeader("webhook-timestamp", Long.toString(seconds));
        post.setHeader(
                "webhook-signature",
                secrets.stream()
                        .map(secret -> WebhookSignature.of(secret, id, seconds, body))
                        .collect(Collectors.joining(" ")));
        try (CloseableHttpClient client = client()) {
            return client.execute(
                    post, answer -> new Answer(answer.getCode(), waitOf(answer.getFirstHeader("Retry-After"))));
        }
    }

    private static CloseableHttpClient client() {
        return HttpClients.custom()
                .useSystemProperties()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .useSystemProperties()
                        .setConnectionFactory(HEADS_ONLY)
                        .setDefaultConnectionConfig(EACH_ADDRESS)
                        .build())
                .disableRedirectHandling()
                .disableAutomaticRetries()
                .disableContentCompression()
                .disableCookieManagement()
                .build();
    }

    /** The header has seconds or a date. */
    private Duration waitOf(@Nullable Header retryAfter) {
        String value = retryAfter == null ? "0" : retryAfter.getValue();
        if (value.matches("\\d+")) {
            return Duration.ofSeconds((long) Double.parseDouble(value));
        }
        Instant date = DateUtils.parseStandardDate(value);
        return date == null ? Duration.ZERO : Duration.between(Instant.ofEpochMilli(wallMs), date);
    }
}
