package com.stagecast.relay.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the manual's list of known issues, and its fault model, to the tests that are expected to fail. */
class KnownIssuesTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern MARKED = Pattern.compile("(?ms)^    @KnownIssue.*?void (\\w+)");
    private static final Pattern NAMED = Pattern.compile("`(\\w+Test\\.\\w+)…`");

    @Test
    void theManualNamesExactlyTheTestsThatAreExpectedToFail() throws IOException {
        String pages = Files.readString(ROOT.resolve("README.md"))
                + Files.readString(ROOT.resolve("docs/known-issues.md"))
                + Files.readString(ROOT.resolve("docs/promises.md"));
        List<String> named =
                NAMED.matcher(pages).results().map(found -> found.group(1)).toList();
        List<String> marked = markedTests();

        assertThat(marked)
                .isNotEmpty()
                .filteredOn(test -> named.stream().noneMatch(test::startsWith))
                .as("tests that no page names")
                .isEmpty();
        assertThat(named)
                .filteredOn(start -> marked.stream().noneMatch(test -> test.startsWith(start)))
                .as("rows whose test is not marked")
                .isEmpty();
    }

    private static List<String> markedTests() throws IOException {
        List<String> marked = new ArrayList<>();
        try (Stream<Path> modules = Files.list(ROOT)) {
            for (Path tests : modules.map(module -> module.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(tests)) {
                    for (Path file : files.filter(Files::isRegularFile).toList()) {
                        String prefix = file.getFileName().toString().replace(".java", ".");
                        MARKED.matcher(Files.readString(file))
                                .results()
                                .forEach(found -> marked.add(prefix + found.group(1)));
                    }
                }
            }
        }
        return marked;
    }
}
