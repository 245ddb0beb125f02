package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.source.Application;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.World;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loading a snapshot leaves nothing of the state that was there. */
class SnapshotsTest {
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final List<Node> NODES = List.of(
            node("registry", Role.REGISTRY, "", Lane.A),
            node("a", Role.BROKER, "", Lane.A),
            node("b", Role.BROKER, "", Lane.B),
            node("east-a", Role.BRIDGE, "east", Lane.A),
            node("tape-1", Role.RECORDER, "east", Lane.A),
            node("tape-2", Role.RECORDER, "east", Lane.A));

    private static final class Member implements RegistryState.Observer {
        final List<Result> results = new ArrayList<>();
        final RegistryState state;

        Member() {
            World world = new World(1);
            Node self = NODES.getFirst();
            Keyring keys = new Keyring(Provision.of(SigningKey.generate(world.random()), self));
            NodeContext context = new NodeContext(world.spawn(self.address()), self, keys, NODES, (_, _) -> null);
            state = new RegistryState(context, new Mesh(context, Role.REGISTRY), this);
        }

        Member apply(Command... commands) {
            state.apply(Command.toLogEntry(List.of(commands)));
            return this;
        }

        Member load(byte[] snapshot) throws IOException {
            state.restore(new ByteArrayInputStream(snapshot));
            results.clear();
            return this;
        }

        byte[] save() throws IOException {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            state.snapshot().writeTo(out);
            return out.toByteArray();
        }

        @Override
        public void onMark(long nonce) {}

        @Override
        public void onResult(long nonce, Result result) {
            results.add(result);
        }

        @Override
        public void onApplied() {}
    }

    @Test
    void anySnapshotOverAnyStateBehavesAndSavesAsItsAuthorDoes() throws IOException {
        for (int seed = 0; seed < 60; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Member author = withRandomHistory(random);
            List<Member> loaded =
                    List.of(withRandomHistory(random).load(author.save()), new Member().load(author.save()));
            author.results.clear();

            for (int step = 0; step < 100; step++) {
                Command command = anyCommand(random, author.state);
                author.apply(command);
                loaded.forEach(member -> member.apply(command));
            }

            for (Member member : loaded) {
                assertThat(member.results).as("seed " + seed).isEqualTo(author.results);
                assertThat(member.save()).as("seed " + seed).isEqualTo(author.save());
                assertThat(derivedFrom(member.state)).as("seed " + seed).isEqualTo(derivedFrom(author.state));
            }
        }
    }

    /** A full member has no heap for both. */
    @Test
    void theOldAnswersAndEventsAreGoneBeforeAnyNewOnesAreRead() throws IOException {
        Member member = founded().apply(call(1, new Write.CreateRoom("final")));
        member.state.spentKeys().add(new UUID(0, 2));
        Supplier<List<Boolean>> held = () -> List.of(
                member.state.wasUsed(new UUID(0, 1)),
                member.state.wasUsed(new UUID(0, 2)),
                !member.state.events().after("", 0, 1).events().isEmpty());
        List<Boolean> whileReading = new ArrayList<>();

        member.state.restore(new ByteArrayInputStream(member.save()) {
            @Override
            public synchronized int read(byte[] into, int from, int length) {
                whileReading.addAll(held.get());
                return super.read(into, from, length);
            }
        });

        assertThat(whileReading).containsOnly(false);
        assertThat(held.get()).containsOnly(true);
    }

