package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Caller;
import com.stagecast.relay.raft.net.GroupTls;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Entry;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@RealTime
class OperatorTest {
    @TempDir
    Path root;

    @Test
    void replacesADeadMemberAndSurvivesADiskFromBeforeTheChange() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.write("first");
            group.stop("m0");
            Disks.copy(group.disk("m0"), group.disk("old"));
            group.startAll().writeUntilCompacted();
            group.stop("m2");
            group.seeds.set(2, TestGroup.newMember("new"));
            group.start("new");
            group.leader();
            group.setMembers();
            group.awaitReady();
            group.write("second");
            group.stopAll();
            Disks.copy(group.disk("old"), group.disk("m0"));
            group.startAll().settledLines();
            group.stop("m1");

            assertThat(group.settledLines()).contains("first", "second").doesNotContain(Ledger.RECOVERED);
            assertThat(group.status()).allSatisfy(it -> assertThat(it.members()).hasSameElementsAs(group.seeds));
        }
    }

    @Test
    void aLoneMemberWaitsWhileItsClusterFileListsMoreAndGoesOnWithTheRightFile() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("first");
            group.stopAll();

            TestMember lone = group.start("m0", List.of(group.seeds.getFirst(), TestGroup.newMember("retired")));
            TestGroup.await("the wait to show", () -> !lone.member.trouble().isEmpty());

            assertThat(lone.counter("log_faults_total"))
                    .as("faults of its disk")
                    .isZero();
            assertThat(lone.member.trouble()).contains("records recover", "cluster file");
            assertThat(group.electsSoon()).isFalse();
            lone.file = List.copyOf(group.seeds);
            assertThat(group.write("second").lines()).contains("first");
            assertThat(lone.member.trouble()).isEmpty();
        }
    }

    @Test
    void namesTheMemberThatItWaitsForAndGoesOnWithoutItWhenTold() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            List<String> lines = group.settledLines();
            group.stop("m2");
            group.stop("m1");
            TestMember waiting = group.start("m1");
            TestGroup.await("the wait to show", () -> waiting.counter("log_waits_for:m2") == 1);
            assertThat(group.electsSoon()).isFalse();

            try (GroupAdmin admin = group.admin()) {
                assertThat(admin.stopWaiting()).containsExactly("m2");
            }

            assertThat(waiting.counter("log_waits_for:m2")).isZero();
            group.write("without");
            assertThat(group.startAll().settledLines())
                    .containsSequence(lines)
                    .contains("without")
                    .doesNotContain(Ledger.RECOVERED);
        }
    }

    @Test
    void doesNotStopWaitingForAMemberThatMayHoldWhatAWipedDiskLost() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.settledLines();
            group.stop("m2");
            group.stop("m1");
            Disks.wipe(group.disk("m1"));
            group.start("m1");
            TestGroup.await("both to answer", () -> group.status().size() == 2);

            try (GroupAdmin admin = group.admin()) {
                assertThatThrownBy(admin::stopWaiting).hasMessageContaining("stagecast records recover");
            }
        }
    }

    @Test
    void staysDownWithMostDisksGoneUntilItIsRecovered() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            List<String> lines = group.settledLines();
            group.stopAll();
            Disks.wipe(group.disk("m1"));
            Disks.wipe(group.disk("m2"));
            group.names().forEach(group::start);
            assertThat(group.electsSoon()).isFalse();
            assertThatThrownBy(() -> Reseed.recover(group.disk("m0"), TestMember.GROUP, false))
                    .hasMessageContaining("in use");

            group.stop("m0");
            Reseed.recover(group.disk("m0"), TestMember.GROUP, false);
            assertThat(group.startAll().settledLines()).containsSequence(lines).containsOnlyOnce(Ledger.RECOVERED);
        }
    }

    @Test
    void recoversOntoNewMembersWhenTheOldAreGoneForGood() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.writeUntilCompacted();
            List<String> lines = group.settledLines();
            group.stopAll();
            group.seeds.set(1, TestGroup.newMember("new1"));
            group.seeds.set(2, TestGroup.newMember("new2"));
            Reseed.recover(group.disk("m0"), TestMember.GROUP, false);

            assertThat(group.startAll().settledLines()).containsSequence(lines).containsOnlyOnce(Ledger.RECOVERED);
        }
    }

    @Test
    void recoversFromTheLongestLogWhicheverSurvivorIsNamed() throws IOException {
        try (TestGroup group = new TestGroup(root, 5).startAll()) {
            group.settledLines();
            group.stop("m1");
            group.write("late");
            List<String> lines = group.settledLines();
            group.stopAll();
            for (int i = 2; i < 5; i++) {
                group.seeds.set(i, TestGroup.newMember("new" + i));
            }
            Reseed.recover(group.disk("m1"), TestMember.GROUP, false);

            assertThat(group.startAll().settledLines()).containsSequence(lines).containsOnlyOnce(Ledger.RECOVERED);
        }
    }

    @Test
    void aRestoreThatComesLateReplacesNothingEvenAfterAPowerCut() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.settledLines();
            Archive backup = admin.backup();
            group.stopAll();
            Reseed.restore(group.disk("m0"), TestMember.GROUP, backup);
            group.start("m1");
            group.start("m2");
            TestGroup.await("both to answer", () -> group.status().size() == 2);
            admin.stopWaiting();
            group.write("acknowledged");
            group.stopAll();

            assertThat(group.startAll().settledLines()).contains("acknowledged").doesNotContain(Ledger.RECOVERED);
            assertThat(group.status().getFirst().news()).contains("NOT carried out");
        }
    }

    /** The holder of a draft dies between setting its records aside and adopting it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDraftThatWasLeftIsAdoptedUnlessTheOthersHaveGoneOn(boolean goOn) throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("kept");
            Archive backup = admin.backup();
            group.write("after");
            group.settledLines();
            group.stopAll();
            try (DataDirectory disk = DataDirectory.open(group.disk("m0"), TestMember.GROUP)) {
                long nowMs = System.currentTimeMillis();
                TermIndex start = TermIndex.valueOf(nowMs, Turnover.startIn(nowMs));
                Archive.Origin origin = Archive.Origin.ofHistory(start.getIndex());
                List<ByteString> entries = List.of(ByteString.copyFrom(Entry.BARRIER.with(new byte[0])));
                Reseed files = new Reseed(disk);
                files.makeDraft(
                        nowMs, start, new Archive(backup.group(), origin, new byte[0], backup.state(), entries));
                files.setRecordsAside(start.getIndex());
            }
            if (goOn) {
                group.start("m1");
                group.start("m2");
                TestGroup.await("both to answer", () -> group.status().size() == 2);
                admin.stopWaiting();
                group.settledLines();
                group.stopAll();
            }

            List<String> lines = group.startAll().settledLines();
            assertThat(lines).contains("kept");
            assertThat(lines.contains("after")).isEqualTo(goOn);
        }
    }

    @Test
    void aRecoveryBesideARunningMajorityReplacesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.settledLines();
            group.stop("m2");
            group.write("acknowledged");
            Reseed.recover(group.disk("m2"), TestMember.GROUP, false);

            assertThat(group.startAll().settledLines()).contains("acknowledged").doesNotContain(Ledger.RECOVERED);
            assertThatThrownBy(admin::requireStopped).hasMessageContaining("is running");
        }
    }

    @Test
    void aRestoreWaitsForEveryMemberAndSaysSo() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("first");
            Archive backup = admin.backup();
            group.write("regretted");
            group.settledLines();
            group.stopAll();
            Reseed.restore(group.disk("m0"), TestMember.GROUP, backup);
            group.start("m0");
            group.start("m1");
            TestGroup.await(
                    "the wait to show",
                    () -> group.status().stream().anyMatch(it -> it.news().contains("waits for m2 to start")));

            assertThatThrownBy(admin::stopWaiting).hasMessageContaining("m0 has yet to carry out a restore");
            assertThat(group.startAll().settledLines()).doesNotContain("regretted");
        }
    }

    /** The order is held up for longer than the old member would need to elect itself. It may also be taken back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOnlyMemberWaitsForARestoreThatWasOrderedOnANewOne(boolean takenBack) throws IOException {
        try (TestGroup group = new TestGroup(root, 1).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("kept");
            Archive backup = admin.backup();
            group.write("after");
            group.stopAll();
            group.seeds.addAll(List.of(TestGroup.newMember("new1"), TestGroup.newMember("new2")));
            Reseed.restore(group.disk("new1"), TestMember.GROUP, backup);
            TestMember holder = group.start("new1");
            holder.cutFrom = "new2"::equals;
            group.start("new2");
            group.start("m0");
            TestGroup.await("all to answer", () -> group.status().size() == 3);
            assertThat(group.electsSoon()).isFalse();

            if (takenBack) {
                group.stop("new1");
                Files.delete(group.disk("new1").resolve("order"));
                group.start("new1");
                group.get("m0").file = List.of(group.seeds.getFirst());
                assertThat(group.write("later").lines()).contains("after").doesNotContain(Ledger.RECOVERED);
            } else {
                holder.cutFrom = _ -> false;
                assertThat(group.settledLines()).contains("kept").doesNotContain("after");
            }
        }
    }

    @Test
    void aRestoreOnANewMemberReplacesNothingThatTheOnlyOneWroteSince() throws IOException {
        try (TestGroup group = new TestGroup(root, 1).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("first");
            Reseed.restore(group.disk("new1"), TestMember.GROUP, admin.backup());
            group.stopAll();
            group.startAll().write("acknowledged");
            group.stopAll();
            group.seeds.addAll(List.of(TestGroup.newMember("new1"), TestGroup.newMember("new2")));
            group.names().reversed().forEach(group::start);
            TestGroup.await(
                    "the order to be withdrawn",
                    () -> !group.get("m0").member.trouble().isEmpty()
                            && group.get("new1").counter("log_orders_withdrawn_total") > 0);
            group.get("m0").file = List.of(group.seeds.getFirst());

            assertThat(group.write("later").lines()).contains("acknowledged").doesNotContain(Ledger.RECOVERED);
            assertThat(group.get("new1").counter("log_orders_withdrawn_total")).isOne();
        }
    }

    @Test
    void aLargerGroupWaitsForARestoreThatWasOrderedOnANewMember() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("kept");
            Archive backup = admin.backup();
            group.write("regretted");
            group.stopAll();
            List<String> old = group.names();
            group.seeds.add(TestGroup.newMember("new"));
            Reseed.restore(group.disk("new"), TestMember.GROUP, backup);
            old.forEach(group::start);
            TestGroup.await("them to answer", () -> group.status().size() == 3);
            var _ = group.electsSoon();
            group.start("new");

            assertThat(group.write("later").lines())
                    .as("what the restore was to replace")
                    .doesNotContain("regretted");
        }
    }

    @Test
    void aGroupThatStartsWithoutAMemberWhichOnlyTheFileListsCanBeToldToGoOn() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.write("kept");
            group.stopAll();
            List<String> old = group.names();
            group.seeds.add(TestGroup.newMember("new"));
            old.forEach(group::start);
            TestGroup.await("the wait to show", () -> group.get("m0").counter("log_waits_for:new") == 1);
            try (GroupAdmin admin = group.admin()) {
                admin.stopWaiting();
            }

            assertThat(group.settledLines()).contains("kept");
        }
    }

    @Test
    void ofTwoRestoresOnDifferentMembersTheLaterCounts() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("first");
            Archive wrong = admin.backup();
            group.write("kept");
            Archive right = admin.backup();
            group.write("regretted");
            group.stopAll();
            Reseed.restore(group.disk("m0"), TestMember.GROUP, wrong);
            Reseed.restore(group.disk("m2"), TestMember.GROUP, right);

            assertThat(group.startAll().settledLines()).contains("kept").doesNotContain("regretted");
        }
    }

    @Test
    void membersThatWereGivenUpCannotDisturbTheRecoveredGroup() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.settledLines();
            group.stopAll();
            Reseed.recover(group.disk("m0"), TestMember.GROUP, false);
            group.startAll().settledLines();

            try (PlayedLeader old = new PlayedLeader("lost", group.seeds.getFirst(), 7)) {
                assertThatThrownBy(() -> old.heartbeat(TermIndex.valueOf(7, 30)))
                        .hasMessageContaining("have been replaced");
            }
        }
    }

    @Test
    void aNewcomerFoundsNoSecondGroup() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("first");
            group.seeds.set(0, TestGroup.newMember("new"));
            group.isolate("m0");
            group.start("new");
            TestGroup.await("it to answer", () -> group.status().size() == 1);
            assertThat(group.electsSoon()).isFalse();
            try (GroupAdmin admin = group.admin()) {
                assertThatThrownBy(admin::setMembers).hasMessageContaining("Keep an old member");
            }

            assertThat(group.get("m0").lines()).contains("first");
        }
    }

    /** No newcomer gets the entry that lists it. */
    @ParameterizedTest
    @CsvSource({"2, 3, nobody", "2, 1, follower", "2, 1, leader"})
    void outlivesAPowerCutInAChangeOfMembers(int size, int added, String leaving) throws Exception {
        try (TestGroup group = new TestGroup(root, size).startAll()) {
            TestMember leader = group.write("first");
            List<Member> old = List.copyOf(group.seeds);
            List<Member> wanted = startNewcomers(group, added, leader, leaving);
            Set<Fellows> syncing = ConcurrentHashMap.newKeySet();
            for (Member member : old) {
                TestMember running = group.get(member.name());
                Fellows fellows = fellowsOf(running);
                running.cutFrom = peer -> peer.startsWith("new") && !fellows.lacks(peer);
                running.onSync = () -> syncing.add(fellows);
            }
            // Ratis may begin to sync the change before it takes it for its own, so neither says that the other is
            // done.
            changeMembersUntil(wanted, () -> syncing.stream().anyMatch(fellows -> !fellows.lacks("new0")));
            group.stopAll();

            restartAll(group, old, wanted);
            assertThat(group.write("after").lines()).contains("first");
        }
    }

    @Test
    void outlivesAPowerCutBeforeItsLeaderHasSyncedAChangeOfMembers() throws Exception {
        try (TestGroup group = new TestGroup(root.resolve("group"), 2).startAll()) {
            TestMember leader = group.write("first");
            List<Member> old = List.copyOf(group.seeds);
            List<Member> wanted = startNewcomers(group, 1, leader, "follower");
            AtomicBoolean sent = new AtomicBoolean();
            CompletableFuture<Void> powerIsOff = new CompletableFuture<>();
            Fellows fellows = fellowsOf(leader);
            leader.onSync = () -> {
                LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
                if (!fellows.lacks("new0")) {
                    sent.set(true);
                    powerIsOff.join();
                }
            };
            Path unsynced = root.resolve("unsynced");
            try {
                changeMembersUntil(wanted, sent::get);
                leader.cutFrom = _ -> true;
                group.othersThan(leader.name).forEach(group::stop);
                Disks.copy(group.disk(leader.name), unsynced);
            } finally {
                powerIsOff.complete(null);
            }
            group.stopAll();
            Disks.copy(unsynced, group.disk(leader.name));

            restartAll(group, old, wanted);
            assertThat(group.write("after").lines()).contains("first");
        }
    }

    @Test
    @KnownIssue("a leader after the power cut")
    void butNotOneThatLeavesTheChangeOnlyAtAMemberThatIsLeaving() throws Exception {
        try (TestGroup group = new TestGroup(root.resolve("group"), 2).startAll()) {
            cutThePowerOnceOnlyALeaverHasTheChange(group);

            assertThat(group.electsSoon()).as("a leader after the power cut").isTrue();
        }
    }

    @Test
    void suchAGroupIsRecovered() throws Exception {
        try (TestGroup group = new TestGroup(root.resolve("group"), 2).startAll()) {
            TestMember leader = cutThePowerOnceOnlyALeaverHasTheChange(group);
            group.stopAll();
            group.seeds.removeIf(
                    member -> member.name().startsWith("m") && !member.name().equals(leader.name));

            Reseed.recover(group.disk(leader.name), TestMember.GROUP, false);

            assertThat(group.startAll().write("after").lines()).contains("first");
        }
    }

    /** The leader's disk is then put back from an image, and all start again. Returns that leader. */
    private TestMember cutThePowerOnceOnlyALeaverHasTheChange(TestGroup group) throws IOException {
        TestMember leader = group.write("first");
        List<Member> old = List.copyOf(group.seeds);
        Path leaver = group.disk(group.othersThan(leader.name).getFirst());
        List<Member> wanted = startNewcomers(group, 1, leader, "follower");
        Disks.copy(group.disk(leader.name), root.resolve("image"));
        leader.syncTime = Duration.ofMillis(200);
        for (Member member : old) { // either may lead by the time of the change
            TestMember running = group.get(member.name());
            Fellows fellows = fellowsOf(running);
            // A leader that resigns with the change in its log needs the newcomer's vote.
            running.cutFrom = peer -> peer.startsWith("new") && !fellows.lacks(peer) && running.isElected();
        }
        changeMembersUntil(wanted, () -> Disks.logHolds(leaver, "new0"));
        group.stopAll();
        Disks.copy(root.resolve("image"), group.disk(leader.name));
        restartAll(group, old, wanted);
        return leader;
    }

    @Test
    void aGroupOfTwoOutlivesAnImageFromBeforeItsOtherMemberJoined() throws Exception {
        try (TestGroup group = new TestGroup(root.resolve("group"), 2).startAll()) {
            group.write("first");
            group.stopAll();
            Disks.copy(group.disk("m0"), root.resolve("image"));
            group.startAll().write("second");
            group.seeds.set(1, TestGroup.newMember("new"));
            group.start("new");
            group.setMembers();
            group.stop("m1");
            group.write("third");
            group.stopAll();

            Disks.copy(root.resolve("image"), group.disk("m0"));

            assertThat(group.startAll().settledLines()).contains("first", "second", "third");
        }
    }

    /** Returns the members that the group is to have. */
    private static List<Member> startNewcomers(TestGroup group, int count, TestMember leader, String leaving) {
        List<Member> wanted = new ArrayList<>(group.seeds);
        wanted.removeIf(member -> leaving.equals(member.name().equals(leader.name) ? "leader" : "follower"));
        for (int i = 0; i < count; i++) {
            wanted.add(TestGroup.newMember("new" + i));
            group.seeds.add(wanted.getLast());
            group.start("new" + i, wanted);
        }
        return wanted;
    }

    private static Fellows fellowsOf(TestMember member) {
        CompletableFuture<Fellows> fellows = new CompletableFuture<>();
        member.consult(fellows::complete);
        return fellows.join();
    }

    /** An election fails the command, which is then given again, as an operator would. */
    private static void changeMembersUntil(List<Member> wanted, BooleanSupplier moment) {
        try (GroupAdmin admin = new GroupAdmin(
                TestMember.identity(TestMember.CLUSTER_KEY, "operator", TestMember.GROUP), TestMember.GROUP, wanted)) {
            FutureTask<Void> command = new FutureTask<>(() -> {
                while (true) {
                    try {
                        admin.setMembers();
                        return null;
                    } catch (IOException refused) {
                        Thread.sleep(200);
                        if (moment.getAsBoolean()) {
                            throw refused;
                        }
                    }
                }
            });
            Thread.startVirtualThread(command);
            try {
                TestGroup.await("the change to be logged", moment);
            } finally {
                command.cancel(true);
            }
        }
    }

    private static void restartAll(TestGroup group, List<Member> old, List<Member> wanted) {
        old.stream().filter(member -> !wanted.contains(member)).forEach(member -> group.start(member.name(), old));
        wanted.forEach(member -> group.start(member.name(), wanted));
    }

    @Test
    void goesOnWritingWhileItWaitsForANewcomerThatIsSilent() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll();
                Caller caller = new Caller(GroupTls.of(
                        TestMember.identity(TestMember.CLUSTER_KEY, "operator", TestMember.GROUP), TestMember.GROUP))) {
            TestMember leader = group.write("first");
            List<Member> grown = List.of(group.seeds.getFirst(), TestGroup.newMember("new"));
            byte[] request =
                    new Writer().list(grown, (out, member) -> member.write(out)).toBytes();
            CompletableFuture<byte[]> change =
                    caller.call(grown.getFirst(), Call.SET_MEMBERS, request, Duration.ofSeconds(5));

            while (!change.isDone()) {
                assertThat(leader.submit("meanwhile").join()).isInstanceOf(Outcome.Applied.class);
            }
        }
    }

    @Test
    void aMemberThatIsCutOffDoesNotPassForWell() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember cut = group.get("m0");
            cut.cutFrom = peer -> peer.startsWith("m");
            TestGroup.await("it to lose its leader", () -> !cut.member.isReady());

            assertThat(group.status().getFirst().led()).isFalse();
        }
    }

    @Test
    void refusesToGiveAMemberAnotherAddress() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.stop("m2");
            group.write("first");
            group.seeds.set(2, TestGroup.newMember("m2"));
            group.start("m2");

            assertThatThrownBy(group::setMembers).hasMessageContaining("m2 has another address");
        }
    }

    @Test
    void anOnlyMemberThatHasMovedIsBackedUpAndAfterARecoveryGrows() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            group.write("first");
            group.stopAll();
            group.seeds.set(0, TestGroup.newMember("m0"));
            group.startAll().leader();
            try (GroupAdmin admin = group.admin()) {
                assertThat(admin.backup().state().toStringUtf8()).contains("first");
            }

            group.stopAll();
            group.seeds.addAll(List.of(TestGroup.newMember("new1"), TestGroup.newMember("new2")));
            Reseed.recover(group.disk("m0"), TestMember.GROUP, false);
            assertThat(group.startAll().settledLines()).contains("first");
        }
    }

    @Test
    void aSurvivorFindsTheOneThatWasRestoredAtAnotherAddress() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.writeUntilCompacted();
            group.stopAll();
            group.seeds.set(0, TestGroup.newMember("m0"));
            Reseed.recover(group.disk("m0"), TestMember.GROUP, false);
            group.startAll().settledLines();
            group.stop("m1");

            assertThat(group.settledLines()).contains(Ledger.RECOVERED);
        }
    }

    @Test
    @KnownIssue("the write that only the dead member and the image's disk had")
    void stopWaitingLosesNothingThoughADiskWasPutBack() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.settledLines();
            group.stopAll();
            Disks.copy(group.disk("m1"), group.disk("image"));
            group.startAll().stop("m2");
            group.write("acknowledged");
            group.stopAll();
            Disks.copy(group.disk("image"), group.disk("m1"));
            group.start("m1");
            group.start("m2");
            TestGroup.await("both to answer", () -> group.status().size() == 2);

            admin.stopWaiting();

            assertThat(group.settledLines())
                    .as("the write that only the dead member and the image's disk had")
                    .contains("acknowledged");
        }
    }

    @Test
    void doesNotCountADiskThatWasStillBeingFilledAsWhole() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.settledLines();
            group.stopAll();
            // It starts empty, gets part of the log, and is stopped before it has caught up.
            Disks.copy(group.disk("m1").resolve("ratis"), group.disk("part"));
            Disks.wipe(group.disk("m1"));
            group.start("m1");
            TestGroup.await("it to answer", () -> group.status().size() == 1);
            group.stop("m1");
            Disks.copy(group.disk("part"), group.disk("m1").resolve("ratis"));
            group.start("m0");
            group.start("m1");
            TestGroup.await("both to answer", () -> group.status().size() == 2);

            assertThatThrownBy(admin::stopWaiting).hasMessageContaining("no majority");
        }
    }

    @Test
    void aBackupRestoredOnOneMemberReplacesTheStateOfAll() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("kept");
            Archive backup = admin.backup();
            group.write("regretted");
            group.stopAll();
            Reseed.restore(group.disk("m1"), TestMember.GROUP, backup);

            List<String> lines = group.startAll().settledLines();
            assertThat(lines).containsSubsequence("kept", Ledger.RECOVERED).doesNotContain("regretted");
            group.stopAll();
            assertThat(group.startAll().settledLines()).containsSequence(lines);
            assertThat(group.names()).allMatch(name -> group.get(name).counter("log_damaged_files_total") == 0);
            for (String name : group.names()) {
                assertThat(Disks.files(group.disk(name).resolve("set-aside"), "log_.*"))
                        .as("what %s had", name)
                        .isNotEmpty();
            }
        }
    }
}
