package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.listen.AudioCipher;

/** How busy a thread is, how much of that is audio, and what the audio would cost at another of the {@link Steps}. */
final class LoadEstimate {
    /** The size of a frame is averaged over this many datagrams. */
    private static final double DATAGRAMS_AVERAGED = 256;

    private final AudioShare share;
    private int bundle;
    private double cpu;
    private double load;
    private double audioLoad;
    private double frameBytes;

    LoadEstimate(AudioShare share, int bundle) {
        this.share = share;
        this.bundle = bundle;
    }

    /** The share of the last moments for which the thread had work. */
    double cpu() {
        return cpu;
    }

    /** The same, smoothed. */
    double load() {
        return load;
    }

    /** The part of that which is not joins. */
    double audioLoad() {
        return audioLoad;
    }

    /** What that would be at a step that sheds nothing. */
    double audioLoadAt(int step) {
        return audioLoad * cost(step) / cost(bundle);
    }

    /** The same, with datagrams as full as they can be. */
    double leastAudioLoad() {
        return audioLoad / Math.min(Steps.LONGEST_CYCLE, fit()) / cost(bundle);
    }

    /** Datagrams for each frame that is spoken, at a step. */
    double cost(int step) {
        return step <= Steps.MOST_FRAMES
                ? 1.0 / Math.min(step, fit())
                : (double) Math.ceilDiv(Steps.kept(step), fit()) / Steps.cycle(step);
    }

    /** How many frames of the usual size a datagram holds. */
    int fit() {
        return Math.max(1, (int) (AudioCipher.MAX_BODY_BYTES / Math.max(1, frameBytes)));
    }

    void onFramesSent(int bytesEach, int listeners) {
        share.onAudio(listeners);
        frameBytes += (bytesEach - frameBytes) * listeners / DATAGRAMS_AVERAGED;
    }

    void measure(double newCpu, long elapsedNs) {
        cpu = newCpu;
        load += (cpu - load) * (double) elapsedNs / (2 * Steps.ROUND_NS);
        audioLoad += (cpu * share.next(elapsedNs) - audioLoad) * (double) elapsedNs / (2 * Steps.ROUND_NS);
    }

    /** The load is restated for a new bundle. Or a backlog from before it would count against it, and shed frames. */
    void setBundle(int frames) {
        double change = audioLoadAt(frames) - audioLoad;
        load += change;
        audioLoad += change;
        bundle = frames;
    }
}
