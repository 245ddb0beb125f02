package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.recorder.store.S3Store;
import com.stagecast.relay.recorder.store.Store;
import com.stagecast.relay.server.local.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** SeaweedFS on loopback, as an S3-compatible store that checks signatures. It makes a bucket when one is first written to. */
final class Seaweed implements AutoCloseable {
    private final Path folder;
    private final int port = FreePorts.forNodes(1);
    private Process server;

    Seaweed(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        Files.writeString(folder.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}]}
                """);
        Files.writeString(credentials(), "aws_access_key_id = key\naws_secret_access_key = secret\n");
    }

    Path credentials() {
        return folder.resolve("credentials");
    }

    URI endpoint() {
        return URI.create("http://127.0.0.1:" + port);
    }

    Store store(Path credentials) {
        return new S3Store(new S3Store.Bucket(endpoint(), "us-east-1", "shows", "a/b/"), credentials);
    }

    /** Returns once it takes objects. */
    void start() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                System.getenv("WEED"),
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-dir=" + folder,
                "-s3.config=s3.json",
                "-master.peers=none",
                "-s3.port.iceberg=0",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock"));
        int next = port;
        for (String service : List.of("s3", "master", "volume", "filer")) {
            command.add("-" + service + ".port=" + next++);
            command.add("-" + service + ".port.grpc=" + next++);
        }
        server = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        Store store = store(credentials());
        while (true) {
            try {
                store.put("probe", out -> out.write(1));
                return;
            } catch (IOException notYet) {
                assertThat(server.isAlive())
                        .as(Files.readString(folder.resolve("log")))
                        .isTrue();
                Thread.sleep(200);
            }
        }
    }

    void kill() {
        server.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
    }
}
