package com.stagecast.relay.control.registry.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whose word a restored registry takes for a removal. */
class LostRemovalsTest {
    private static final RemovedParticipant TROLL = new RemovedParticipant(1, "troll", 5);

    private final Catalog catalog = new Catalog(List.of());
    private final List<Command> proposed = new ArrayList<>();
    private final Keyring keys = new Keyring(Provision.of(
            SigningKey.generate(new Random(1)),
            new Node("core", List.of(Role.REGISTRY), "", Lane.A, false, "", "core", Address.ipv4(1, 7000), 0, 0)));
    private final LostRemovals removals =
            new LostRemovals(new World(1).spawn(Address.ipv4(1, 7000)), keys, catalog, proposed::add);

    @BeforeEach
    void restore() {
        catalog.append(new Room(1, "final", List.of(), 0, 1, false, Floor.FREE));
        addCell("east");
        removals.onRecovered();
    }

    @Test
    void oneCellCannotShutAnybodyOutOfAnother() {
        addCell("west");
        removals.onReport(Role.DIRECTORY, "east", TROLL);
        removals.onReport(Role.DIRECTORY, "east", TROLL);
        assertThat(proposed).isEmpty();

        removals.onReport(Role.DIRECTORY, "west", TROLL);
        assertThat(proposed).containsExactly(new Command.Reinstate(TROLL));
    }

    @Test
    void oneCellProvesARemovalByItsSealAndNoOther() {
        addCell("west");
        long seal = TROLL.sealUnder(keys.current().used().coreKey());
        removals.onReport(Role.DIRECTORY, "east", new RemovedParticipant(1, "fan", 5, seal));
        removals.onReport(Role.DIRECTORY, "east", new RemovedParticipant(1, "troll", 6, seal));
        removals.onReport(Role.DIRECTORY, "east", TROLL.with(seal));

        assertThat(proposed).containsExactly(new Command.Reinstate(TROLL.with(seal)));
    }

    @Test
    void aBrokerIsBelievedAlone() {
        addCell("west");
        removals.onReport(Role.BROKER, "", TROLL);

        assertThat(proposed).containsExactly(new Command.Reinstate(TROLL));
    }

    @Test
    void soIsTheOnlyCell() {
        removals.onReport(Role.DIRECTORY, "east", TROLL);

        assertThat(proposed).containsExactly(new Command.Reinstate(TROLL));
    }

    private void addCell(String name) {
        catalog.append(new Cell(name, Cell.DEFAULT_WEIGHT, 0, "", ""));
    }
}
