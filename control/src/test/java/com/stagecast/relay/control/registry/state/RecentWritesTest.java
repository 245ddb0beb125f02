package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    /** The second release logged a forced drain as a plain one. */
    @Test
    void aDrainThatWasLoggedWithoutItsForceGetsItsFirstAnswerAgain() {
        for (Result first : List.of(new Result.Changed(7), new Result.Refused(Problem.NOT_FOUND, "no such cell"))) {
            assertThat(forcedAfter(first)).isEqualTo(first);
        }
    }

    @Test
    void aDrainThatWasInConflictIsNotForcedUnderItsKey() {
        assertThat(forcedAfter(new Result.Refused(Problem.CONFLICT, "no other cell")))
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refused -> assertThat(refused.problem()).isEqualTo(Problem.REQUEST_ID_REUSED));
    }

    private static Result forcedAfter(Result first) {
        RecentWrites writes = new RecentWrites();
        writes.once(drain(false), () -> first);
        return writes.once(drain(true), () -> new Result.Changed(8));
    }

    private static Command.Call drain(boolean force) {
        return new Command.Call(0, new UUID(1, 1), 0, new Write.Drain(Write.Target.CELL, "east", 1000, force));
    }
}
