package com.stagecast.relay.recorder.store;

import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket of an S3-compatible store. The client is given everything, so it asks no metadata service, and calls only the endpoint. */
public final class S3Store implements Store {
    /** The smallest that S3 takes. Its 10,000 parts make 48 GiB, which is 35 days at 128 kbit/s. */
    private static final int PART_BYTES = 5 << 20;

    private static final Duration CONNECT_WITHIN = Duration.ofSeconds(5);
    private static final Duration CALL_WITHIN = Duration.ofSeconds(60);

    private final Bucket bucket;
    private final S3Client client;

    /** {@code prefix} goes before every key, and is empty or ends with a slash. */
    public record Bucket(URI endpoint, String region, String name, String prefix) {}

    /** The file of credentials is read for each request, so it can be replaced while the recorder runs. */
    public S3Store(Bucket bucket, Path credentials) {
        this.bucket = bucket;
        client = S3Client.builder()
                .endpointOverride(bucket.endpoint())
                .region(Region.of(bucket.region()))
                .credentialsProvider(() -> readCredentials(credentials))
                .defaultsMode(
                        DefaultsMode.STANDARD) // the environment could choose AUTO, which asks the metadata service
                .overrideConfiguration(all ->
                        all.defaultProfileFile(ProfileFile.aggregator().build()).apiCallTimeout(CALL_WITHIN))
                .httpClientBuilder(UrlConnectionHttpClient.builder().connectionTimeout(CONNECT_WITHIN))
                .forcePathStyle(true)
                .dualstackEnabled(false) // the environment could ask for either, and neither goes with an endpoint
                .fipsEnabled(false)
                // The HTTP client loses the reason of a refusal that comes before the body is sent.
                .serviceConfiguration(s3 -> s3.expectContinueEnabled(false))
                // Many compatible stores know none of the newer checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .build();
    }

    @Override
    public void put(String key, Content content) throws IOException {
        var _ = call(() -> {
            try (Upload upload = new Upload(bucket.prefix() + key)) {
                content.writeTo(upload);
                upload.complete();
            }
            return key;
        });
    }

    @Override
    public byte @Nullable [] get(String key) throws IOException {
        try {
            return call(() -> client.getObjectAsBytes(
                            get -> get.bucket(bucket.name()).key(bucket.prefix() + key))
                    .asByteArrayUnsafe());
        } catch (IOException e) {
            if (e.getCause() instanceof NoSuchKeyException) {
                return null;
            }
            throw e;
        }
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return call(() -> client
                .listObjectsV2Paginator(list -> list.bucket(bucket.name()).prefix(bucket.prefix() + folder + "/"))
                .contents()
                .stream()
                .map(S3Object::key)
                .map(key -> key.substring(bucket.prefix().length()))
                .toList());
    }

    @Override
    public void delete(String key) throws IOException {
        var _ = call(
                () -> client.deleteObject(delete -> delete.bucket(bucket.name()).key(bucket.prefix() + key)));
    }

    @Override
    public String locate(String key) {
        return "s3://" + bucket.name() + "/" + bucket.prefix() + key;
    }

    private interface Call<T> {
        T make() throws IOException;
    }

    private <T> T call(Call<T> call) throws IOException {
        try {
            return call.make();
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(bucket.endpoint() + "/" + bucket.name() + ": " + e.getMessage(), e);
        }
    }

    private static AwsCredentials readCredentials(Path file) {
        Properties keys = new Properties();
        String text;
        try {
            text = Files.readString(file, StandardCharsets.ISO_8859_1);
            keys.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException e) {
            throw SdkException.create("cannot read the credentials in " + file, e);
        }
        if (text.lines().filter(line -> line.strip().startsWith("[")).count() > 1) {
            throw SdkException.builder()
                    .message(file + " must hold one profile only")
                    .build();
        }
        String id = keys.getProperty("aws_access_key_id", "").strip();
        String secret = keys.getProperty("aws_secret_access_key", "").strip();
        String session = keys.getProperty("aws_session_token", "").strip();
        if (id.isEmpty() || secret.isEmpty()) {
            throw SdkException.builder()
                    .message(file + " must set aws_access_key_id and aws_secret_access_key")
                    .build();
        }
        return session.isEmpty()
                ? AwsBasicCredentials.create(id, secret)
                : AwsSessionCredentials.create(id, secret, session);
    }

    /** Holds one part in memory, so a long file needs no disk. Closing it before it is complete discards the parts. */
    private final class Upload extends OutputStream {
        private final String key;
        private final String type;
        private final Writer part = new Writer();
        private final List<CompletedPart> sent = new ArrayList<>();
        private @Nullable String id;

        Upload(String key) {
            this.key = key;
            type = key.endsWith(".opus")
                    ? "audio/ogg"
                    : key.endsWith(".json") ? "application/json" : "application/octet-stream";
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            for (int done = 0; done < length; ) {
                if (part.length() == PART_BYTES) { // some stores want all parts but the last to be of one size
                    sendPart();
                }
                int count = Math.min(length - done, PART_BYTES - part.length());
                part.raw(bytes, offset + done, count);
                done += count;
            }
        }

        void complete() {
            if (id == null) {
                client.putObject(
                        put -> put.bucket(bucket.name())
                                .key(key)
                                .contentType(type)
                                .contentMD5(digest()),
                        body());
                return;
            }
            sendPart();
            client.completeMultipartUpload(
                    end -> end.bucket(bucket.name()).key(key).uploadId(id).multipartUpload(all -> all.parts(sent)));
            id = null;
        }

        @Override
        public void close() {
            if (id != null) {
                client.abortMultipartUpload(
                        abort -> abort.bucket(bucket.name()).key(key).uploadId(id));
            }
        }

        private void sendPart() {
            if (id == null) {
                id = client.createMultipartUpload(
                                start -> start.bucket(bucket.name()).key(key).contentType(type))
                        .uploadId();
            }
            int number = sent.size() + 1;
            String tag = client.uploadPart(
                            put -> put.bucket(bucket.name())
                                    .key(key)
                                    .uploadId(id)
                                    .partNumber(number)
                                    .contentMD5(digest()),
                            body())
                    .eTag();
            sent.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            part.clear();
        }

        /** A bucket with Object Lock takes no upload without one. */
        private String digest() {
            return Md5Utils.md5AsBase64(part.toBytes());
        }

        private RequestBody body() {
            return RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(part.array(), 0, part.length()), part.length(), type);
        }
    }
}
