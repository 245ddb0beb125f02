package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepartureTest {
    private static final long STARTED_MS = 100_000;
    private static final long DEADLINE_MS = 160_000;
    private static final long AFTER_MS = DEADLINE_MS + 1000;

    private final Catalog catalog = new Catalog(List.of(node(0, Role.BROKER)));
    private final Counter onAir = new Counters().get("on_air");
    private final Departure departure = new Departure("self", () -> STARTED_MS, onAir);

    @Test
    void isDueWithinASecondOfTheDeadlineAndNotBefore() {
        see(0);
        see(DEADLINE_MS);

        assertThat(departure.isDue(catalog, DEADLINE_MS)).isFalse();
        assertThat(departure.isDue(catalog, AFTER_MS)).isTrue();
    }

    @Test
    void isCalledOffByAnUndrain() {
        see(0);
        see(DEADLINE_MS);
        see(0);

        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();
    }

    @Test
    void staysCalledOffThoughARestoreBringsTheDrainBack() {
        see(0);
        see(DEADLINE_MS);
        see(0);
        see(DEADLINE_MS + 1);
        see(0);

        see(DEADLINE_MS);
        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();

        see(DEADLINE_MS + 2);
        assertThat(departure.isDue(catalog, AFTER_MS)).isTrue();
    }

    @Test
    void sparesAProcessThatWasStartedIntoADrainUntilTheNextOne() {
        assertThat(departure.isDue(catalog, STARTED_MS)).isFalse();
        see(DEADLINE_MS);
        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();

        see(DEADLINE_MS + 1);
        assertThat(departure.isDue(catalog, AFTER_MS)).isTrue();
    }

    @Test
    void ignoresAnOldDrainThatAStaleCatalogHadHidden() {
        see(0);
        see(STARTED_MS - 1);

        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();
    }

    @Test
    void waitsUntilABrokersSlotHasMoved() {
        see(0);
        catalog.append(new Slot(1, Lane.A, "self", 2, ""));
        see(DEADLINE_MS);
        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();

        catalog.append(new Slot(1, Lane.A, "spare", 4, "self"));
        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();

        catalog.append(new Slot(1, Lane.A, "spare", 5, ""));
        assertThat(departure.isDue(catalog, AFTER_MS)).isTrue();
    }

    @Test
    void waitsUntilNoSpeakerIsOnAirThroughIt() {
        see(0);
        see(DEADLINE_MS);
        onAir.set(1);
        assertThat(departure.isDue(catalog, AFTER_MS)).isFalse();

        onAir.set(0);
        assertThat(departure.isDue(catalog, AFTER_MS)).isTrue();
    }

    @Test
    void isNotForANodeWithARoleThatNoDrainMoves() {
        assertThat(Departure.isPossibleFor(node(0, Role.VOICE))).isTrue();
        assertThat(List.of(Role.BRIDGE, Role.DIRECTORY, Role.REGISTRY))
                .noneMatch(other -> Departure.isPossibleFor(node(0, Role.VOICE, other)));
    }

    private void see(long drainByMs) {
        catalog.append(node(drainByMs, Role.BROKER));
        assertThat(departure.isDue(catalog, STARTED_MS)).isFalse();
    }

    private static Node node(long drainByMs, Role... roles) {
        return new Node("self", List.of(roles), "", Lane.A, false, "home", "m", Address.ipv4(1, 1), 0, drainByMs);
    }
}
