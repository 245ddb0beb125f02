package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.registry.audience.QuotaKeeper;
import com.stagecast.relay.control.registry.audience.Turnout;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.Result;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.RaftMember;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A running cluster of the first release wrote the fixture, and was then killed. Each group has a snapshot with more log
 * after it. The expected values are what that cluster's API answered. The fixture must never be written again.
 */
@Timeout(120)
@RealTime
class ReleasedRecordsTest {
    private static final Path FIXTURE = Path.of("src/test/resources/records-1");

    /** The same of the second release, with both groups recovered once. That is their snapshot, so there is no log alone. */
    private static final Path SECOND = Path.of("src/test/resources/records-2");

    /** A directory of the third release, with second devices, a forgotten listener and an ended room. */
    private static final Path THIRD = Path.of("src/test/resources/records-2-of-0.3.0");

    /**
     * Format 4, written by 0.5.0: capped rooms, a stage, a recording under way and a forgotten listener. It lacks only the files
     * that name its cluster, whose key the test does not have.
     */
    private static final Path FOURTH = Path.of("src/test/resources/records-4");

    /** Format 5, likewise: capped rooms with their quotas, and two recordings under way. */
    private static final Path FIFTH = Path.of("src/test/resources/records-5");

    private static final long SECOND_LATE = 1799342591409009L;
    private static final long FINAL = 2;
    private static final long FINALE = 3;
    private static final long WARM_UP = 4;
    private static final long LATE = 10;

    @TempDir
    Path folder;

    enum Source {
        SNAPSHOT_AND_LOG,
        LOG_ALONE,
        BACKUP
    }

