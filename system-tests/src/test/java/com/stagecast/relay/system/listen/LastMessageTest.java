package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backend sends the final score, and ends the room as soon as that is acknowledged. */
class LastMessageTest {
    private static final Write.SendMessage SCORE = new Write.SendMessage(Show.ROOM, "score", new byte[500]);
    private static final Write.EndRoom END = new Write.EndRoom(Show.ROOM);

    private final Show show = new Show(1, 2, 1);

    enum Trouble {
        SILENT_ROOM,
        FAR_REGISTRY,
        LOSSY_LISTENERS,
        LANE_DOWN_AND_THE_OTHER_LOSSY,
        BROKERS_LOSE_THE_FIRST_COPIES,
        SERVER_DIES
    }

    @ParameterizedTest
    @EnumSource
    void itArrivesBeforeTheEnd(Trouble trouble) {
        List<Phone> crowd = seat(24);
        switch (trouble) {
            case SILENT_ROOM -> show.talking = false;
            case FAR_REGISTRY -> {
                show.talking = false;
                members().forEach(member -> show.impose(member, Show.delayed(100)));
            }
            case LOSSY_LISTENERS -> crowd.subList(0, 8).forEach(phone -> phone.loss = 0.2);
            case LANE_DOWN_AND_THE_OTHER_LOSSY -> {
                show.kill(show.nodes(Role.BRIDGE, Lane.A).getFirst());
                show.impose(show.nodes(Role.BRIDGE, Lane.B).getFirst(), Show.lossy(0.2));
            }
            default -> {}
        }
        show.run(2000);
        if (trouble == Trouble.SERVER_DIES) {
            show.kill(show.serverOf(crowd.getFirst()));
        } else if (trouble == Trouble.BROKERS_LOSE_THE_FIRST_COPIES) {
            long untilNs = show.world.nowNs() + 50 * MS;
            show.loses = (_, _, datagram) -> datagram.length > 500 && show.world.nowNs() < untilNs;
        }

        show.cluster.ok(SCORE);
        assertThat(show.cluster.call(END)).isInstanceOf(Answer.Ok.class);

        assertEndedAfter(crowd, List.of(1L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatCannotBeFetchedIsReportedAndHoldsUpNoLaterOne(boolean isFollowed) {
        List<Phone> crowd = seat(1);
        show.loses = (_, to, datagram) -> show.byAddress.containsKey(to) && datagram.length > 500;

        show.cluster.ok(SCORE);
        if (isFollowed) {
            show.cluster.ok(new Write.SendMessage(Show.ROOM, "caption", "Good night"));
        }
        show.cluster.ok(END);

        assertEndedAfter(crowd, isFollowed ? List.of(-1L, 2L) : List.of(-1L));
    }

    @Test
    void aNewLeaderHoldsTheEndBackToo() {
        List<Phone> crowd = seat(4);
        SimNode leader = members().stream()
                .filter(member -> member.log().isLeader())
                .findFirst()
                .orElseThrow();
        SimNode follower =
                members().get((members().indexOf(leader) + 1) % members().size());
        show.cluster.ok(SCORE);
        long sentNs = show.world.nowNs();
        List<Answer<?>> answers = new ArrayList<>();

        follower.process().post(() -> follower.machine(Registry.class).call("end", END, answers::add));
        show.run(10);
        show.kill(leader);
        show.world.runUntil(() -> follower.machine(Registry.class).catalog().room(Show.ROOM) == null, 5 * SECOND);

        assertThat(show.world.nowNs() - sentNs).isGreaterThan(1400 * MS);
        assertEndedAfter(crowd, List.of(1L));
        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    }

    @Test
    void aStreamOfMessagesCannotPutTheEndOffAndEachArrivesOrIsRefused() {
        List<Phone> crowd = seat(4);
        List<Answer<Write.Sent>> answers = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            String key = "caption-" + i;
            Write.SendMessage caption = new Write.SendMessage(Show.ROOM, "caption", key);
            show.world.after(i * 30L * MS, () -> show.cluster.call(key, caption, answers::add));
        }
        show.run(500);

        assertThat(timeOfEndNs()).isLessThan((1500 + 200 + 500) * MS); // the hold, the next offer and the fence
        show.run(3000);

        long sent = answers.stream().filter(Answer.Ok.class::isInstance).count();
        assertThat(answers)
                .filteredOn(answer -> answer instanceof Answer.Failed<?> no && no.problem() == Problem.NOT_FOUND)
                .hasSize(100 - (int) sent);
        assertEndedAfter(crowd, LongStream.rangeClosed(1, sent).boxed().toList());
    }

    @Test
    void theEndOfAnEarlierRoomOfThatNameHoldsUpNothing() {
        show.cluster.ok(SCORE);
        long askedNs = show.world.nowNs();

        assertThat(show.cluster.call(new Write.EndRoom(Show.ROOM, 1)))
                .asString()
                .contains("NOT_FOUND");
        show.cluster.ok(SCORE);

        assertThat(show.world.nowNs() - askedNs).isLessThan(100 * MS);
    }

    @Test
    void aRoomWithNoRecentMessageEndsAtOnce() {
        show.cluster.ok(new Write.RevokeFloor(Show.ROOM));
        show.cluster.ok(SCORE);
        show.run(1600);

        assertThat(timeOfEndNs()).isLessThan(100 * MS);
    }

    private List<Phone> seat(int count) {
        show.interests = Interests.MESSAGES;
        return show.seat(count, 40);
    }

    private List<SimNode> members() {
        return show.cluster.nodes(Role.REGISTRY);
    }

    private long timeOfEndNs() {
        long askedNs = show.world.nowNs();
        assertThat(show.cluster.call(END)).isInstanceOf(Answer.Ok.class);
        return show.world.nowNs() - askedNs;
    }

    private void assertEndedAfter(List<Phone> crowd, List<Long> told) {
        show.run(6000);
        assertThat(crowd).map(phone -> phone.told).allMatch(told::equals, "was told " + told);
        assertThat(crowd).map(phone -> phone.causes.getLast()).containsOnly(Cause.ROOM_ENDED);
    }
}