    /** Release 0.4.0 saved the answers that it had before a restore, ahead of the backup's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersThatARestoreReplacedAreLeftOutOfAnOldSnapshot(boolean toNothing) throws IOException {
        Member old = founded().apply(call(1, new Write.FoundCluster()), call(2, new Write.CreateRoom("final")));
        byte[] backup = (toNothing ? new Member() : old).save();
        Command[] lost = {call(3, new Write.CreateRoom("semi")), call(4, new Write.EndRoom("final"))};
        old.apply(lost);
        Member restored = new Member().load(backup);
        restored.state.onRecovered(NOW_MS);
        restored.apply(new Command.Seed(FirstCatalog.of(NODES)), call(5, new Write.CreateRoom("later")));

        Member upgraded = new Member().load(withAnswersOf(old.save(), restored.save()));

        assertThat(upgraded.save()).isEqualTo(restored.save());
        assertThat(upgraded.apply(lost).state.catalog().rooms())
                .extracting(Room::name)
                .containsExactlyInAnyOrder("later", "semi");
    }

    @Test
    void answersThatAnOldSnapshotHasTwiceCountOnce() throws IOException {
        Member leader = founded();
        byte[] earlier = {};
        for (int key = 0; key < RecentWrites.KEPT + 20; key++) {
            leader.apply(call(key, new Write.FoundCluster()));
            earlier = key == RecentWrites.KEPT + 10 ? leader.save() : earlier;
        }

        assertThat(new Member().load(withAnswersOf(earlier, leader.save())).save())
                .isEqualTo(leader.save());
    }

    private static byte[] withAnswersOf(byte[] replaced, byte[] snapshot) {
        Reader in = new Reader(replaced);
        Writer out = new Writer().u8(in.u8());
        while (in.remaining() > 0) {
            int tag = in.count();
            byte[] row = in.bytes();
            if (tag == SnapshotFormat.RECENT_WRITES) {
                out.varint(tag).bytes(row);
            }
        }
        Reader rest = new Reader(snapshot);
        rest.skip(1);
        return out.raw(rest.raw(rest.remaining())).toBytes();
    }

    private static List<Object> derivedFrom(RegistryState state) {
        return List.of(
                state.catalog().weight(),
                state.catalog().voters(Lane.A),
                state.catalog().slots().stream()
                        .map(slot -> List.of(
                                state.placement().rooms(slot), state.placement().mainRooms(slot)))
                        .toList(),
                state.catalog().rooms().stream()
                        .map(room -> List.of(
                                state.fences().oldestOf(room.name()),
                                state.placement().stagesBeside(room),
                                state.catalog().removedParticipantCount(room.id())))
                        .toList(),
                state.recordings().files());
    }

    private static Member founded() {
        return new Member().apply(new Command.Seed(FirstCatalog.of(NODES)));
    }

    private static Member withRandomHistory(SplittableRandom random) {
        Member member = founded();
        for (int left = random.nextInt(200); left > 0; left--) {
            member.apply(anyCommand(random, member.state));
            if (random.nextInt(150) == 0) {
                member.state.onRecovered(NOW_MS);
            }
        }
        return member;
    }

    /** There are few keys, so that some calls are retries and some histories share them. */
    private static Command anyCommand(SplittableRandom random, RegistryState state) {
        String name = "room-" + random.nextInt(4);
        String who = "person-" + random.nextInt(3);
        Room room = state.catalog().room(name);
        ConnectedSpeakers.Speaker speaker = new ConnectedSpeakers.Speaker(room == null ? 0 : room.id(), who);
        int key = random.nextInt(600);
        return switch (random.nextInt(22)) {
            case 0, 1 -> call(key, new Write.CreateRoom(name, random.nextBoolean() ? Tier.MAIN : Tier.STANDARD));
            case 2 -> call(key, new Write.EndRoom(name));
            case 3 -> Command.forLog(call(key, new Write.GrantFloor(name, who)));
            case 4 -> call(key, new Write.RevokeFloor(name));
            case 5 -> call(key, new Write.RemoveParticipant(name, who));
            case 6 -> new Command.Revise(call(key, new Write.SetStage(name, List.of(new StageVoice(who)))), 2, true);
            case 7 -> new Command.Revise(call(key, new Write.StartRecording(name)), 2, true);
            case 8 -> call(key, new Write.StopRecording(name));
            case 9 -> call(key, new Write.AssignCells(name, List.of("east")));
            case 10 ->
                call(
                        key,
                        random.nextBoolean()
                                ? new Write.PutWebhook(who, "https://example.com/")
                                : new Write.RemoveWebhook(who));
            case 11 ->
                new Command.ChangeNodes(call(key, new Write.PutNode(node(who, Role.VOICE, "west", Lane.A))), false);
            case 12 -> new Command.ChangeNodes(call(key, new Write.RemoveCell("west")), false);
            case 13 -> new Command.Attend(speaker, random.nextBoolean(), NOW_MS);
            case 14 -> new Command.TakeOver(speaker, random.nextInt(3), NOW_MS);
            case 15 ->
                new Command.FileCheckpoint(
                        new SpeakerCheckpoint(speaker.room(), who, new Checkpoint(key, 1, key, Application.NONE)));
            case 16 -> new Command.Schedule(state.fences().oldestOf(name), random.nextInt(2));
            case 17 -> new Command.Founded(random.nextBoolean() ? "east" : "west");
            case 18 -> new Command.AgeKeys(state.spentKeys().tick() + 1);
            case 19 ->
                state.restoreBarrier().isUp()
                        ? new Command.PassRestore(state.restoreBarrier().version())
                        : new Command.AwaitBrokers(List.of(), List.of("a", "b"));
            case 20 -> new Command.Revise(call(key, new Write.CancelDrain(Write.Target.CELL, "east")), 2, true);
            default -> new Command.Pass(state.fences().oldestOf(name));
        };
    }

    private static Command.Call call(int key, Write<?> write) {
        return new Command.Call(key, new UUID(0, key), NOW_MS, write);
    }

    private static Node node(String name, Role role, String cell, Lane lane) {
        return new Node(name, List.of(role), cell, lane, false, "", name, Address.ipv4(0x7f000001, 7000), 0, 0);
    }
}
