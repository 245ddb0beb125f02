package com.stagecast.relay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFilesTest {
    @TempDir
    Path folder;

    @Test
    void keepsEveryFormerReport() throws IOException {
        for (String text : List.of("first", "second", "third")) {
            Files.writeString(OutputFiles.keepingFormer(folder.resolve("report.json")), text);
        }

        assertThat(folder.resolve("report.json.~1~")).hasContent("first");
        assertThat(folder.resolve("report.json.~2~")).hasContent("second");
        assertThat(folder.resolve("report.json")).hasContent("third");
    }

    @Test
    void takesAnEmptyFileOrADevice() throws IOException {
        for (Path file : List.of(Files.createFile(folder.resolve("made-by-mktemp")), Path.of("/dev/null"))) {
            assertThatNoException().isThrownBy(() -> OutputFiles.requireFree(file, false));
        }
    }
}
