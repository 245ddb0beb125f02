package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.testing.RealTime;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.util.NetUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class ReplicationTest {
    @TempDir
    Path root;

    @Test
    void appliesCommandsInTheOrderSubmittedAndKeepsThem() {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            TestMember leader = group.leader();
            List<String> commands =
                    IntStream.rangeClosed(1, 500).mapToObj(Integer::toString).toList();
            List<CompletableFuture<Outcome>> outcomes =
                    commands.stream().map(leader::submit).toList();

            assertThat(outcomes)
                    .map(outcome -> new String(((Outcome.Applied) outcome.join()).result(), UTF_8))
                    .isEqualTo(commands);
            group.stopAll();
            assertThat(group.startAll().leader().lines()).isEqualTo(commands);
        }
    }

    @Test
    void carriesTheLargestCommandAndRefusesALargerOne() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String largest = "large " + "x".repeat(Proposals.MAX_COMMAND_BYTES - 6);
            TestMember leader = group.write(largest);

            assertThat(leader.submit(largest + "x").join()).isEqualTo(new Outcome.Refused());
            assertThat(group.settledLines()).contains("large");
        }
    }

    @Test
    void acknowledgesNothingBeforeItIsSyncedAndBoundsWhatWaits() {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            TestMember leader = group.leader();
            leader.syncTime = Duration.ofDays(1);
            List<CompletableFuture<Outcome>> outcomes = IntStream.rangeClosed(0, Proposals.MAX_IN_FLIGHT)
                    .mapToObj(_ -> leader.submit("stuck"))
                    .toList();

            assertThat(outcomes.getLast().join()).isEqualTo(new Outcome.Refused());
            assertThat(outcomes.getFirst().join()).isEqualTo(new Outcome.Unknown());
            assertThat(leader.lines()).isEmpty();
        }
    }

    @Test
    void goesOnWithoutALeaderThatIsRevokedAndTellsItNothingMore() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember stolen = group.write("before");
            List<byte[]> revoked = List.of(stolen.keys.identity().key().publicKey());
            List<TestMember> others =
                    group.othersThan(stolen.name).stream().map(group::get).toList();
            others.forEach(it -> it.keys.replace(new KeySet(1, it.keys.current().trusted(), List.of(), revoked)));
            TestGroup.await("the revoked leader to be alone", () -> !stolen.leads());

            assertThat(group.write("after").lines()).contains("before", "after");
            TestGroup.await(
                    "both to have it",
                    () -> others.stream().allMatch(it -> it.lines().contains("after")));
            assertThat(stolen.lines()).doesNotContain("after");
        }
    }

    @Test
    void aLeaderThatIsKeptBusyStillNoticesThatItIsAlone() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember old = group.write("before");
            group.isolate(old.name);

            TestGroup.await("the leader to give up", () -> {
                var _ = old.submit("alone");
                return !old.leads();
            });
        }
    }

    @Test
    void aCutOffLeaderAcknowledgesNothingAndItsSuccessorHasEverything() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember old = group.write("before");
            group.isolate(old.name);

            List<CompletableFuture<Outcome>> alone = IntStream.range(0, Proposals.MAX_IN_FLIGHT)
                    .mapToObj(_ -> old.submit("alone"))
                    .toList();
            assertThat(alone).noneMatch(outcome -> outcome.join() instanceof Outcome.Applied);
            assertThat(group.leader().lines()).contains("before");
            TestMember second = group.leader();
            IntStream.range(0, Proposals.MAX_IN_FLIGHT)
                    .mapToObj(_ -> second.submit("after"))
                    .toList()
                    .forEach(CompletableFuture::join);
            // A third leader starts looking for common ground from the end of its log.
            group.write("after");
            group.isolate(second.name);
            group.reconnect(old.name);
            group.write("third");
            group.reconnect(second.name);
            assertThat(group.settledLines()).contains("before", "after").doesNotContain("alone");
        }
    }

    @Test
    void answersOnlyMembersOfItsOwnGroup() {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            Identity member = TestMember.identity(TestMember.CLUSTER_KEY, "peer", TestMember.GROUP);
            SigningKey otherKey = SigningKey.generate(new Random(2));
            List<Identity> strangers = List.of(
                    TestMember.identity(TestMember.CLUSTER_KEY, "other-cell", new Group(Role.DIRECTORY, "west")),
                    TestMember.identity(TestMember.CLUSTER_KEY, "other-role", new Group(Role.VOICE, "east")),
                    TestMember.identity(otherKey, "other-cluster", TestMember.GROUP),
                    new Identity(otherKey, member.certificate(), member.trust()));

            assertThat(answers(group, member)).isEqualTo(1);
            assertThat(strangers).allMatch(stranger -> answers(group, stranger) == 0);
        }
    }

    @Test
    void namesAPortThatIsTaken() throws Exception {
        try (TestGroup group = new TestGroup(root, 1);
                ServerSocket taken = new ServerSocket()) {
            taken.bind(NetUtils.createSocketAddr(group.seeds.getFirst().address()));

            assertThat(group.start("m0").member.failure().join())
                    .isInstanceOf(BindException.class)
                    .hasMessageContaining(":" + taken.getLocalPort());
        }
    }

    private static int answers(TestGroup group, Identity identity) {
        try (GroupAdmin admin = new GroupAdmin(identity, TestMember.GROUP, group.seeds)) {
            return admin.status().size();
        }
    }

    @Test
    void aRemovedNodeIsRefusedOnAConnectionThatItAlreadyHas() {
        try (TestGroup group = new TestGroup(root, 1).startAll();
                GroupAdmin admin = group.admin()) {
            assertThat(admin.status()).hasSize(1);

            group.get("m0").keys.denyList().add(new Denial(Denial.Kind.NODE, "operator", 1, true));

            assertThat(admin.status()).isEmpty();
        }
    }
}
