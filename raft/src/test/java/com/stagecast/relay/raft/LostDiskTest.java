package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@RealTime
class LostDiskTest {
    enum Loss {
        WIPED,
        ROLLED_BACK
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"3, WIPED", "3, ROLLED_BACK", "5, ROLLED_BACK"})
    void keepsAWriteWhoseOnlySoundCopyIsAway(int size, Loss loss) throws IOException {
        assertThat(afterLosingDisks(size, loss, Gate::new)).contains("acknowledged");
    }

    @ParameterizedTest
    @CsvSource({"3, WIPED", "3, ROLLED_BACK", "5, ROLLED_BACK"})
    void losesThatWriteWithoutTheGate(int size, Loss loss) throws IOException {
        assertThat(afterLosingDisks(size, loss, Gate::trusting)).doesNotContain("acknowledged");
    }

    /** A bare majority takes a write. Its leader is then away while the rest of it comes back without the write. */
    private List<String> afterLosingDisks(int size, Loss loss, Supplier<Gate> gate) throws IOException {
        try (TestGroup group = new TestGroup(root, size, gate).startAll()) {
            group.settledLines();
            group.stopAll();
            for (String name : group.names()) {
                Disks.copy(group.disk(name), group.disk("old-" + name));
            }
            group.startAll();
            List<String> behind = group.names().subList(0, size / 2);
            behind.forEach(group::isolate);
            String leader = group.write("acknowledged").name;
            group.isolate(leader);
            List<String> victims = group.othersThan(leader).stream()
                    .filter(name -> !behind.contains(name))
                    .toList();
            victims.forEach(group::stop);
            for (String victim : victims) {
                lose(group, victim, loss);
                group.start(victim);
            }
            behind.forEach(group::reconnect);
            if (gate.get().isCaughtUp()) {
                group.write("usurped");
            } else {
                assertThat(group.electsSoon()).isFalse();
            }
            group.reconnect(leader);
            return group.leader().lines();
        }
    }

    @Test
    void aMemberWithASlowDiskCatchesUpThoughTheOthersNeverStopWriting() throws IOException {
        try (TestGroup group = new TestGroup(root.resolve("group"), 3).startAll()) {
            String slow = group.othersThan(group.write("first").name).getFirst();
            group.stop(slow);
            Files.move(group.disk(slow), root.resolve("lost"));
            TestMember member = group.start(slow);
            member.syncTime = Duration.ofMillis(400);

            TestGroup.await("it to be ready", () -> {
                group.write("more");
                return member.member.isReady();
            });

            assertThat(group.settledLines()).startsWith("first");
        }
    }

    @Test
    void doesNotTrustALogThatRottedWhileItsMemberRanAndIsReopenedForNewKeys() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.settledLines();
            group.isolate("m0");
            String leader = group.write("acknowledged").name;
            group.isolate(leader);
            TestMember victim = group.get(leader.equals("m1") ? "m2" : "m1");
            for (Path file : Disks.files(group.disk(victim.name), "log_.*")) {
                Disks.corrupt(file, 0.3);
            }
            victim.keys.replace(new KeySet(1, victim.keys.current().trusted(), List.of(), List.of()));
            TestGroup.await("the damage to be found", () -> victim.counter("log_damaged_files_total") > 0);
            group.reconnect("m0");

            assertThat(group.electsSoon()).isFalse();
            group.reconnect(leader);
            assertThat(group.leader().lines()).contains("acknowledged");
        }
    }

    @ParameterizedTest
    @EnumSource
    void refillsAFollowerUnderTheSameLeader(Loss loss) throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String follower = group.othersThan(group.write("first").name).getFirst();
            group.stop(follower);
            Disks.copy(group.disk(follower), group.disk("old-" + follower));
            group.startAll().write("second");
            List<String> lines = group.settledLines();
            group.stop(follower);
            lose(group, follower, loss);

            group.startAll();
            TestGroup.await(
                    "the same lines, with no further write",
                    () -> group.get(follower).lines().equals(lines));
        }
    }

    @Test
    void refillsAWipedMemberFromASnapshotAndBoundsTheLog() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String follower = group.othersThan(group.write("first").name).getFirst();
            group.writeUntilCompacted();
            group.stop(follower);
            assertThat(Disks.files(group.disk(follower), "log_0-.*")).isEmpty();
            assertThat(Disks.files(group.disk(follower), "snapshot.*")).hasSize(2);
            Disks.wipe(group.disk(follower));

            List<String> lines = group.startAll().settledLines();
            assertThat(lines).startsWith("first");
            group.stopAll();
            assertThat(group.startAll().settledLines()).containsSequence(lines);
        }
    }

    @Test
    void oneOfFiveRejoinsWhileAnotherIsGone() throws IOException {
        try (TestGroup group = new TestGroup(root, 5).startAll()) {
            List<String> followers = group.othersThan(group.write("first").name);
            group.stop(followers.get(0));
            group.stop(followers.get(1));
            Disks.wipe(group.disk(followers.get(1)));
            group.start(followers.get(1));
            group.awaitReady();
            group.stop(followers.get(2));

            assertThat(group.settledLines()).startsWith("first");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aGroupOfTwoOutlivesEitherDisk(Loss loss) throws IOException {
        try (TestGroup group = new TestGroup(root, 2).startAll()) {
            group.write("first");
            for (String name : group.names()) {
                group.stop(name);
                Disks.copy(group.disk(name), group.disk("old-" + name));
                group.startAll().write("before-losing-" + name);
                group.stopAll();
                lose(group, name, loss);

                assertThat(group.startAll().settledLines()).contains("first", "before-losing-" + name);
            }
        }
    }

    @Test
    void aDiskFromWhenItsMemberWasAloneFoundsNoSecondGroup() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("first");
            group.stopAll();
            Disks.copy(group.disk("m0"), group.disk("old-m0"));
            group.growByRecovery();
            group.write("acknowledged");
            group.stopAll();
            lose(group, "m0", Loss.ROLLED_BACK);

            group.start("m0");
            assertThat(group.electsSoon()).isFalse();
            assertThat(group.startAll().settledLines()).contains("first", "acknowledged");
        }
    }

    @Test
    void theFirstMemberOfAGrownGroupFoundsNoSecondWhenItsDiskIsReplacedAsItRuns() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("first");
            group.growByRecovery();
            group.settledLines();
            TestMember first = group.get("m0");
            TestMember leader = group.leader();
            first.diskIsFull = true;
            var _ = leader.submit("lost");
            TestGroup.await("it to leave", () -> first.counter("log_faults_total") > 0);
            first.cutFrom = group.othersThan("m0")::contains;
            Disks.wipe(group.disk("m0"));
            first.diskIsFull = false;

            TestGroup.await(
                    "it to wait or to lead",
                    () -> group.status().stream()
                            .anyMatch(it -> it.name().equals("m0")
                                    && (it.leads() || it.news().contains("an answer from m1, m2"))));
            assertThat(first.leads()).isFalse();
            first.cutFrom = _ -> false;
            assertThat(group.settledLines()).contains("first");
        }
    }

    /** It cannot know that it is old, and leads. Other nodes hear only the later history. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImageWithItsOldClusterFileStaysInAnEarlierHistoryThanItsGroup(boolean othersRestart) throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            List<Member> oldFile = growAndPutTheImageBack(group);
            if (othersRestart) {
                group.stopAll();
            }
            group.isolate("m0");
            TestGroup.await("it to lead", group.start("m0", oldFile)::leads);
            group.stop("m0");
            TestMember image = group.start("m0", oldFile);
            TestGroup.await("it to lead", image::leads);
            image.submit("forked").join();
            long historyOfImage = image.historyStart();
            if (othersRestart) {
                group.othersThan("m0").forEach(group::start);
            }

            group.reconnect("m0");
            TestGroup.await("the others to go on", () -> group.get("m1").historyStart() > 0);
            assertThat(historyOfImage).isLessThan(group.get("m1").historyStart());
            group.stop("m0");
            assertThat(group.startAll().settledLines())
                    .contains("first", "acknowledged")
                    .doesNotContain("forked");
        }
    }

    @Test
    void aMemberWhoseLogIsCutBackToBeforeItJoinedStillVotes() throws Exception {
        try (TestGroup group = new TestGroup(root, 2).startAll()) {
            group.write("first " + "x".repeat(TestGroup.SEGMENT_BYTES / 8));
            group.seeds.set(1, TestGroup.newMember("new"));
            group.start("new");
            group.setMembers();
            group.stop("m1");
            group.settledLines();
            group.stopAll();
            Path log = Disks.files(group.disk("new"), "log_.*").getFirst();
            Files.writeString(log, Files.readString(log, ISO_8859_1).replace("first", "burst"), ISO_8859_1);

            assertThat(group.startAll().settledLines().getFirst()).startsWith("first");
        }
    }

    @Test
    void aMemberStopsOnTheDiskOfAnotherCluster() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("staging");
            Provision other = Provision.of(
                    SigningKey.generate(new Random(2)),
                    new Node("m0", List.of(Role.DIRECTORY), "east", Lane.A, false, "", "", Address.ipv4(1, 1), 0, 0));
            TestMember member = group.get("m0");
            member.keys.replace(KeySet.of(other));

            assertThat(member.member.failure())
                    .succeedsWithin(Duration.ofSeconds(20))
                    .asString()
                    .contains("another cluster");
            group.stopAll();
            assertThat(group.startAll().settledLines()).contains("staging");
        }
    }

    @Test
    void aGroupIsNotGrownFromOneMemberOrShrunkToOneWhileItRuns() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("first");
            group.seeds.add(TestGroup.newMember("new"));
            group.start("new");
            assertThatIOException().isThrownBy(group::setMembers).withMessageContaining("stagecast records recover");

            group.seeds.removeLast();
            group.growByRecovery();
            assertThat(group.write("grown").historyStart()).isPositive();
            group.seeds.subList(1, 3).clear();

            assertThatIOException().isThrownBy(group::setMembers).withMessageContaining("stagecast records recover");
            assertThat(group.settledLines()).contains("first", "grown");
        }
    }

    /** Returns the cluster file of the image. Its member is left stopped. */
    private static List<Member> growAndPutTheImageBack(TestGroup group) throws Exception {
        List<Member> oldFile = List.copyOf(group.seeds);
        group.write("first");
        group.stopAll();
        Disks.copy(group.disk("m0"), group.disk("old-m0"));
        group.growByRecovery();
        group.write("acknowledged");
        group.stop("m0");
        group.write("meanwhile");
        lose(group, "m0", Loss.ROLLED_BACK);
        return oldFile;
    }

    /** Its voter may have restarted meanwhile, and have voted again. */
    @Test
    void countsNoVoteThatItAskedForBeforeItsMachineWasSuspended() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String leader = group.write("first").name;
            List<TestMember> heirs =
                    group.othersThan(leader).stream().map(group::get).toList();
            for (TestMember heir : heirs) {
                heir.cutFrom = _ -> {
                    heir.sleptNs.addAndGet(2 * Gate.VOTE_LIFE.toNanos());
                    return false;
                };
            }
            group.stop(leader);
            assertThat(group.electsSoon()).isFalse();

            heirs.forEach(heir -> heir.cutFrom = _ -> false);
            assertThat(group.settledLines()).contains("first");
        }
    }

    /** The two cannot tell this from {@link #keepsAWriteWhoseOnlySoundCopyIsAway}, where to go on would lose a write. */
    @Test
    @KnownIssue("two of three are up")
    void oneOfThreeRejoinsWhileAnotherIsGone() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            List<String> followers = group.othersThan(group.write("first").name);
            followers.forEach(group::stop);
            TestGroup.await("the leader to give up", () -> group.findLeader().isEmpty());
            group.start(followers.getFirst());

            assertThat(group.electsSoon()).as("two of three are up").isTrue();
        }
    }

    private static void lose(TestGroup group, String name, Loss loss) throws IOException {
        switch (loss) {
            case WIPED -> Disks.wipe(group.disk(name));
            case ROLLED_BACK -> Disks.copy(group.disk("old-" + name), group.disk(name));
        }
    }
}
