package com.stagecast.relay.protocol.env;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnLockTest {
    private final TurnLock lock = new TurnLock(0);

    @Test
    void aHelperGetsOnlyATurnThatIsOverdueAndThenKeepsItsTimeUntilTheOwnerIsBack() {
        lock.tryLockAsOwner();
        assertThat(lock.tryLockAsHelper(50 * MS)).as("in the owner's turn").isFalse();
        lock.unlock(50 * MS, 70 * MS);
        lock.onTask(60 * MS);

        assertThat(lock.tryLockAsHelper(61 * MS)).isFalse();
        assertThat(lock.tryLockAsHelper(62 * MS)).isTrue();
        lock.unlock(62 * MS, 63 * MS);
        assertThat(lock.helpAtNs(62 * MS)).isEqualTo(63 * MS);
        assertThat(lock.tryLockAsHelper(63 * MS)).isTrue();

        assertThat(lock.tryLockAsOwner()).isFalse();
        assertThat(lock.helpAtNs(63 * MS)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aStallInASendIsRememberedForASecond() {
        lock.onSent(100 * MS, 220 * MS);
        lock.onSent(300 * MS, 301 * MS);
        assertThat(lock.sendDelayNs(1200 * MS)).isEqualTo(120 * MS);

        lock.onSent(1300 * MS, 1301 * MS);
        assertThat(lock.sendDelayNs(1301 * MS)).isEqualTo(MS);
    }
}
