package com.stagecast.relay.protocol.name;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
    @ParameterizedTest
    @ValueSource(strings = {"final", "été", "決勝 戦", "100%", "a%20b", "a/b?c#d+e", "<b>\"'", "🎙️"})
    void keepsAnyPrintableName(String name) {
        assertThat(Names.room(name)).isEqualTo(name);
        assertThat(Names.participant(name)).isEqualTo(name);
    }

    @Test
    void takesBothSpellingsOfAnAccentForOneName() {
        assertThat(Names.room("e\u0301te\u0301")).isEqualTo("été");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " a", "a ", "a\nb", "a\0", "a\u2028b", "\ud800", "a\ufffd", ".", ".."})
    void refusesNamesThatWouldNotSurviveTheJourney(String name) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Names.room(name))
                .withMessageStartingWith("a room's name");
    }

    @Test
    void countsLengthInBytes() {
        assertThat(Names.room("é".repeat(64))).hasSize(64);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Names.room("é".repeat(65)))
                .withMessageContaining("128 bytes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-a", "../a", "a b", "é", "a\n", "a1234567890123456789012345678901234567890"})
    void refusesLabelsThatAreUnfitForFilesAndCertificates(String name) {
        assertThatIllegalArgumentException().isThrownBy(() -> Names.node(name));
        assertThatIllegalArgumentException().isThrownBy(() -> Names.cell(name));
    }
}
