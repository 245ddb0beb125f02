package com.stagecast.relay.api.webhook;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Read;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;

/** One attempt to hand a page of events to a receiver. */
record WebhookPost(String url, List<String> secrets, Read.EventPage page, long wallMs) {
    /**
     * Returns the answer's status, and reads no further. On a virtual thread, an interrupt ends it.
     *
     * <p>The JDK's newer client hides the status of an answer whose framing it objects to, such as a 204 with a length.
     */
    int send() throws IOException {
        byte[] body = Json.write(page);
        String id = "events_" + page.events().getFirst().id() + "_" + page.next();
        long seconds = wallMs / 1000;
        HttpURLConnection http = (HttpURLConnection)
                URI.create(URI.create(url).toASCIIString()).toURL().openConnection();
        try {
            http.setInstanceFollowRedirects(false);
            http.setDoOutput(true);
            http.setFixedLengthStreamingMode(body.length);
            // The answer's body is left unread, since a receiver could send one without end.
            http.setRequestProperty("Connection", "close");
            http.setRequestProperty("Content-Type", Json.MEDIA_TYPE);
            http.setRequestProperty("webhook-id", id);
            http.setRequestProperty("webhook-timestamp", Long.toString(seconds));
            http.setRequestProperty(
                    "webhook-signature",
                    secrets.stream()
                            .map(secret -> WebhookSignature.of(secret, id, seconds, body))
                            .collect(Collectors.joining(" ")));
            try (OutputStream out = http.getOutputStream()) {
                out.write(body);
            }
            return http.getResponseCode();
        } finally {
            http.disconnect();
        }
    }
}
