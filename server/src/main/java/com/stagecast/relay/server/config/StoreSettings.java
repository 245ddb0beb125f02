package com.stagecast.relay.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.recorder.store.FolderStore;
import com.stagecast.relay.recorder.store.S3Store;
import com.stagecast.relay.recorder.store.Store;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** The {@code [recordings]} table: where recorders put their files. A relative path starts at the cluster's folder. */
public sealed interface StoreSettings {
    /** For a cluster on one machine. */
    StoreSettings LOCAL = new InFolder("recordings");

    /** With it, a recorder's report of a file's two names fits a datagram. */
    int MAX_LOCATION_BYTES = 200;

    Store open(Path cluster);

    ObjectNode write();

    record InFolder(String folder) implements StoreSettings {
        @Override
        public Store open(Path cluster) {
            Store store = new FolderStore(cluster.resolve(folder));
            if (store.locate("").getBytes(UTF_8).length > MAX_LOCATION_BYTES) {
                throw new IllegalArgumentException(store.locate("") + " is longer than " + MAX_LOCATION_BYTES
                        + " bytes. Set a shorter recordings.folder");
            }
            return store;
        }

        @Override
        public ObjectNode write() {
            return JsonNodeFactory.instance.objectNode().put("folder", folder);
        }
    }

    record InBucket(S3Store.Bucket bucket, String credentialsFile) implements StoreSettings {
        @Override
        public Store open(Path cluster) {
            return new S3Store(bucket, cluster.resolve(credentialsFile));
        }

        @Override
        public ObjectNode write() {
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("endpoint", bucket.endpoint().toString())
                    .put("region", bucket.region())
                    .put("bucket", bucket.name())
                    .put("prefix", bucket.prefix())
                    .put("credentials_file", credentialsFile);
        }
    }

    static StoreSettings read(Table in) {
        in.allow(List.of("folder", "endpoint", "region", "bucket", "prefix", "credentials_file"));
        if (in.has("folder")) {
            if (in.keys().size() > 1) {
                throw in.bad("folder", "stands alone: name either a folder or a bucket");
            }
            return new InFolder(matching(in, "folder", "\\P{Cc}{1,200}", "a path of up to 200 characters"));
        }
        String host = "([A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?|\\[[0-9A-Fa-f:]+])";
        String endpoint = matching(
                in,
                "endpoint",
                "https?://" + host + "(:[0-9]{1,5})?/?",
                "a URL with no path, such as https://s3.eu-west-1.amazonaws.com");
        String prefix = in.has("prefix")
                ? matching(
                        in,
                        "prefix",
                        "(?=.{0,100}$)([\\w-][\\w.-]*+(/|$))*",
                        "up to 100 letters, digits, '.', '_', '-' or '/', such as shows/2027")
                : "";
        return new InBucket(
                new S3Store.Bucket(
                        URI.create(endpoint),
                        matching(in, "region", "[A-Za-z0-9-]{1,40}", "a region's name, such as us-east-1"),
                        matching(
                                in,
                                "bucket",
                                "[a-z0-9][a-z0-9.-]{2,62}",
                                "a bucket's name: 3 to 63 lower-case letters, digits, '.' or '-'"),
                        prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/"),
                matching(in, "credentials_file", "\\P{Cc}+", "a path"));
    }

    private static String matching(Table in, String key, String pattern, String what) {
        if (!in.text(key).matches(pattern)) {
            throw in.bad(key, "must be " + what + ", not " + in.get(key));
        }
        return in.text(key);
    }
}
