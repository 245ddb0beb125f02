package com.stagecast.relay.system.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
    @Test
    void everyRelativeLinkLeadsToAFileAndAHeadingThatExist() throws IOException {
        assertThat(Page.manual().stream().flatMap(page -> brokenLinks(page).map(link -> page + ": " + link)))
                .isEmpty();
    }

    @Test
    void aMissingFileAndAMissingHeadingCountAsBroken() {
        Page page = new Page(Page.ROOT.resolve("docs/new.md"), """
                ## A node's `keys`
                [good](#a-nodes-keys), [good](../README.md), [bad](gone.md), [bad](../README.md#gone), [bad](#gone)
                """);

        assertThat(brokenLinks(page)).containsExactly("gone.md", "../README.md#gone", "#gone");
    }

    private static Stream<String> brokenLinks(Page page) {
        return page.relativeLinks().stream().filter(link -> !resolves(page, link));
    }

    private static boolean resolves(Page from, String link) {
        String[] parts = link.split("#", 2);
        if (parts[0].isEmpty()) {
            return from.anchors().contains(parts[1]);
        }
        Path file = from.path().resolveSibling(parts[0]);
        return Files.exists(file)
                && (parts.length == 1 || Page.at(file).anchors().contains(parts[1]));
    }
}
