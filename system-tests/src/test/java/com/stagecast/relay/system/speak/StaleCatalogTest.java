package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token names its room, and a node whose catalog is behind may know that name from a room that has ended. */
class StaleCatalogTest {
    private static final String MUTE_CELL = Layout.cellName(0);

    private final Stage stage = new Stage(7);

    private final class Fan implements ListenerEvents {
        final List<String> cells = new ArrayList<>();
        Cause ended;
        int frames;

        Fan(String token) {
            SimProcess phone = stage.cluster.client();
            ListenerOptions options = ListenerOptions.DEFAULT.preferring(MUTE_CELL);
            phone.run(new ListenerMachine(phone, stage.cluster.relay(), token, options, this));
        }

        @Override
        public void onFrame(Frame frame) {
            frames++;
        }

        @Override
        public void onSeated(Seating seating) {
            cells.add(seating.cell());
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            ended = state == ListenerState.ENDED ? cause : null;
        }
    }

    @Test
    void aCellThatCannotFetchTheNewRoomSeatsNobodyInTheOldOne() {
        muteCell();
        reopen();
        stage.ann(SpeakerOptions.DEFAULT);
        Fan fan = new Fan(stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(2 * SECOND);
        stage.lost = (_, _) -> false;
        stage.run(3 * SECOND);

        assertThat(fan.ended).isNull();
        assertThat(fan.cells).containsExactly(Layout.cellName(1));
        assertThat(fan.frames).isGreaterThan(150);
    }

    @Test
    void aCellThatHasJustBeenCutOffSeatsNobodyInTheOldRoom() {
        stage.cluster.ok(new Write.RevokeFloor(Stage.ROOM));
        new Fan(stage.cluster.token("keeps it fed", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(2 * SECOND);
        Set<Address> cell = addresses(node -> node.cell().equals(MUTE_CELL));
        Set<Address> core = addresses(node -> node.cell().isEmpty());
        stage.lost = (from, to) -> core.contains(from) && cell.contains(to);
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
        Fan fan = new Fan(stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(SECOND);
        stage.lost = (_, _) -> false;
        stage.run(3 * SECOND);

        assertThat(fan.ended).as("the end of a listener of the open room").isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Slow
    void aCutThatHealsWhileJoinsWaitSeatsNobodyInTheOldRoom(boolean bridgesToo) {
        Set<Address> cutOff = addresses(node -> node.cell().equals(MUTE_CELL) && (bridgesToo || node.has(Role.VOICE)));
        Set<Address> sources = addresses(node -> bridgesToo ? node.cell().isEmpty() : node.has(Role.BRIDGE));
        for (int round = 0; round < 8; round++) {
            stage.lost = (from, to) -> sources.contains(from) && cutOff.contains(to);
            stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
            stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
            Fan fan = new Fan(stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER));
            stage.run(200 * MS + 25 * MS * round);

            stage.lost = (_, _) -> false;
            stage.run(2 * SECOND);

            assertThat(fan.ended).as("the end of a listener of the open room").isNull();
            assertThat(fan.cells).isNotEmpty();
            stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
            stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
            stage.run(3 * SECOND);
        }
    }

    @Test
    void norDoesOneAfterWhichOnlyTheBridgesGetTheNewRoom() {
        Set<Address> cell = addresses(node -> node.cell().equals(MUTE_CELL));
        Set<Address> core = addresses(node -> node.cell().isEmpty());
        Set<Address> bridges = addresses(node -> node.has(Role.BRIDGE));
        Set<Address> servers = addresses(node -> node.has(Role.VOICE));
        stage.lost = (from, to) -> core.contains(from) && cell.contains(to);
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
        Fan fan = new Fan(stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(100 * MS);

        stage.lost = (_, _) -> false;
        stage.starved = (from, to) -> bridges.contains(from) && servers.contains(to);
        stage.run(SECOND);
        stage.starved = (_, _) -> false;
        stage.run(2 * SECOND);

        assertThat(fan.ended).as("the end of a listener of the open room").isNull();
        assertThat(fan.cells).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRoomThatOnlyACutOffRegistryKnowsIsNotSaidNotToExist(boolean isOnlyDeaf) {
        Set<Address> registry = addresses(node -> node.has(Role.REGISTRY));
        Set<Address> others = addresses(node -> !node.has(Role.REGISTRY));
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.run(2 * SECOND);
        stage.lost = (from, to) -> (!isOnlyDeaf && registry.contains(from) && others.contains(to))
                || (others.contains(from) && registry.contains(to));
        stage.run(isOnlyDeaf ? SECOND : 0);
        List<Answer<RoomInfo>> created = new ArrayList<>();
        stage.cluster.call("create", new Write.CreateRoom(Stage.ROOM), created::add);
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        Fan fan = new Fan(stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER));
        Fan astray = new Fan(stage.cluster.token("fan", "no such room", Claims.Access.LISTENER));
        stage.run(6 * SECOND);
        assertThat(created).singleElement().asString().contains("the change is committed");
        assertThat(fan.ended).isNull();
        assertThat(ann.ended).isNull();

        stage.lost = (_, _) -> false;
        stage.run(SECOND);
        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "ann"));
        stage.run(4 * SECOND);

        assertThat(fan.frames).isPositive();
        assertThat(astray.ended).isEqualTo(Cause.NO_SUCH_ROOM);
    }

    @Test
    void aRemovalThatACellLearnsLateDoesNotEndSomebodyWithALaterToken() {
        stage.ann(SpeakerOptions.DEFAULT);
        new Fan(stage.cluster.token("keeps it fed", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(2 * SECOND);
        Set<Address> cell = addresses(node -> node.cell().equals(MUTE_CELL));
        Set<Address> core = addresses(node -> node.cell().isEmpty());
        stage.lost = (from, to) -> core.contains(from) && cell.contains(to);
        stage.cluster.ok(new Write.RemoveParticipant(Stage.ROOM, "fan"));
        stage.run(100 * MS);
        long aheadMs = (stage.cluster.wallMs() / 1000 + 61) * 1000;
        stage.run((aheadMs - Claims.LEEWAY_MS - stage.cluster.wallMs()) * MS);
        Fan fan = new Fan(
                stage.cluster.token(new Claims("fan", Stage.ROOM, Claims.Access.LISTENER, aheadMs, aheadMs + 60_000)));
        stage.run(200 * MS);

        stage.lost = (_, _) -> false;
        stage.run(4 * SECOND);

        assertThat(fan.ended).isNull();
        assertThat(fan.frames).isPositive();
        stage.cluster.ok(new Write.RemoveParticipant(Stage.ROOM, "fan"));
        stage.run(100 * MS);
        assertThat(fan.ended).isEqualTo(Cause.REMOVED);
    }

    @Test
    void norDoesOneThatACutOffRegistryKeptToItself() {
        Set<Address> registry = addresses(node -> node.has(Role.REGISTRY));
        Set<Address> others = addresses(node -> !node.has(Role.REGISTRY));
        stage.lost = (from, to) ->
                (registry.contains(from) && others.contains(to)) || (others.contains(from) && registry.contains(to));
        stage.cluster.call(new Write.RemoveParticipant(Stage.ROOM, "cy"));
        stage.run(SECOND);
        long aheadMs = stage.cluster.wallMs() + Claims.LEEWAY_MS;
        String token = stage.cluster.token(new Claims("cy", Stage.ROOM, Claims.Access.SPEAKER, aheadMs, 2 * aheadMs));
        Fan fan = new Fan(token);
        Stage.Caster guest = stage.new Caster(token, SpeakerOptions.DEFAULT);
        stage.run(4 * SECOND);

        stage.lost = (_, _) -> false;
        stage.run(3 * SECOND);

        assertThat(fan.cells).isNotEmpty();
        assertThat(Arrays.asList(fan.ended, guest.ended)).containsOnlyNulls();
    }

    @Test
    void aCellThatCannotFetchARemovalDoesNotLetTheParticipantBackIn() {
        String token = stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER);
        stage.ann(SpeakerOptions.DEFAULT);
        muteCell();
        stage.cluster.ok(new Write.RemoveParticipant(Stage.ROOM, "fan"));
        Fan fan = new Fan(token);
        stage.run(3 * SECOND);

        assertThat(fan.cells).isEmpty();
        assertThat(fan.ended).isEqualTo(Cause.REMOVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokerThatWasCutOffDoesNotEndTheSpeakerOfTheNewRoom(boolean staleAnswersFirst) {
        stage.cluster.ok(new Write.RevokeFloor(Stage.ROOM));
        Node stale = stage.broker(Lane.A);
        Set<Address> it = addresses(stale::equals);
        Set<Address> others = addresses(node -> !node.equals(stale));
        Set<Address> sound = addresses(stage.broker(Lane.B)::equals);
        stage.lost =
                (from, to) -> (it.contains(from) && others.contains(to)) || (others.contains(from) && it.contains(to));
        // The speaker comes before either is answered, while the doors still name the broker that is cut off.
        stage.cluster.call("", new Write.EndRoom(Stage.ROOM), _ -> {});
        stage.run(100 * MS);
        stage.cluster.call("", new Write.CreateRoom(Stage.ROOM), _ -> {});
        stage.run(100 * MS);
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        Set<Address> slow = staleAnswersFirst ? sound : it;
        stage.delayNs = (from, to) -> from.equals(ann.device.address()) && slow.contains(to) ? 30 * MS : MS;
        stage.run(300 * MS);
        stage.lost = (_, _) -> false;
        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "ann"));
        Fan fan = new Fan(stage.cluster.token("fan", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(3 * SECOND);

        assertThat(ann.ended).isNull();
        assertThat(ann.lanes).isEqualTo(2);
        assertThat(fan.frames).isGreaterThan(100);
    }

    @Test
    void norDoesOneThatIsStillCutOffWhenTheNewRoomIsAcknowledged() {
        stage.cluster.ok(new Write.RevokeFloor(Stage.ROOM));
        Node stale = stage.broker(Lane.A);
        Set<Address> it = addresses(stale::equals);
        Set<Address> others = addresses(node -> !node.equals(stale));
        stage.lost = (from, to) -> others.contains(from) && it.contains(to);
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));

        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.delayNs = (from, to) -> from.equals(ann.device.address()) && !it.contains(to) ? 30 * MS : MS;
        stage.run(300 * MS);
        stage.lost = (_, _) -> false;
        stage.run(4 * SECOND);

        assertThat(ann.ended).isNull();
        assertThat(ann.lanes).isEqualTo(2);
    }

    @Test
    void aSpeakerWhoseOwnRoomEndsDoesNotFollowItsName() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        reopen();
        stage.run(SECOND);

        assertThat(ann.ended).isEqualTo(Reason.ROOM_ENDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150})
    void norDoesOneWhoHasOnlyJustCome(int afterMs) {
        stage.cluster.ok(new Write.RevokeFloor(Stage.ROOM));
        stage.run(afterMs * MS);
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.cluster.world().runUntil(() -> ann.lanes > 0, SECOND);

        stage.cluster.call("", new Write.EndRoom(Stage.ROOM), _ -> {});
        stage.run(30 * MS);
        stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
        stage.run(SECOND);

        assertThat(ann.ended).isEqualTo(Reason.ROOM_ENDED);
    }

    @Test
    void norDoesOneWhoHasOnlyJustComeAndMissesTheEnd() {
        stage.cluster.ok(new Write.RevokeFloor(Stage.ROOM));
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.cluster.world().runUntil(() -> ann.lanes > 0, SECOND);

        stage.lost = (_, to) -> to.equals(ann.device.address());
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
        stage.lost = (_, _) -> false;
        stage.run(3 * SECOND);

        assertThat(ann.ended)
                .as("the end of a speaker who missed the first word of it")
                .isEqualTo(Reason.ROOM_ENDED);
    }

    /** The cell hears the brokers and the registry, which no longer hear it. */
    private void muteCell() {
        new Fan(stage.cluster.token("keeps it fed", Stage.ROOM, Claims.Access.LISTENER));
        stage.run(SECOND);
        Set<Address> cell = addresses(node -> node.cell().equals(MUTE_CELL));
        Set<Address> core = addresses(node -> node.cell().isEmpty());
        stage.lost = (from, to) -> cell.contains(from) && core.contains(to);
        stage.run(SECOND);
    }

    private void reopen() {
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.cluster.ok(new Write.CreateRoom(Stage.ROOM));
        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "ann"));
    }

    private Set<Address> addresses(Predicate<Node> wanted) {
        return stage.cluster.layout().nodes().stream()
                .filter(wanted)
                .map(node -> node.addressOf(node.roles().getFirst()))
                .collect(Collectors.toSet());
    }
}
