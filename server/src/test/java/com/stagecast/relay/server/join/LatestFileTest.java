package com.stagecast.relay.server.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.wire.Enrolment;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatestFileTest {
    private static final URI ONE = URI.create("https://one");
    private static final URI TWO = URI.create("https://two");

    private final LatestFile file = new LatestFile();

    @Test
    void takesALaterCopyFromAnyMemberAndNeverGoesBackToOneThatIsBehind() {
        file.offer(TWO, new Enrolment.File("first", 1));
        file.offer(ONE, new Enrolment.File("third", 3));

        assertThat(file.offer(TWO, new Enrolment.File("first", 1))).isFalse();
        assertThat(file.offer(TWO, new Enrolment.File("second", 2))).isFalse();
        assertThat(file.text()).isEqualTo("third");
    }

    @Test
    void doesNotFollowOneMemberBackWhileAnotherKeepsTheLaterCopy() {
        file.offer(ONE, new Enrolment.File("new", 2));
        file.offer(TWO, new Enrolment.File("new", 2));

        assertThat(file.offer(ONE, new Enrolment.File("old", 1))).isFalse();
        assertThat(file.offer(TWO, new Enrolment.File("old", 1))).isTrue();
    }

    @Test
    void aFormerMemberHoldsNothingBack() {
        file.offer(ONE, new Enrolment.File("mistake", 2));
        file.offer(TWO, new Enrolment.File("mistake", 2));

        file.keepOnly(List.of(ONE));

        assertThat(file.offer(ONE, new Enrolment.File("saved", 1))).isTrue();
    }

    @Test
    void followsAnOperatorWhoPutsBackAFileWithAnOldDate() {
        file.offer(ONE, new Enrolment.File("mistake", 2));

        assertThat(file.offer(ONE, new Enrolment.File("saved", 1))).isTrue();
        assertThat(file.text()).isEqualTo("saved");
    }
}
