package com.stagecast.relay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Finds in the tests' sources what {@code RealTimeGuard} cannot see as they run, since it need not wait. */
class TestMarksTest {
    private static final Pattern REAL_TIME = Pattern.compile("System(\\.|::)(nanoTime|currentTimeMillis)|Instant\\.now"
            + "|new (ProcessBuilder|(Server|Datagram)?Socket)\\(|assertTimeout");

    @Test
    void aTestThatReadsARealClockOrOpensASocketOrAProcessIsMarkedAsRealTime() throws IOException {
        List<File> tests = new ArrayList<>();
        for (File module : new File("..").listFiles(folder -> new File(folder, "src/test").exists())) {
            try (Stream<Path> files = Files.walk(module.toPath().resolve("src/test"))) {
                files.map(Path::toFile)
                        .filter(file -> file.getName().endsWith("Test.java"))
                        .forEach(tests::add);
            }
        }
        tests.removeIf(test -> !REAL_TIME.matcher(contentOf(test)).find());

        assertThat(tests)
                .isNotEmpty()
                .filteredOn(test -> !contentOf(test).contains("@RealTime"))
                .as("tests that lack @RealTime")
                .isEmpty();
    }
}
