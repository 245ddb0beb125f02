package com.stagecast.relay.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class StartCacheTest {
    @TempDir
    Path folder;

    @Test
    void forgetsOlderBuildsAndInstallationsThatAreGoneButNothingElse() throws IOException {
        Path older = build("1/10", Files.createFile(folder.resolve("own.jar")));
        Path kept = build("2/10", Files.createFile(folder.resolve("kept.jar")));
        Path gone = build("3/10", Files.createFile(folder.resolve("gone.jar")));
        Path foreign = Files.createDirectories(folder.resolve("4/notes"));
        Files.delete(folder.resolve("gone.jar"));

        Path current = build("1/11", folder.resolve("own.jar"));

        assertThat(List.of(older, gone)).noneMatch(Files::exists);
        assertThat(List.of(current, kept, foreign)).allMatch(Files::exists);
    }

    @Test
    void offersNoCacheAfterATrainingRunThatFailed() {
        StartCache cache = new StartCache(folder.resolve("1/10"));

        assertThatIOException()
                .isThrownBy(() -> cache.make(Jvm.LIGHT.under(List.of("false"))))
                .withMessageContaining("light.log");
        assertThat(cache.options(Jvm.LIGHT)).isEmpty();
    }

    private Path build(String name, Path jar) throws IOException {
        Path build = Files.createDirectories(folder.resolve(name));
        new StartCache(build).forgetOtherBuilds(jar);
        return build;
    }
}
