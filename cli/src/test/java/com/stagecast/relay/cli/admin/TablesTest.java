package com.stagecast.relay.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import java.util.List;
import org.junit.jupiter.api.Test;

class TablesTest {
    @Test
    void putsPlainFieldsFirstAndListsOfRecordsInColumns() {
        assertThat(shown(new Read.Counts(1200, List.of(new Read.CellCount("east-1", 1200)), List.of("north", "west"))))
                .isEqualTo("""
                        listeners     1200
                        silent_cells  north,west
                        complete      false

                        CELL    LISTENERS
                        east-1  1200
                        """);
    }

    @Test
    void showsTimesAsDatesAndLetsNoNameSteerTheTerminal() {
        assertThat(shown(List.of(new Event(1, Event.Type.ROOM_ENDED, 86_400_500, "\033[2Jfinal", 1, "", 0))))
                .contains("1970-01-02T00:00:00Z", "?[2Jfinal");
    }

    @Test
    void keepsColumnsStraightBesideWideCharacters() {
        assertThat(shown(List.of(new Read.CellCount("決勝戦", 1), new Read.CellCount("@|x y|@", 2))))
                .isEqualTo("""
                        CELL     LISTENERS
                        決勝戦   1
                        @|x y|@  2
                        """);
    }

    private static String shown(Object answer) {
        return Tables.of(Json.MAPPER.valueToTree(answer));
    }

    @Test
    void showsNoLaneOrVitalsForANodeThatHasNone() throws Exception {
        var cluster = Json.MAPPER.readTree("""
        {"nodes": [{"roles": ["broker"], "lane": "b", "vitals": {"fed": false}},
                   {"roles": ["voice"], "lane": "a", "vitals": {"fed": true}}]}""");

        ClusterCommand.blankWhatDoesNotApply(cluster);

        assertThat(Tables.of(cluster)).containsPattern("broker +b +-").containsPattern("voice +- +true");
    }
}
