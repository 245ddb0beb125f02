package com.stagecast.relay.drill.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.drill.fault.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the judge is told of each answer that the API can give about an assignment. */
class BackendTest {
    @Test
    void learnsNothingFromAFailureOrASilentCell() {
        assertThat(read(new Answer.Failed<>(Problem.UNAVAILABLE, ""))).isInstanceOf(Admin.Answer.Unknown.class);
        assertThat(read(found("", 0, List.of("east")))).isInstanceOf(Admin.Answer.Unknown.class);
    }

    @Test
    void tellsAnAssignmentThatNoServerClaimsFromNone() {
        assertThat(read(found("east", 5, List.of())))
                .isEqualTo(new Admin.Answer.Done<>(new Admin.Assignment("east", 5, "")));
        assertThat(read(found("", 0, List.of()))).isEqualTo(new Admin.Answer.Done<>(null));
    }

    private static Answer<Read.Assignment> found(String cell, long generation, List<String> silentCells) {
        return new Answer.Ok<>(new Read.Assignment("ann", cell, generation, "", List.of(), silentCells));
    }

    private static Admin.Answer<Admin.Assignment> read(Answer<Read.Assignment> answer) {
        Operations api = new Operations() {
            @Override
            @SuppressWarnings("unchecked") // it is asked nothing else
            public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
                done.accept((Answer<A>) answer);
            }
        };
        Timer atOnce = new Timer() {
            private long nowNs;

            @Override
            public long nowNs() {
                return nowNs;
            }

            @Override
            public void at(long timeNs, Runnable task) {
                nowNs = timeNs;
                task.run();
            }
        };
        List<Admin.Answer<Admin.Assignment>> answers = new ArrayList<>();
        new Backend(api, atOnce).readAssignment("final", "ann", answers::add);
        return answers.getFirst();
    }
}
