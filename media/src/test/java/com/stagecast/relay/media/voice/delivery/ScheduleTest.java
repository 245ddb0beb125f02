package com.stagecast.relay.media.voice.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private final World world = new World(1);
    private final Env env = world.spawn(Address.ipv4(0x0a000001, 7000));
    private final Sender sender = new Sender(env, 1);
    private final Schedule schedule = new Broadcast(sender, env.random()).schedule;
    private long sequence;

    @Test
    void sendsWholeBundlesAndTheRestOnceItsBundleIsOverdue() {
        Probe wave = started(new Probe(3, 3, false));
        speak(4, 20_000);
        pass(34_000);
        assertThat(wave.bundles).hasToString("[[0, 1, 2]]");

        pass(2000);
        assertThat(wave.bundles).hasToString("[[0, 1, 2], [3]]");
    }

    @Test
    void shortFramesTakeNoMoreSendsThanUsualOnes() {
        Probe wave = started(new Probe(3, 3, true));
        speak(48, 2500);

        assertThat(wave.bundles).extracting(List::size).containsExactly(24, 24);
    }

    @Test
    void aWaveWithFixedCutsCatchesUpOnlyToItsLastCut() {
        speak(4, 20_000);
        Probe wave = started(new Probe(3, 3, true));
        speak(2, 20_000);

        assertThat(wave.bundles).hasToString("[[0, 1, 2], [3, 4, 5]]");
    }

    @Test
    void aWaveThatIsAwayGetsAllThatPiledUpInOneSendWhenItIsBack() {
        Probe wave = started(new Probe(1, 1, false));
        wave.setAway();
        speak(4, 20_000);
        assertThat(wave.bundles).isEmpty();

        wave.onBack(env.nowNs());
        pass(0);
        assertThat(wave.bundles).hasToString("[[0, 1, 2, 3]]");
    }

    @Test
    void eachWaveIsThinnedByItsOwnTempo() {
        Probe thinned = started(new Probe(8, 2, true));
        Probe whole = started(new Probe(5, 5, false));
        speak(10, 20_000);

        assertThat(thinned.bundles).hasToString("[[0, 1], [8, 9]]");
        assertThat(whole.bundles).hasToString("[[0, 1, 2, 3, 4], [5, 6, 7, 8, 9]]");
    }

    private Probe started(Probe wave) {
        schedule.start(wave, Long.MIN_VALUE, env.nowNs());
        pass(0);
        return wave;
    }

    private void speak(int frames, int durationUs) {
        for (int i = 0; i < frames; i++, sequence++) {
            Frame frame = new Frame(
                    1, sequence, false, sequence * durationUs, durationUs, env.nowNs(), Lane.A, 1, new byte[3]);
            schedule.onFrame(new FrameBuffer().set(frame), env.nowNs());
            pass(0);
            pass(durationUs);
        }
    }

    private void pass(long durationUs) {
        world.runFor(durationUs * 1000);
        schedule.onTick(true, env.nowNs());
        sender.queue.sendSlice(1);
    }

    /** A transport that notes the sequences that it is sent. */
    private final class Probe extends Wave implements Tempo {
        final List<List<Long>> bundles = new ArrayList<>();
        private final int cycle;
        private final int kept;
        private final boolean fixedCuts;

        Probe(int cycle, int kept, boolean fixedCuts) {
            super(ScheduleTest.this.schedule, "");
            this.cycle = cycle;
            this.kept = kept;
            this.fixedCuts = fixedCuts;
        }

        @Override
        public int cycle() {
            return cycle;
        }

        @Override
        public int kept() {
            return kept;
        }

        @Override
        protected int size() {
            return 1;
        }

        @Override
        protected Tempo tempo() {
            return this;
        }

        @Override
        protected boolean hasFixedCuts() {
            return fixedCuts;
        }

        @Override
        protected boolean endsBundle(FrameHead frame, int bundle, long nowNs) {
            return (frame.sequence() + 1) % bundle == 0;
        }

        @Override
        protected long send(long from, long to, boolean chained, long promiseNs, long nowNs) {
            if (from < to) {
                bundles.add(schedule.backlog.frames(from, to).stream()
                        .map(Frame::sequence)
                        .toList());
            }
            return to;
        }
    }
}
