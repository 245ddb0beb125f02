package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerMachine;

/** One of a room's voices, who take turns of 4 s that overlap by 0.5 s. After its turn it offers silence until its gate has closed. */
final class TurnTaker implements Machine {
    /** The number of a frame of silence. */
    static final int SILENCE = -1;

    private static final long FRAME_NS = Timing.SECOND / Caster.FRAMES_PER_SECOND;
    private static final int TURN_FRAMES = 200;
    private static final int LOUD_FRAMES = TURN_FRAMES + 25;
    private static final int OFFERED_FRAMES = LOUD_FRAMES + 25;

    private final Env env;
    private final SpeakerMachine speaker;
    private final int room;
    private final int cycleFrames;
    private final long offsetNs;
    private int number;

    TurnTaker(Env env, SpeakerMachine speaker, int room, int voice, int voices) {
        this.env = env;
        this.speaker = speaker;
        this.room = room;
        cycleFrames = voices * TURN_FRAMES;
        offsetNs = offsetNs(room, voice, voices);
        number = (int) ((env.nowNs() - offsetNs) / FRAME_NS) + 1;
    }

    /** How many loud frames of this voice are due in a window of time. */
    static long loudFrames(int room, int voice, int voices, long fromNs, long untilNs) {
        long offsetNs = offsetNs(room, voice, voices);
        long count = 0;
        for (long n = Math.ceilDiv(fromNs - offsetNs, FRAME_NS); offsetNs + n * FRAME_NS < untilNs; n++) {
            count += n % ((long) voices * TURN_FRAMES) < LOUD_FRAMES ? 1 : 0;
        }
        return count;
    }

    /** Rooms are spread over the cycle, to the millisecond. */
    private static long offsetNs(int room, int voice, int voices) {
        long cycleMs = FRAME_NS * voices * TURN_FRAMES / Timing.MS;
        return -(room * 7919L % cycleMs * Timing.MS + FRAME_NS * voice * TURN_FRAMES);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        speaker.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        while (dueNs() <= env.nowNs()) {
            int place = number % cycleFrames;
            boolean isLoud = place < LOUD_FRAMES;
            if (place < OFFERED_FRAMES && env.nowNs() - dueNs() < Timing.MAX_AGE_NS / 2) {
                byte[] payload = Payload.of(room, isLoud ? number : SILENCE, dueNs());
                speaker.send(payload, (int) (FRAME_NS / 1000), dueNs(), Track.level(isLoud ? -20 : -80));
            }
            number += place < OFFERED_FRAMES ? 1 : cycleFrames - place;
        }
        return Math.min(dueNs(), speaker.onTick());
    }

    private long dueNs() {
        return offsetNs + number * FRAME_NS;
    }
}
