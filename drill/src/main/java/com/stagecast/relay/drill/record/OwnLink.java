package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;

/**
 * What one listener's own link and device have done to it, from the link model's record. Time in a burst or a stall is
 * the one thing that is taken off a silence.
 */
public final class OwnLink {
    private static final int MOST_FRAMES_A_DATAGRAM = 3;

    /** Most links never have any, and their listeners are spared a read of memory for each frame. */
    private boolean hasHistory;

    private final Outages outages = new Outages();
    private final Outages stalls = new Outages();

    /** When each change of address made itself felt, until a frame from after it is played. */
    private final List<Long> addressChangesNs = new ArrayList<>();

    private long roundTripNs;
    private long stallFromNs = Long.MIN_VALUE;
    private long stallUntilNs = Long.MIN_VALUE;
    private long earlierStallUntilNs = Long.MIN_VALUE;
    private long addressChangedNs = Long.MIN_VALUE;
    private int lostFrames;
    private int framesInLastDatagram = 1;
    private int framesInThisDatagram;

    public void setRoundTripNs(long ns) {
        roundTripNs = ns;
    }

    /** The link loses everything for this stretch, in one direction or the other. */
    public void onBurst(long fromNs, long untilNs) {
        hasHistory = true;
        outages.add(fromNs, untilNs);
    }

    /** The link or the device holds everything back for this stretch. */
    public void onStall(long fromNs, long untilNs) {
        hasHistory = true;
        outages.add(fromNs, untilNs);
        stalls.add(fromNs, untilNs);
        if (fromNs > stallUntilNs) {
            earlierStallUntilNs = stallUntilNs;
            stallFromNs = fromNs;
        }
        stallFromNs = Math.min(stallFromNs, fromNs);
        stallUntilNs = Math.max(stallUntilNs, untilNs);
    }

    /** What is on its way still arrives, so the silence starts half a round trip later. */
    public void onAddressChange(long nowNs, long linkRoundTripNs) {
        hasHistory = true;
        roundTripNs = linkRoundTripNs;
        addressChangedNs = nowNs + linkRoundTripNs / 2;
        addressChangesNs.add(addressChangedNs);
    }

    public void onAudioDatagram() {
        if (framesInThisDatagram > 0) {
            framesInLastDatagram = Math.min(MOST_FRAMES_A_DATAGRAM, framesInThisDatagram);
            framesInThisDatagram = 0;
        }
    }

    /** A lost datagram is taken to have held as many frames as the last that arrived. That shortens no gap. */
    public void onAudioDatagramLost() {
        lostFrames += framesInLastDatagram;
    }

    /** Since the last frame of speech. */
    int lostFrames() {
        return lostFrames;
    }

    long roundTripNs() {
        return roundTripNs;
    }

    /** The changes of address that a listener has yet to get over. */
    List<Long> addressChangesNs(long nowNs) {
        return !hasHistory || addressChangesNs.isEmpty()
                ? List.of()
                : addressChangesNs.stream().filter(atNs -> atNs <= nowNs).toList();
    }

    /** The end of its last stall, or its last change of address. */
    long disturbedNs() {
        return Math.max(stallUntilNs, addressChangedNs);
    }

    boolean wasStalled(long fromNs, long toNs) {
        return fromNs < earlierStallUntilNs || (fromNs < stallUntilNs && toNs > stallFromNs);
    }

    long outageNs(long fromNs, long toNs) {
        return hasHistory ? outages.sumNs(fromNs, toNs, (startNs, endNs) -> endNs - startNs) : 0;
    }

    /** The same without the speaker's pauses, for a listener that hears each frame this long after its capture. */
    long outageInSpeechNs(long fromNs, long toNs, Script script, long latencyNs) {
        return outages.sumNs(fromNs, toNs, (startNs, endNs) -> script.speechNs(startNs - latencyNs, endNs - latencyNs));
    }

    /** Measures each stall and freeze since the last frame of speech, and gives the sum. */
    long stalledNs(long fromNs, long toNs, LongBinaryOperator measure) {
        return stalls.sumNs(fromNs, toNs, measure);
    }

    void onSpeech(long captureNs, long nowNs) {
        framesInThisDatagram++;
        lostFrames = 0;
        if (!hasHistory) {
            return;
        }
        outages.forgetBefore(nowNs);
        stalls.forgetBefore(nowNs);
        while (!addressChangesNs.isEmpty() && addressChangesNs.getFirst() <= captureNs) {
            addressChangesNs.removeFirst();
        }
    }
}
