package com.stagecast.relay.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.recorder.store.S3Store;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreSettingsTest {
    private static final String NODES = ClusterFile.of(Layout.withRecorders(Layout.compact(1, 3, 10, 7400), 2))
            .toToml();
    private static final String BUCKET = """
            [recordings]
            endpoint = "https://s3.example:9000"
            region = "eu-west-1"
            bucket = "shows"
            prefix = "a/b"
            credentials_file = "keys"
            """;

    @Test
    void aBucketIsReadAndWrittenBack() {
        ClusterFile file = ClusterFile.parse(NODES + BUCKET);

        assertThat(file.recordings())
                .contains(new StoreSettings.InBucket(
                        new S3Store.Bucket(URI.create("https://s3.example:9000"), "eu-west-1", "shows", "a/b/"),
                        "keys"));
        assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            https://s3.example:9000 | s3.example           | recordings.endpoint must be a URL
            :9000                   | :9000/shows          | recordings.endpoint must be a URL with no path
            "shows"                 | "Shows/1"            | recordings.bucket must be
            a/b                     | a/../b               | recordings.prefix must be
            region =                | # region =           | recordings.region is missing
            prefix                  | folder               | either a folder or a bucket
            prefix                  | secret_key           | unknown key recordings.secret_key
            ['recorder']            | ['recorder','voice'] | a node of its own
            """)
    void aMistakeIsNamed(String right, String wrong, String message) {
        assertThatThrownBy(() -> ClusterFile.parse((NODES + BUCKET).replace(right, wrong)))
                .hasMessageContaining(message);
    }

    @Test
    void recordersOnRealHostsMustBeGivenAStore() {
        assertThatThrownBy(() -> ClusterFile.parse(NODES.replace(ClusterFile.DEVELOPMENT_MARK, "")))
                .hasMessageContaining("Add a [recordings] table");
    }
}
