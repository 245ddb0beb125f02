package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.RoomInfo.Handoff;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.LoweredHands;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.reactions.ReactionMessage;
import com.stagecast.relay.core.source.Application;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.World;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RegistryStateTest {
    private static final List<Node> NODES = List.of(
            node("registry", Role.REGISTRY, "", Lane.A, "eu"),
            node("a-eu", Role.BROKER, "", Lane.A, "eu"),
            node("a-us", Role.BROKER, "", Lane.A, "us"),
            node("b-eu", Role.BROKER, "", Lane.B, "eu"),
            node("b-us", Role.BROKER, "", Lane.B, "us"),
            node("east-a", Role.BRIDGE, "east", Lane.A, "us"),
            node("west-a", Role.BRIDGE, "west", Lane.A, "us"));

    private final List<Result> results = new ArrayList<>();
    private RegistryState state = empty();
    private long calls;

    @BeforeEach
    void seed() {
        apply(new Command.Seed(FirstCatalog.of(NODES)));
    }

    @Test
    void aMainRoomKeepsItsTierThroughChangesAndASnapshot() throws IOException {
        write(new Write.CreateRoom("final", Tier.MAIN));
        write(new Write.AssignCells("final", List.of("east")));
        write(new Write.GrantFloor("final", "ann"));
        apply(new Command.Announce(call(new Write.GrantFloor("final", "bob"))));
        Room room = state.catalog().room("final");

        assertThat(room.tier()).isEqualTo(Tier.MAIN);
        assertThat(restored(bytesOf(state.snapshot())).catalog().room("final")).isEqualTo(room);
    }

    @Test
    void takesNoPromiseForANoticeThatWasGivenAgain() {
        Fence notice = giveNotice();

        apply(state.renewalOf(notice));
        apply(new Command.Schedule(notice.version(), 0), new Command.Schedule(notice.version(), 1));

        Room room = state.catalog().room("final");
        assertThat(room.notice()).isEqualTo(new Notice(state.catalog().version(), 0));
        assertThat(state.fences().holdUp(room, room.floor().grant())).isTrue();
    }

    @Test
    void givesNoNoticeAgainThatWasScheduledOrWhoseHolderWasRemovedMeanwhile() {
        Fence notice = giveNotice();
        Command renewal = state.renewalOf(notice);
        List<Command> overtakers =
                List.of(new Command.Schedule(notice.version(), 1), call(new Write.RemoveParticipant("final", "ann")));

        for (Command first : overtakers) {
            state = empty();
            seed();
            giveNotice();
            apply(first, renewal);

            assertThat(state.catalog().room("final").notice().fence()).isEqualTo(notice.version());
        }
    }

    @Test
    void canGiveANoticeAgainAndWaitOutAnEarlierOneAfterASnapshot() throws IOException {
        Fence first = giveNotice();
        apply(new Command.Schedule(first.version(), 7));
        apply(Command.forLog(call(new Write.GrantFloor("final", "cat"))));
        Fence second = state.fences().at(state.catalog().version());

        state = restored(bytesOf(state.snapshot()));

        assertThat(state.fences().waitNs(first)).isEqualTo(7);
        assertThat(state.renewalOf(second)).isNull();
        apply(new Command.Pass(first.version()));
        assertThat(state.renewalOf(second).leaver().speaker()).isEqualTo("bob");
    }

    @Test
    void keepsEachSpeakersCheckpointAcrossASnapshotUntilTheRoomEnds() throws IOException {
        long room = giveNotice().roomId();
        Checkpoint newest = new Checkpoint(5, -1, 3, new Application(7, 2));
        apply(
                new Command.FileCheckpoint(
                        new SpeakerCheckpoint(room, "cy", new Checkpoint(5, -1, 3, Application.NONE))),
                new Command.FileCheckpoint(
                        new SpeakerCheckpoint(room, "cy", new Checkpoint(4, 7, 2, new Application(7, 2)))));

        state = restored(bytesOf(state.snapshot()));

        assertThat(state.checkpoints().of(room, "cy")).isEqualTo(newest);
        assertThat(state.checkpoints().of(room, "ann")).isEqualTo(Checkpoint.NONE);
        write(new Write.EndRoom("final"));
        apply(new Command.FileCheckpoint(new SpeakerCheckpoint(room, "cy", newest)));
        assertThat(state.checkpoints().of(room, "cy")).isEqualTo(Checkpoint.NONE);
    }

    @Test
    void forgetsTheOldestCheckpointsBeyondItsLimitButNoHolders() {
        giveNotice();
        Room room = state.catalog().room("final");
        Checkpoint some = new Checkpoint(5, 1, 5, Application.NONE);
        state.checkpoints().file(new SpeakerCheckpoint(room.id(), room.floor().speaker(), some));
        for (int guest = 0; guest < Checkpoints.MAX; guest++) {
            state.checkpoints().file(new SpeakerCheckpoint(room.id(), "guest " + guest, some));
        }

        assertThat(state.checkpoints().of(room.id(), room.floor().speaker())).isEqualTo(some);
        assertThat(state.checkpoints().of(room.id(), "guest 0")).isEqualTo(Checkpoint.NONE);
        assertThat(state.checkpoints().of(room.id(), "guest 1")).isEqualTo(some);
    }

    @Test
    void takesTheBookmarksOfRecords2AsTheCheckpointOfTheirGrantsHolder() throws IOException {
        giveNotice();
        Room room = state.catalog().room("final");
        long grant = room.floor().grant();
        apply(
                new Command.File(
                        Lane.A, new OldBookmarks.Row(room.id(), grant, new Checkpoint(5, -1, 3, Application.NONE))),
                new Command.File(
                        Lane.B, new OldBookmarks.Row(room.id(), grant, new Checkpoint(4, 7, 2, new Application(7, 2)))),
                new Command.File(
                        Lane.B,
                        new OldBookmarks.Row(room.id(), grant - 1, new Checkpoint(9, 1, 8, new Application(1, 8)))));

        state = restored(bytesOf(state.snapshot()));

        assertThat(state.checkpoints().of(room.id(), room.floor().speaker()))
                .isEqualTo(new Checkpoint(5, -1, 3, new Application(7, 2)));
        assertThat(state.checkpoints().of(room.id(), "somebody else")).isEqualTo(Checkpoint.NONE);
    }

    @Test
    void keepsABridgesSecondsAcrossASnapshotAndADrain() throws IOException {
        write(new Write.RemoveNode("west-a"));
        apply(new Command.Retire(Lane.A, state.formerVoters().getFirst().until()));

        apply(new Command.Appoint("east", Lane.A, List.of("one", "two")));
        write(new Write.Drain(Write.Target.CELL, "east", 1000));
        state = restored(bytesOf(state.snapshot()));

        assertThat(Electorate.of(state.catalog(), Lane.A)).containsExactly("east-a", "one/voice", "two/voice");
        assertThat(state.formerVoters()).extracting(FormerVoters::voters).containsExactly(List.of("east-a"));
    }

    @Test
    void appliesARetryOnceAcrossASnapshot() throws IOException {
        write(new Write.CreateRoom("final"));
        Command.Call toAnn = call(new Write.GrantFloor("final", "ann"));
        Command.Call refused = call(new Write.EndRoom("semi"));
        apply(toAnn, refused);
        List<Result> first = List.copyOf(results.subList(1, 3));
        write(new Write.GrantFloor("final", "bob"));
        write(new Write.CreateRoom("semi"));
        state = restored(bytesOf(state.snapshot()));
        long version = state.catalog().version();

        apply(toAnn, refused);

        assertThat(results).endsWith(first.getFirst(), first.getLast());
        assertThat(state.catalog().version()).isEqualTo(version);
    }

    @Test
    void forgetsTheOldestAnswersSoonerWhenTheyAreLong() throws IOException {
        String name = "r".repeat(128);
        write(new Write.CreateRoom(name, Collections.nCopies(150, "east"), RoomInfo.Handoff.BARRIER, ""));
        Command.Call first = call(new Write.RevokeFloor(name));
        apply(first);
        int fitting = RecentWrites.KEPT_BYTES / 900;

        for (int i = 0; i < fitting; i++) {
            write(new Write.RevokeFloor(name));
        }
        state = restored(bytesOf(state.snapshot()));
        assertThat(state.hasAnswered(first.requestId())).isTrue();

        for (int i = 0; i < fitting / 10; i++) {
            write(new Write.RevokeFloor(name));
        }
        assertThat(state.hasAnswered(first.requestId())).isFalse();
    }

    @Test
    void tellsOfEachSpeakersComingOnceAcrossASnapshotAndToWebhooksOnlyFromThenOn() throws IOException {
        long room =
                ((Result.RoomIs) write(new Write.CreateRoom("final"))).room().id();
        ConnectedSpeakers.Speaker ann = new ConnectedSpeakers.Speaker(room, "ann");
        apply(new Command.Attend(ann, false, 1), new Command.Attend(ann, true, 2));
        state = restored(bytesOf(state.snapshot()));
        write(new Write.PutWebhook("backend", "https://example.com/"));

        apply(new Command.Attend(ann, true, 3));
        write(new Write.EndRoom("final"));
        apply(new Command.Attend(ann, true, 4));

        assertThat(state.events().after("", 0, 10).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.ROOM_CREATED, Event.Type.SPEAKER_CONNECTED, Event.Type.ROOM_ENDED);
        long delivered = state.webhooks().all().getFirst().delivered();
        assertThat(state.events().after("", delivered, 10).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.ROOM_ENDED);
        assertThat(state.speakers().all()).isEmpty();
    }

    @Test
    void theFirstWordOnAWebhooksNextPageStandsAcrossASnapshot() throws IOException {
        state.apply(Command.toLogEntry(List.of(
                call(new Write.PutWebhook("pages", "http://backend.example/hook")),
                new Command.TurnPage("pages", 1000, 7),
                new Command.TurnPage("pages", 1000, 9))));

        assertThat(restored(bytesOf(state.snapshot())).webhooks().named("pages").pageEvents())
                .isEqualTo(7);
    }

    @Test
    void keepsASnapshotAsItWasWhileCommandsGoOn() throws IOException {
        ReplicatedState.Snapshot snapshot = state.snapshot();
        byte[] before = bytesOf(snapshot);

        state.apply(everyCommand());

        assertThat(bytesOf(snapshot)).isEqualTo(before);
    }

    @Test
    void spreadsRoomsOverSlotsAndKeepsThemInTheirRegion() {
        for (int i = 0; i < 10; i++) {
            write(new Write.CreateRoom("any-" + i));
            write(new Write.CreateRoom("any-too-" + i));
        }
        assertThat(state.catalog().slots()).allMatch(slot -> state.placement().rooms(slot) == 10);

        for (int i = 0; i < 5; i++) {
            Room room =
                    ((Result.RoomIs) write(new Write.CreateRoom("us-" + i, List.of(), Handoff.BARRIER, "us"))).room();
            assertThat(state.catalog().broker(room, Lane.A).region()).isEqualTo("us");
            assertThat(state.catalog().broker(room, Lane.B).region()).isEqualTo("us");
        }
    }

    @Test
    void fillsNoSlotWhileItsDeposedBrokerMayBeHeard() {
        apply(new Command.Depose(1, 1), new Command.Fill(1, 2, "a-us"));
        assertThat(state.catalog().slot(1)).isEqualTo(new Slot(1, Lane.A, "", 2, "a-eu"));

        apply(
                new Command.Pass(2),
                new Command.Fill(1, 2, "b-us"),
                new Command.Fill(1, 2, "a-us"),
                new Command.Depose(1, 1));

        assertThat(state.catalog().slot(1)).isEqualTo(new Slot(1, Lane.A, "a-us", 4, ""));
    }

    @Test
    void doesNotLetALatePassOpenALaterBarrier() {
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "ann"));
        long fence = ((Result.RoomIs) write(new Write.GrantFloor("final", "bob")))
                .room()
                .floor()
                .grant();
        apply(new Command.Pass(fence));
        write(new Write.GrantFloor("final", "ann"));

        apply(new Command.Pass(fence));

        assertThat(state.catalog().room("final").floor().pending()).isTrue();
    }

    @Test
    void refusesToRemoveWhatTheClusterNeeds() {
        write(new Write.CreateRoom("final", List.of("east"), Handoff.BARRIER, ""));
        assertThat(problem(new Write.RemoveCell("east"))).isEqualTo(Problem.CONFLICT);

        write(new Write.RemoveCell("west"));
        apply(new Command.Retire(Lane.A, state.formerVoters().getFirst().until()));

        assertThat(problem(new Write.RemoveNode("east-a"))).isEqualTo(Problem.CONFLICT);
        assertThat(problem(new Write.PutNode(node("east-a", Role.BRIDGE, "east", Lane.B, "us"))))
                .isEqualTo(Problem.CONFLICT);
    }

    @Test
    void movesPastEverythingThatALostLogCanHaveHandedOut() {
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "ann"));
        long wallMs = 1_800_000_000_000L;

        state.onRecovered(wallMs);

        Floor floor = state.catalog().room("final").floor();
        assertThat(floor).isEqualTo(new Floor(floor.grant(), "", true));
        assertThat(floor.grant()).isBetween(wallMs * 1000, 1L << 53);
        assertThat(state.catalog().slots()).allMatch(slot -> slot.epoch() > wallMs * 1000);
        assertThat(state.events().after("", 3, 10).missed()).isTrue();
    }

    @Test
    void letsNoFenceFromTheBackupOpenAFloorAfterARestore() {
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "ann"));
        write(new Write.RevokeFloor("final"));
        long stale = state.fences().oldestOf("final");

        state.onRecovered(1_800_000_000_000L);
        write(new Write.GrantFloor("final", "bob"));
        apply(new Command.Pass(stale));

        assertThat(state.catalog().room("final").floor().pending()).isTrue();
        assertThat(state.fences().oldestOf("final")).isBetween(1_800_000_000_000_000L, 1L << 53);
    }

    @Test
    void keepsItsEventsAcrossARecoveryAndTellsOfTheGapOnce() throws IOException {
        write(new Write.CreateRoom("final"));
        write(new Write.CreateRoom("over"));
        List<Event> before = state.events().after("", 0, 10).events();

        state.onRecovered(1_800_000_000_000L);

        EventLog events = restored(bytesOf(state.snapshot())).events();
        Read.EventPage kept = events.after("", 0, before.size());
        Read.EventPage across = events.after("", kept.next(), 1);
        assertThat(kept.events()).isEqualTo(before);
        assertThat(kept.missed()).isFalse();
        assertThat(across.missed()).isTrue();
        assertThat(events.after("", across.next(), 10).missed()).isFalse();
    }

    @Test
    void issuesNoRoomIdOrGrantAgainAfterARestoreToNothing() throws IOException {
        long restoredMs = 1_800_000_000_000L;
        state = empty();
        state.onRecovered(restoredMs);
        state = restored(bytesOf(state.snapshot()));

        apply(Command.Found.at(restoredMs + 5000), new Command.Seed(FirstCatalog.of(NODES)));
        long place = state.events().after("", 0, 10).next();
        assertThat(state.events().isForeign(place, state.catalog().version())).isFalse();
        write(new Write.CreateRoom("final"));

        assertThat(state.catalog().room("final").id()).isGreaterThan(restoredMs * 1000);
    }

    @Test
    void forgetsTheEventsThatTheSecondReleasesRestoreForgot() {
        write(new Write.CreateRoom("final"));

        state.onRecoveredByRelease(2, 1_800_000_000_000L);

        assertThat(state.events().after("", 0, 10).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.FLOOR_REVOKED);
    }

    @Test
    void carriesRemovalsOverARestoreIntoTheSameRoomOrAnEarlierOfItsName() throws IOException {
        write(new Write.CreateRoom("final"));
        write(new Write.CreateRoom("again"));
        byte[] backup = bytesOf(state.snapshot());

        List<byte[]> commands = empty().salvage(
                        replaced -> {
                            assertThatNoException()
                                    .isThrownBy(() -> replaced.restore(new ByteArrayInputStream(backup)));
                            replaced.apply(Command.toLogEntry(List.of(
                                    call(new Write.EndRoom("again")),
                                    call(new Write.CreateRoom("again")),
                                    call(new Write.RemoveParticipant("final", "troll")),
                                    call(new Write.RemoveParticipant("again", "spammer")))));
                        },
                        List.of());
        RegistryState next = restored(backup);
        commands.forEach(next::apply);

        assertThat(next.catalog().removedParticipants())
                .extracting(each -> next.catalog().room(each.room()).name() + " " + each.participant())
                .containsExactlyInAnyOrder("final troll", "again spammer");
    }

    @Test
    void aRestoreGivesNoBridgeItsVoteBack() throws IOException {
        for (String cell : List.of("north", "south", "far")) {
            write(new Write.PutNode(node(cell + "-a", Role.BRIDGE, cell, Lane.A, "us")));
            state.formerVoters().stream().toList().forEach(former -> apply(new Command.Retire(Lane.A, former.until())));
            apply(new Command.Enlist(cell + "-a"));
        }
        assertThat(state.catalog().voters(Lane.A)).hasSize(5);
        RegistryState next = restored(bytesOf(state.snapshot()));

        empty().salvage(_ -> {}, List.of()).forEach(next::apply);

        assertThat(next.catalog().voters(Lane.A)).isEmpty();
        assertThat(next.formerVoters()).isEmpty();
    }

    @Test
    void keepsTheFloorThatTheFirstReleasesRestoreGave() {
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "ann"));

        state.onRecoveredByRelease(1, 1_800_000_000_000L);

        assertThat(state.catalog().room("final").floor().speaker()).isEqualTo("ann");
    }

    @Test
    void tellsAReaderWhoHasFallenBehindTheEventsThatAreKept() {
        EventLog events = new EventLog();
        for (long id = 1; id <= EventLog.KEPT + 5; id++) {
            events.add(new Event(id, Event.Type.ROOM_CREATED, 0, "room", id, "", 0));
        }

        assertThat(events.after("", 4, 1).missed()).isTrue();
        assertThat(events.after("", 5, 1).missed()).isFalse();
        assertThat(events.after("", 4, 1).next()).isEqualTo(6);
    }

    /** If this fails, data on disk has changed meaning: use a new tag, and go on reading these files. */
    @Test
    void readsAndWritesTheStoredFormat() throws IOException {
        state = empty();
        state.apply(fixture("log-entry-1.bin"));
        RegistryState migrated = restored(fixture("snapshot-1.bin"));
        // That snapshot is from before removed cells were kept.
        migrated.cluster.removedCells.add("south");
        migrated.foundedCells.onRemoved("south");

        assertThat(Command.fromLogEntry(fixture("log-entry-1.bin"))).isEqualTo(Command.fromLogEntry(everyCommand()));
        assertThat(bytesOf(migrated.snapshot())).isEqualTo(bytesOf(state.snapshot()));
        assertThat(bytesOf(restored(bytesOf(state.snapshot())).snapshot())).isEqualTo(bytesOf(state.snapshot()));
        assertThat(restored(fixture("snapshot-1.bin"))
                        .catalog()
                        .room("finale é")
                        .floor())
                .isEqualTo(new Floor(5, "bob", true));
    }

    /** A round trip cannot show that the reader and the writer have changed together. */
    @Test
    void readsAndWritesRecords3ByteForByte() throws IOException {
        List<Command> commands = new ArrayList<>(Command.fromLogEntry(everyCommand()));
        commands.addAll(List.of(
                new Command.ChangeNodes(call(new Write.RemoveNode("north-a")), false),
                call(new Write.RetireTokenKey("x".repeat(43))),
                call(new Write.FoundCluster()),
                new Command.Refuse(call(new Write.EndRoom("none")), Problem.ANSWER_FORGOTTEN, "forgotten"),
                new Command.AwaitBrokers(List.of("fenced", "dead", "slow"), List.of("fenced")),
                call(new Write.FenceBroker("dead")),
                new Command.BrokerSynced("slow", 1),
                new Command.PassRestore(1),
                new Command.AgeKeys(1)));
        state = empty();
        state.apply(Command.toLogEntry(commands));

        assertThat(Command.toLogEntry(commands)).isEqualTo(fixture("log-entry-3.bin"));
        assertThat(bytesOf(state.snapshot())).isEqualTo(fixture("snapshot-3.bin"));
        assertThat(bytesOf(restored(fixture("snapshot-3.bin")).snapshot())).isEqualTo(fixture("snapshot-3.bin"));
    }

    @Test
    void namesAFormatThatItCannotRead() {
        assertThatThrownBy(() -> restored(new byte[] {2}))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("format 2");
        assertThatThrownBy(() -> state.apply(new byte[] {2})).hasMessageContaining("format 2");
    }

    @Test
    void readsDamagedCommandsAsMalformedOrAsOtherCommands() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] whole = everyCommand();
        int malformed = 0;
        for (int round = 0; round < 5000; round++) {
            byte[] damaged = whole.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                assertThat(Command.fromLogEntry(damaged)).isNotNull();
            } catch (MalformedException e) {
                malformed++;
            }
        }
        assertThat(malformed).isPositive();
    }

    private byte[] everyCommand() {
        return Command.toLogEntry(List.of(
                new Command.Seed(FirstCatalog.of(NODES)),
                new Command.Mark(7),
                call(new Write.CreateRoom("finale é", List.of("east"), Handoff.FAST, "us")),
                call(new Write.AssignCells("finale é", List.of("east", "west"))),
                call(new Write.GrantFloor("finale é", "ann", 0)),
                call(new Write.GrantFloor("finale é", "bob")),
                call(new Write.RevokeFloor("finale é", 1)),
                call(new Write.RemoveParticipant("finale é", "eve")),
                call(new Write.EndRoom("none")),
                call(new Write.PutNode(node("north-a", Role.BRIDGE, "north", Lane.A, "us"))),
                call(new Write.PutCell("south", 5)),
                call(new Write.RemoveCell("south")),
                call(new Write.RemoveNode("b-eu")),
                call(new Write.Drain(Write.Target.CELL, "east", 1000)),
                call(new Write.CancelDrain(Write.Target.NODE, "a-eu")),
                call(new Write.PutWebhook("backend", "https://backend.example/hook")),
                call(new Write.RemoveWebhook("none")),
                new Command.Enlist("north-a"),
                new Command.Retire(Lane.B, 1),
                new Command.Depose(1, 1),
                new Command.Pass(1),
                new Command.Fill(1, 1, "a-us"),
                new Command.TurnPage("backend", 99, 1)));
    }

    private Fence giveNotice() {
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "ann"));
        apply(new Command.Announce(call(new Write.GrantFloor("final", "bob"))));
        return state.fences().at(state.catalog().version());
    }

    @Test
    void reactionsAndLoweredHandsOutlastASnapshotAndGoWithTheirRoom() throws IOException {
        write(new Write.RaiseLevel("", Levels.MESSAGES));
        long weight = state.catalog().weight();
        write(new Write.CreateRoom("poll").withReactions(List.of("yes", "no")));
        Room room = state.catalog().room("poll");
        write(new Write.LowerHands("poll", "ann"));
        for (List<Long> counts : List.of(List.of(3L, 1L), List.of(2L, 4L), List.of(9L, 9L, 9L))) {
            apply(new Command.SaveReactions(
                    1,
                    List.of(
                            new ReactionMessage.Row(room.id(), 7, counts),
                            new ReactionMessage.Row(room.id(), 8, List.of(1L, 0L)))));
        }

        RegistryState original = state;
        state = restored(bytesOf(state.snapshot()));
        assertThat(bytesOf(state.summary())).isEqualTo(bytesOf(original.summary()));
        assertThat(state.signals().reactionsOf(room).totals())
                .containsExactly(Map.entry("yes", 4L), Map.entry("no", 4L));
        assertThat(state.catalog().signals().loweredAtMs(room.id(), "ann")).isPositive();
        apply(new Command.SaveReactions(1, List.of(new ReactionMessage.Row(room.id(), 8, List.of(2L, 0L)))));
        assertThat(state.events().after("poll", 0, 10).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.ROOM_CREATED, Event.Type.REACTIONS_COUNTED);

        write(new Write.EndRoom("poll"));
        assertThat(state.signals().tallies().rooms()).isEmpty();
        assertThat(state.catalog().weight()).isEqualTo(weight);
    }

    @Test
    void handsLoweredOneByOneAreBoundedUntilTheyRunOutOrAllAreLowered() {
        write(new Write.CreateRoom("final"));
        for (int i = 0; i < SignalRules.MOST_LOWERED_IN_ROOM; i++) {
            write(new Write.LowerHands("final", "fan-" + i));
        }
        assertThat(problem(new Write.LowerHands("final", "ann"))).isEqualTo(Problem.LIMIT_REACHED);

        Command.Call now = call(new Write.LowerHands("final", "ann"));
        apply(new Command.Call(now.nonce(), now.requestId(), now.atMs() + LoweredHands.KEPT_MS + 1, now.write()));
        assertThat(state.catalog().signals().loweredSingly()).hasSize(SignalRules.MOST_LOWERED_IN_ROOM - 1);
        write(new Write.LowerHands("final"));
        assertThat(state.catalog().signals().loweredSingly())
                .extracting(LoweredHands::participant)
                .containsExactly("ann");
    }

    private Command.Call call(Write<?> write) {
        calls++;
        return new Command.Call(calls, new UUID(0, calls), 1_800_000_000_000L, write);
    }

    private Result write(Write<?> write) {
        apply(call(write));
        return results.getLast();
    }

    private Problem problem(Write<?> write) {
        return ((Result.Refused) write(write)).problem();
    }

    private void apply(Command... commands) {
        state.apply(Command.toLogEntry(List.of(commands)));
    }

    private RegistryState restored(byte[] snapshot) throws IOException {
        RegistryState copy = empty();
        copy.restore(new ByteArrayInputStream(snapshot));
        return copy;
    }

    private RegistryState empty() {
        World world = new World(1);
        Node self = NODES.getFirst();
        Provision keys = Provision.of(SigningKey.generate(world.random()), self);
        NodeContext context =
                new NodeContext(world.spawn(self.address()), self, new Keyring(keys), NODES, (_, _) -> null);
        Mesh mesh = new Mesh(context, Role.REGISTRY);
        return new RegistryState(context, mesh, new RegistryState.Observer() {
            @Override
            public void onMark(long nonce) {}

            @Override
            public void onResult(long nonce, Result result) {
                results.add(result);
            }

            @Override
            public void onApplied() {}
        });
    }

    private static byte[] bytesOf(ReplicatedState.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        snapshot.writeTo(out);
        return out.toByteArray();
    }

    private static byte[] fixture(String name) throws IOException {
        try (InputStream in = RegistryStateTest.class.getResourceAsStream("/registry/" + name)) {
            return in.readAllBytes();
        }
    }

    private static Node node(String name, Role role, String cell, Lane lane, String region) {
        return new Node(name, List.of(role), cell, lane, false, region, name, Address.ipv4(0x7f000001, 7000), 0, 0);
    }
}