    @ParameterizedTest
    @EnumSource
    void aRegistryOpensWhole(Source source) throws Exception {
        RegistryState state = open(
                FIXTURE,
                source,
                Role.REGISTRY,
                "core-1",
                "",
                (context, mesh) -> new RegistryState(context, mesh, new Deaf()));
        Catalog catalog = state.catalog();

        assertThat(catalog.version()).isEqualTo(17);
        assertThat(catalog.rooms())
                .extracting(Room::id, Room::name, Room::cells, Room::fastHandoff)
                .containsExactly(
                        tuple(FINAL, "final", List.of(), false),
                        tuple(FINALE, "finale é", List.of("cell-1"), true),
                        tuple(LATE, "late", List.of("cell-1", "cell-2"), false));
        assertThat(catalog.rooms())
                .extracting(Room::floor)
                .extracting(Floor::grant, Floor::speaker, Floor::pending)
                .containsExactly(tuple(12L, "bob", false), tuple(0L, "", false), tuple(15L, "", false));
        assertThat(catalog.hasEnded(WARM_UP)).isTrue();
        assertThat(catalog.removedParticipantCount()).isEqualTo(2);
        assertThat(catalog.removedParticipant(FINAL, "troll").atMs()).isEqualTo(1799292091129L);
        assertThat(catalog.removedParticipant(LATE, "spammer").atMs()).isEqualTo(1799292146986L);
        assertThat(catalog.cells())
                .extracting(Cell::name, Cell::weight)
                .containsExactly(tuple("cell-1", 100), tuple("cell-2", 40));
        assertThat(catalog.voters(Lane.B)).containsExactly("cell-1-2", "cell-2-2");
        assertThat(catalog.slots()).extracting(Slot::broker).containsExactly("core-1", "core-2");
        assertThat(catalog.nodes()).hasSize(7);
        assertThat(catalog.node("cell-2-1").address()).hasToString("127.0.0.1:11040");
        assertThat(state.fences().all()).isEmpty();
        assertThat(state.events().after("", 0, 100).events())
                .extracting(Event::id)
                .containsExactly(2L, 3L, 4L, 5L, 6L, 7L, 8L, 10L, 11L, 12L, 14L, 15L, 17L);
        assertThat(state.webhooks().all())
                .extracting("name", "url", "delivered")
                .containsExactly(
                        tuple("audit", "http://127.0.0.1:11900/audit", 17L),
                        tuple("scores", "http://127.0.0.1:11900/scores", 17L));
        for (int write = 1; write <= 17; write++) {
            assertThat(state.hasAnswered(UUID.nameUUIDFromBytes(("key-" + write).getBytes(UTF_8))))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDirectoryOpensWhole(Source source) throws Exception {
        Directory directory = open(FIXTURE, source, Role.DIRECTORY, "cell-1-1", "cell-1", (_, _) -> new Directory());

        assertThat(List.of(
                        new Seat(FINAL, "fan-1"),
                        new Seat(FINALE, "fan-2"),
                        new Seat(LATE, "fan-3"),
                        new Seat(FINAL, "left")))
                .extracting(directory::generation)
                .containsExactly(1799292092948714L, 1799292093012912L, 1799292148313049L, 1799292117899822L);
        assertThat(directory.size()).isEqualTo(4);
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT_AND_LOG", "BACKUP"})
    void aRegistryOfTheSecondReleaseOpensWhole(Source source) throws Exception {
        RegistryState state = open(
                SECOND,
                source,
                Role.REGISTRY,
                "registry-1",
                "",
                (context, mesh) -> new RegistryState(context, mesh, new Deaf()));
        Catalog catalog = state.catalog();

        assertThat(catalog.version()).isEqualTo(1799342591409012L);
        assertThat(catalog.rooms())
                .extracting(room -> tuple(room.id(), room.name(), room.floor()))
                .containsExactly(
                        tuple(FINAL, "final", new Floor(1799342591409003L, "", false)),
                        tuple(SECOND_LATE, "late", new Floor(1799342591409011L, "cy", false)));
        assertThat(catalog.removedParticipant(FINAL, "troll")).isNotNull();
        assertThat(state.events().after("", 0, 100).missed()).isTrue();
        assertThat(state.events().after("", 0, 100).events())
                .extracting(Event::id)
                .containsExactly(1799342591409003L, SECOND_LATE, 1799342591409010L, 1799342591409011L);
        assertThat(state.webhooks().all())
                .extracting("name", "url", "delivered")
                .containsExactly(tuple("audit", "http://127.0.0.1:16048/audit", 1799342591409012L));
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT_AND_LOG", "BACKUP"})
    void aDirectoryOfTheSecondReleaseOpensWhole(Source source) throws Exception {
        Directory directory =
                open(SECOND, source, Role.DIRECTORY, "cell-1-directory-1", "cell-1", (_, _) -> new Directory());

        assertThat(directory.generation(new Seat(SECOND_LATE, "fan"))).isEqualTo(1799342600468718L);
        assertThat(directory.size()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void aDirectoryOfTheThirdReleaseOpensWhole(Source source) throws Exception {
        Directory directory = open(THIRD, source, Role.DIRECTORY, "cell-1-1", "cell-1", (_, _) -> new Directory());

        assertThat(List.of("fan", "twice", "léft", "late"))
                .extracting(name -> directory.generation(new Seat(FINAL, name)))
                .containsExactly(1799419937215858L, 1799419828093289L, 1799419907686523L, 1799419934985206L);
        assertThat(directory.rooms()).containsExactly(FINAL);
    }

    @Test
    void aCappedRoomOfTheFourthFormatGetsItsQuotasFromTheFirstLeader() throws Exception {
        List<QuotaKeeper> keeper = new ArrayList<>();
        RegistryState state = open(FOURTH, Source.BACKUP, Role.REGISTRY, "core-1", "", (context, mesh) -> {
            RegistryState empty = new RegistryState(context, mesh, new Deaf());
            Env env = context.env();
            Rolls rolls = new Rolls(env, mesh, empty.speakers());
            keeper.add(new QuotaKeeper(env, mesh, rolls, new BrokerWatch(env, mesh), new Turnout(env, mesh, rolls)));
            return empty;
        });
        assertThat(state.catalog().rooms().capped()).isNotEmpty().noneMatch(room -> room.seatsIn("cell-1"));

        List<Command> proposed = new ArrayList<>();
        keeper.getFirst().tend(0, true, proposed::add);
        state.apply(Command.toLogEntry(proposed));

        assertThat(state.catalog().rooms().capped())
                .allMatch(room -> room.seatsIn("cell-1") && room.quotas().reserved() == 0)
                .anyMatch(room -> room.quotas().seats() == room.options().maxListeners());
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT_AND_LOG", "BACKUP"})
    void aRegistryInTheFourthFormatOpensWhole(Source source) throws Exception {
        RegistryState state = open(
                FOURTH,
                source,
                Role.REGISTRY,
                "core-1",
                "",
                (context, mesh) -> new RegistryState(context, mesh, new Deaf()));
        Catalog catalog = state.catalog();

        assertThat(catalog.version())
                .isEqualTo(
                        answer(FOURTH, "cluster", JsonNode.class).get("version").asLong());
        assertRooms(state, answer(FOURTH, "rooms", JsonNode.class).get("rooms"));
        assertThat(state.events().after("", 0, 100).events())
                .containsExactly(Json.MAPPER.treeToValue(
                        answer(FOURTH, "events", JsonNode.class).get("events"), Event[].class));
        assertThat(catalog.removedParticipant(catalog.room("final").id(), "troll"))
                .isNotNull();
        assertThat(catalog.slots()).extracting(Slot::broker).containsExactly("core-1", "core-2", "core-3");
        assertThat(catalog.nodes()).hasSize(7);
        assertThat(state.webhooks().all()).extracting("name").containsExactly("audit");
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT_AND_LOG", "BACKUP"})
    void aDirectoryInTheFourthFormatOpensWhole(Source source) throws Exception {
        Directory directory = open(FOURTH, source, Role.DIRECTORY, "cell-1-1", "cell-1", (_, _) -> new Directory());

        assertThat(List.of(new Seat(3, "fan"), new Seat(20, "fan"), new Seat(4, "stays"), new Seat(3, "léft")))
                .extracting(directory::generation)
                .containsExactly(1799580135491543L, 1799580133221621L, 1799580074636148L, 0L);
        assertThat(directory.size()).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource
    void aRegistryInTheFifthFormatOpensWhole(Source source) throws Exception {
        RegistryState state = open(
                FIFTH,
                source,
                Role.REGISTRY,
                "core-1",
                "",
                (context, mesh) -> new RegistryState(context, mesh, new Deaf()));
        Catalog catalog = state.catalog();

        assertThat(catalog.version())
                .isEqualTo(
                        answer(FIFTH, "cluster", JsonNode.class).get("version").asLong());
        assertRooms(state, answer(FIFTH, "rooms", JsonNode.class));
        assertThat(state.events().after("", 0, 100).events()).containsExactly(answer(FIFTH, "events", Event[].class));
        assertThat(catalog.removedParticipant(catalog.room("final").id(), "troll"))
                .isNotNull();
        assertThat(catalog.room("final").quotas().seats()).isEqualTo(50);
        assertThat(catalog.recordings()).hasSize(2);
        assertThat(catalog.nodes()).hasSize(8);
        assertThat(state.webhooks().all()).extracting("name").containsExactly("audit");
        assertThat(state.level()).isEqualTo(Levels.FIRST);
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT_AND_LOG", "BACKUP"})
    void aDirectoryInTheFifthFormatOpensWhole(Source source) throws Exception {
        Directory directory = open(FIFTH, source, Role.DIRECTORY, "cell-1-1", "cell-1", (_, _) -> new Directory());

        assertThat(List.of(new Seat(5, "fan"), new Seat(19, "stays")))
                .extracting(directory::generation)
                .containsExactly(1799593486566721L, 1799593559403424L);
        assertThat(directory.size()).isEqualTo(2);
    }

    private static void assertRooms(RegistryState state, JsonNode rooms) throws IOException {
        assertThat(state.catalog().rooms()).hasSameSizeAs(rooms);
        for (JsonNode answered : rooms) {
            JsonNode opened = Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(
                    state.infoOf(state.catalog().room(answered.get("name").asText()))));
            assertThat(opened.properties()).containsAll(answered.properties());
        }
    }

    static Stream<Arguments> restoredRecords() {
        return Stream.of("0.1.0", "0.2.0", "0.3.0")
                .map(release -> Path.of("src/test/resources/restored-" + release))
                .flatMap(fixture -> Stream.of(
                        Arguments.of(fixture, Source.SNAPSHOT_AND_LOG), Arguments.of(fixture, Source.BACKUP)));
    }

    /** Each release restored a backup, took more writes and was killed. The JSON files are what its API had answered last. */
    @ParameterizedTest
    @MethodSource("restoredRecords")
    void aRegistryWithARestoreInItsLogOpensWhole(Path fixture, Source source) throws Exception {
        RegistryState state = open(
                fixture,
                source,
                Role.REGISTRY,
                "core-1",
                "",
                (context, mesh) -> new RegistryState(context, mesh, new Deaf()));
        Catalog catalog = state.catalog();

        assertThat(catalog.version())
                .isEqualTo(answer(fixture, "cluster", JsonNode.class)
                        .get("version")
                        .asLong());
        assertThat(catalog.rooms().stream().map(state::infoOf)).containsExactly(rooms(fixture));
        assertThat(state.events().after("", 0, 100).events()).containsExactly(answer(fixture, "events", Event[].class));
        assertThat(catalog.removedParticipant(FINAL, "troll")).isNotNull();
        assertThat(catalog.removedParticipant(catalog.room("late").id(), "heckler"))
                .isNotNull();
        assertThat(catalog.cells()).extracting(Cell::weight).containsExactly(100, 40);
        assertThat(catalog.voters(Lane.B)).containsExactly("cell-1-2", "cell-2-2");
        assertThat(catalog.slots()).extracting(Slot::broker).containsExactly("core-1", "core-2");
        assertThat(state.webhooks().all()).extracting("name").containsExactly("audit");
        assertThat(state.fences().all()).isEmpty();
        assertThat(state.restoreBarrier().isUp()).isFalse();
    }

    @ParameterizedTest
    @MethodSource("restoredRecords")
    void aDirectoryBesideARestoredRegistryOpensWhole(Path fixture, Source source) throws Exception {
        Directory directory = open(fixture, source, Role.DIRECTORY, "cell-1-1", "cell-1", (_, _) -> new Directory());
        long late = rooms(fixture)[2].id();

        assertThat(directory.generation(new Seat(late, "fan")))
                .isEqualTo(
                        answer(fixture, "fan", JsonNode.class).get("generation").asLong());
    }

    /** Members upgrade from snapshots of different ages, and must not then be taken to differ. */
    @Test
    void aRegistryHasOneSummaryWhetherItBeginsFromItsSnapshotOrItsLog() throws Exception {
        List<byte[]> summaries = new ArrayList<>();
        for (Source source : List.of(Source.SNAPSHOT_AND_LOG, Source.LOG_ALONE)) {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            open(
                            FIXTURE,
                            source,
                            Role.REGISTRY,
                            "core-1",
                            "",
                            (context, mesh) -> new RegistryState(context, mesh, new Deaf()))
                    .summary()
                    .writeTo(out);
            summaries.add(out.toByteArray());
            Files.move(folder.resolve("member"), folder.resolve(source.name()));
        }

        assertThat(summaries.getFirst()).isNotEmpty().isEqualTo(summaries.getLast());
    }

    /** The releases that gave these answers had none of these fields, so their rooms must open with the defaults. */
    private static RoomInfo[] rooms(Path fixture) throws IOException {
        JsonNode rooms = answer(fixture, "rooms", JsonNode.class);
        rooms.forEach(room -> ((ObjectNode) room)
                .put("tier", "standard")
                .put("cue_at_ms", 0)
                .put("recording", 0)
                .put("empty_timeout_s", 0)
                .put("max_listeners", 0)
                .put(
                        "stage_revision",
                        Math.max(
                                room.get("id").asLong(), room.at("/floor/grant").asLong()))
                .put("recording_revision", room.get("id").asLong())
                .putArray("stage"));
        return Json.MAPPER.treeToValue(rooms, RoomInfo[].class);
    }

    private static <T> T answer(Path fixture, String name, Class<T> type) throws IOException {
        return Json.MAPPER.readValue(fixture.resolve(name + ".json").toFile(), type);
    }

    /** The state alone, with no role around it that would go on to change it. */
    private <S extends ReplicatedState> S open(
            Path fixture, Source source, Role role, String name, String cell, BiFunction<NodeContext, Mesh, S> empty)
            throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        List<Node> nodes = new Layout(FreePorts.forNodes(1), 0)
                .add(name, host, cell, Lane.A, false, List.of(role))
                .nodes();
        Node self = nodes.getFirst();
        Keyring keys = new Keyring(Provision.of(SigningKey.generate(new Random(1)), self));
        String group = role == Role.REGISTRY ? "registry" : "directory";
        try (MachineLoop loop = MachineLoop.bind(group, self.addressOf(role))) {
            NodeContext context = new NodeContext(loop, self, keys, nodes, (_, _) -> null);
            Mesh mesh = new Mesh(context, role);
            S state = empty.apply(context, mesh);
            if (source == Source.BACKUP) {
                Archive backup = Archive.read(Files.readAllBytes(fixture.resolve(group + ".backup")));
                state.restore(backup.state().newInput());
                return state;
            }
            loop.start(_ -> mesh);
            try (RaftMember member = new RaftMember(context, role, host, copy(fixture.resolve(group), source))) {
                ReplicatedLog log = member.open(state);
                while (!log.isLeader()) {
                    assertThat(member.failure()).isNotDone();
                    Thread.sleep(20);
                }
                return CompletableFuture.supplyAsync(() -> state, loop::post).get();
            }
        }
    }

    private Path copy(Path from, Source source) throws IOException {
        Path to = folder.resolve("member");
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                if (source != Source.LOG_ALONE || !file.getFileName().toString().startsWith("snapshot")) {
                    Files.copy(file, to.resolve(from.relativize(file)));
                }
            }
        }
        return to;
    }

    private static final class Deaf implements RegistryState.Observer {
        @Override
        public void onMark(long nonce) {}

        @Override
        public void onResult(long nonce, Result result) {}

        @Override
        public void onApplied() {}
    }
}
