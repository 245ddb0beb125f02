package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.registry.state.RecentWrites.Done;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What members of release 0.4.0 saved, after whatever happened to them. */
class StaleAnswersTest {
    private static final Result SHORT = new Result.Changed(1);

    /** About 2,000 of these fill a member. */
    private static final Result LONG = new Result.Refused(Problem.CONFLICT, "x".repeat(16_000));

    /** Keeps its answers as that release did, where loading a snapshot left the queue as it was. */
    private static final class OldMember {
        final Set<UUID> ids = new HashSet<>();
        final Queue<Done> queue = new ArrayDeque<>();
        long bytes;
        boolean hasSpentKeys;

        OldMember answer(List<Done> answers) {
            for (Done done : answers) {
                add(done);
                while (ids.size() > RecentWrites.KEPT || bytes > RecentWrites.KEPT_BYTES) {
                    Done oldest = queue.remove();
                    ids.remove(oldest.id);
                    bytes -= oldest.result.length;
                    hasSpentKeys = true;
                }
            }
            return this;
        }

        OldMember load(OldMember author) {
            ids.clear();
            bytes = 0;
            author.queue.forEach(this::add);
            hasSpentKeys = author.hasSpentKeys;
            return this;
        }

        OldMember restarted() {
            return new OldMember().load(this);
        }

        private void add(Done done) {
            ids.add(done.id);
            queue.add(done);
            bytes += done.result.length;
        }

        List<Done> mended() {
            RecentWrites writes = new RecentWrites();
            if (hasSpentKeys) {
                writes.spent.add(new UUID(0, 0));
            }
            Table<Done> table = writes.table(new LostVersions());
            table.replace().accept(List.copyOf(queue));
            List<Done> kept = new ArrayList<>();
            table.copy().get().forEach(kept::add);
            return kept;
        }
    }

    @Test
    void membersThatCaughtUpAndRestartedInAnyOrderHaveTheSameAnswers() {
        List<Done> history = answers(0, 2600, LONG);
        for (int seed = 0; seed < 40; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int written = random.nextInt(300, 2400);
            List<OldMember> members = new ArrayList<>();
            for (int each = 0; each < 3; each++) {
                members.add(new OldMember().answer(history.subList(0, written)));
            }
            for (int step = 0; step < 8; step++) {
                int away = random.nextInt(3);
                List<Done> missed = history.subList(written, written += random.nextInt(25));
                members.stream().filter(each -> each != members.get(away)).forEach(each -> each.answer(missed));
                OldMember back = members.get(away).restarted();
                OldMember leader = members.get((away + random.nextInt(1, 3)) % 3);
                members.set(away, random.nextBoolean() ? back.load(leader) : back.answer(missed));
            }

            List<UUID> sound = idsOf(new OldMember().answer(history.subList(0, written)).queue);
            for (OldMember member : members) {
                assertThat(idsOf(member.mended())).as("seed " + seed).isEqualTo(sound);
            }
        }
    }

    @Test
    void aBackupKeepsTheAnswersThatTheLostWritesHadPushedOut() {
        List<Done> backup = answers(0, 100, SHORT);
        OldMember member = new OldMember().answer(backup).answer(answers(100, RecentWrites.KEPT + 50, SHORT));

        member.load(new OldMember().answer(backup));

        assertThat(idsOf(member.mended())).endsWith(idsOf(backup).toArray(UUID[]::new));
    }

    @Test
    void aLostAnswerThatNamesNoVersionIsLeftOutHoweverOftenTheMemberHadCaughtUp() {
        List<Done> backup = answers(0, RecentWrites.KEPT / 2, SHORT);
        OldMember sound = new OldMember().answer(backup);
        OldMember member = new OldMember().answer(backup).load(sound).load(sound);

        member.answer(answers(-1, 0, LONG)).load(sound);

        assertThat(idsOf(member.mended())).isEqualTo(idsOf(backup));
    }

    @Test
    @KnownIssue("stale answers")
    void aFullMemberKeepsNoLostAnswerThatNamesNoVersion() {
        List<Done> backup = answers(0, 1500, LONG);
        OldMember sound = new OldMember().answer(backup);
        OldMember member = new OldMember().answer(backup).load(sound);

        member.answer(answers(-1, 0, LONG)).load(sound);

        assertThat(idsOf(member.mended())).as("stale answers").isEqualTo(idsOf(backup));
    }

    @Test
    @KnownIssue("stale answers")
    void aFullMemberKeepsNoShortAnswerFromBeforeALongAbsence() {
        List<Done> before = answers(0, 1, SHORT);
        OldMember leader = new OldMember().answer(before).answer(answers(1, 2600, LONG));

        OldMember member = new OldMember().answer(before).load(leader);

        assertThat(idsOf(member.mended())).as("stale answers").isEqualTo(idsOf(leader.queue));
    }

    private static List<Done> answers(int from, int to, Result result) {
        return IntStream.range(from, to)
                .mapToObj(key -> new Done(new UUID(0, key), 0, result))
                .toList();
    }

    private static List<UUID> idsOf(Collection<Done> answers) {
        return answers.stream().map(done -> done.id).toList();
    }
}
