package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.registry.CellSurvey.Replies;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sweep, over cells whose lists and tokens the test sets. */
class SecondDevicesTest implements Cells {
    private static final List<String> CELLS = List.of("east", "north", "west");
    private static final long FINAL = 1;
    private static final long LOBBY = 2;

    private final World world = new World(1);
    private final SimProcess env = world.spawn(Address.ipv4(1, 7000));
    private final Minter backend = new Minter(SigningKey.generate(world.random()));
    private final Catalog catalog = new Catalog(List.of());
    private final SecondDevices devices = new SecondDevices(env, new JwksTokens(backend.jwks()), catalog, this);
    private final Map<String, NavigableMap<Seat, Long>> lists = new HashMap<>();
    private final Map<Seat, String> tokens = new HashMap<>();
    private final List<String> replaced = new ArrayList<>();
    private final List<String> silent = new ArrayList<>();

    @BeforeEach
    void open() {
        catalog.append(new Room(FINAL, "final", List.of(), 0, 1, false, Floor.FREE));
        catalog.append(new Room(LOBBY, "lobby", List.of(), 0, 1, false, Floor.FREE));
        for (String cell : CELLS) {
            catalog.append(new Cell(cell, 100, 0, "", ""));
            lists.put(cell, new TreeMap<>(Seat.ORDER));
        }
    }

    @Test
    void findsEverySeatThatTwoCellsHaveAmongManyPagesOfUnevenLists() {
        List<String> expected = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            Seat seat = new Seat(i < 4000 ? FINAL : LOBBY, "fan-" + i);
            String cell = i % 7 == 0
                    ? "north"
                    : i < 1500 ? "east" : CELLS.get(world.random().nextInt(3));
            lists.get(cell).put(seat, 10L);
            if (i % 23 == 0) {
                lists.get(CELLS.get((CELLS.indexOf(cell) + 1) % 3)).put(seat, 20L);
                tokens.put(seat, token(backend, seat.participant(), seat.room() == FINAL ? "final" : "lobby"));
                expected.add(cell + " " + seat.participant());
            }
        }

        run(16);

        assertThat(replaced).containsExactlyInAnyOrderElementsOf(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "forged", "another's", "for another room", "from before a removal"})
    void aCellThatMakesUpALaterSeatEndsNobody(String itsToken) {
        Seat ann = new Seat(FINAL, "ann");
        lists.get("east").put(ann, 10L);
        lists.get("west").put(ann, 20L);
        tokens.put(
                ann,
                switch (itsToken) {
                    case "none" -> "";
                    case "forged" -> token(new Minter(SigningKey.generate(world.random())), "ann", "final");
                    case "another's" -> token(backend, "bob", "final");
                    case "for another room" -> token(backend, "ann", "lobby");
                    default -> token(backend, "ann", "final");
                });
        if (itsToken.endsWith("removal")) {
            catalog.append(new RemovedParticipant(FINAL, "ann", env.wallMs()));
        }

        run(20);

        assertThat(replaced).isEmpty();
        assertThat(env.counters().get("second_devices_total:unproved").value()).isPositive();
    }

    @Test
    void aSilentCellHoldsUpNoOther() {
        Seat ann = new Seat(FINAL, "ann");
        lists.get("east").put(ann, 10L);
        lists.get("west").put(ann, 20L);
        tokens.put(ann, token(backend, "ann", "final"));
        silent.add("north");

        run(15);

        assertThat(replaced).containsExactly("east ann");
    }

    @Override
    public <R> void ask(Function<String, Question<R>> questionForCell, Consumer<Replies<R>> done) {
        throw new AssertionError("the sweep must not count against callers' questions");
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> void askFurther(Map<String, Question<R>> questionsByCell, Consumer<Replies<R>> done) {
        NavigableMap<String, R> replies = new TreeMap<>();
        questionsByCell.forEach((cell, question) -> replies.put(cell, (R) reply(cell, question)));
        silent.forEach(replies::remove);
        env.post(() -> done.accept(new Replies<>(replies, silent, false)));
    }

    private Object reply(String cell, Question<?> question) {
        return switch (question) {
            case Question.Seated(Seat after) ->
                lists.get(cell).tailMap(after, false).entrySet().stream()
                        .limit(Question.Seated.PAGE)
                        .map(each -> each.getKey().at(each.getValue()))
                        .toList();
            case Question.Token piece -> tokens.get(piece.seat().seat()).getBytes(UTF_8);
            case Question.Replace(Seat.At seat) -> {
                lists.get(cell).remove(seat.seat());
                yield replaced.add(cell + " " + seat.seat().participant());
            }
            default -> throw new AssertionError(question);
        };
    }

    private String token(Minter minter, String participant, String room) {
        return minter.mint(new Claims(participant, room, Claims.Access.LISTENER, env.wallMs(), env.wallMs() + 60_000));
    }

    private void run(int seconds) {
        for (long leftNs = seconds * SECOND; leftNs > 0; leftNs -= 10 * MS) {
            devices.onTick(env.nowNs());
            world.runFor(10 * MS);
        }
    }
}
