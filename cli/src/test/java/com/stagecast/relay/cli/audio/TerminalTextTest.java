package com.stagecast.relay.cli.audio;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TerminalTextTest {
    @Test
    void nothingThatATerminalObeysGetsThrough() {
        String hostile = "\033[2J\r\n\t\177\u009b\u202e\u2028\\n";

        assertThat(TerminalText.of(hostile.getBytes(UTF_8)))
                .isEqualTo("\\u{1b}[2J\\u{d}\\n\\t\\u{7f}\\u{9b}\\u{202e}\\u{2028}\\\\n");
    }

    @Test
    void textStaysAsItIsAndOtherBytesAreShown() {
        String text = "Zoë 進球 👩\u200d🚀";

        assertThat(TerminalText.of(text.getBytes(UTF_8))).isEqualTo(text);
        assertThat(TerminalText.of(new byte[] {'a', (byte) 0x9b, 'b', (byte) 0xe2, (byte) 0x82}))
                .isEqualTo("a\\x9bb\\xe2\\x82");
    }
}
