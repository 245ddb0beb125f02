package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sim.World;
import java.util.stream.IntStream;

/** A listener who checks that it hears every voice of a {@link Script}, and nothing twice. */
final class Ear implements ListenerEvents {
    private final World world;
    private final Script.Reading reading;
    private final long[] heardNs;
    private long longestGapNs;
    private long heardUpToUs = Long.MIN_VALUE;
    private long lastSequence;
    private long repeats;
    private long frames;
    private long oldestNs;

    /**
     * @param gapMs the longest time without one of the voices
     * @param ageMs that of the oldest frame, if the script tells the world's time
     */
    record Tally(long frames, long repeats, long gapMs, long ageMs) {}

    Ear(World world, Script script) {
        this.world = world;
        reading = script.newReading();
        heardNs = new long[script.voices()];
    }

    @Override
    public void onFrame(Frame frame) {
        frames++;
        Script.Heard heard = reading.of(frame);
        heard.voices().forEach(this::endGap);
        if (!heard.voices().isEmpty()) {
            // A mix is dated by its oldest voice, so its dates may go back within a take.
            boolean jumps = frame.sequence() - lastSequence > Sequencer.MAX_WAITING;
            repeats += jumps && heard.atUs() - Script.FRAME_US / 2 < heardUpToUs ? 1 : 0;
            oldestNs = Math.max(oldestNs, world.nowNs() - heard.atUs() * 1000);
            heardUpToUs = heard.atUs();
            lastSequence = frame.sequence();
        }
    }

    /** Since the last call. */
    Tally tally() {
        IntStream.range(0, heardNs.length).forEach(this::endGap);
        Tally tally = new Tally(frames, repeats, longestGapNs / Timing.MS, oldestNs / Timing.MS);
        oldestNs = 0;
        frames = 0;
        repeats = 0;
        longestGapNs = 0;
        return tally;
    }

    private void endGap(int voice) {
        longestGapNs = Math.max(longestGapNs, world.nowNs() - heardNs[voice]);
        heardNs[voice] = world.nowNs();
    }
}
