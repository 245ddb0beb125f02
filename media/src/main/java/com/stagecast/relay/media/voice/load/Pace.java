package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * The server's one controller of load. Its state is a <i>step</i>, and each costs less of the CPU and the network than the
 * one before, whether datagrams or bytes are short. Steps 1 to 6 bundle that many frames. Steps 7 to 12 shed: they send
 * 6 frames in 7, then 6 in 8, and so on down to 2 in 8.
 *
 * <p>Its signal is how long audio waits, in this server or in the network that its listeners share. The step rises with
 * the wait and falls when the load would fit a step lower. Admission and the patience that the server asks for follow.
 *
 * <p>Only native listeners report the network's queue. Unless enough of the others bear them out, what is shed for it is
 * <i>confined</i> to them: an edge's listeners keep every frame, and newcomers are let in.
 */
public final class Pace {
    /** How often a voice server does its periodic work. */
    public static final long STEP_NS = 20 * Timing.MS;

    public static final long USUAL_FRAME_NS = 20 * Timing.MS;

    /** Reached on load alone, before anything waits. */
    public static final int USUAL_FRAMES = 3;

    /** Six frames hold audio back by 100 ms, which still leaves time to fail over. */
    public static final int MOST_FRAMES = 6;

    /** 160 ms between datagrams, so that two in a row may come too late within a gap of 500 ms. */
    private static final int LONGEST_CYCLE = 8;

    private static final int LAST_STEP = 12;

    /** Opus has no frames under 2.5 ms. */
    private static final int MOST_AS_ONE = 8;

    /** Long enough for a step to show, in the load and in the wait. */
    private static final long ROUND_NS = 120 * Timing.MS;

    /** What a pass over a busy server's listeners takes, with a hiccup. */
    private static final long USUAL_WAIT_NS = 40 * Timing.MS;

    /** Above a phone link's jitter. */
    static final long USUAL_QUEUE_NS = 60 * Timing.MS;

    private static final double TIGHT_LOAD = 0.7;
    private static final double EASY_LOAD = 0.55;
    private static final double FULL_LOAD = 0.95;

    /** Leaves time for the claims and handshakes that a lost neighbour brings with its listeners. */
    private static final double ADMIT_BELOW_LOAD = 0.8;

    /** Where no larger bundle is left, the rest of the core is for pings, refusals and its own changes of speed. */
    private static final double LAST_RESORT_LOAD = 0.73;

    /** Above this, a backlog hardly drains. */
    private static final double NO_SLACK_LOAD = (ADMIT_BELOW_LOAD + FULL_LOAD) / 2;

    /** Longer than a pause for breath, in which any server is idle. */
    private static final long MEMORY_NS = 3 * Timing.SECOND;

    /** Long enough to try each step from six frames down to the usual three. */
    private static final long NETWORK_MEMORY_NS = 4 * MEMORY_NS;

    /** The size of a frame is averaged over this many datagrams. */
    private static final double DATAGRAMS_AVERAGED = 256;

    public final AudioShare share = new AudioShare();

    private final int leastStep;
    private final int usualStep;
    private final Counter gauge;
    private final Counter overruns;
    private int step;
    private int overrunStep;
    private double cpu;
    private double load; // the same, smoothed
    private double audioLoad; // the part of that which is not joins
    private double measuredSeats;
    private double unmeasured = 1; // the factor by which the listeners outnumber those
    private double frameBytes;
    private boolean rush;
    private long waitNs;
    private long lastWaitNs;
    private long lastQueueNs;
    private long roundNs;
    private boolean roundWasHeldUp;
    private long raisedNs;
    private long loweredNs = Long.MIN_VALUE / 2;
    private long calmSinceNs;
    private long overrunNs = Long.MIN_VALUE / 2;
    private long allOverrunNs = Long.MIN_VALUE / 2;
    private long behindNs = Long.MIN_VALUE / 2;
    private boolean confined;
    private long fullUntilNs;
    private long nowNs;

    /** Takes a fixed number of frames for each datagram, or 0 to bundle by load. */
    public Pace(Counters counters, int fixedFrames) {
        leastStep = Math.max(1, fixedFrames);
        usualStep = fixedFrames == 0 ? USUAL_FRAMES : leastStep;
        step = leastStep;
        gauge = counters.get("frames_per_datagram");
        overruns = counters.get("network_overruns_total");
        setStep(leastStep);
    }

    /** How many frames of this length count as one here, so that short ones cost no more datagrams than usual ones. */
    public static int framesAsOne(int durationUs) {
        return Math.clamp(USUAL_FRAME_NS / 1000 / durationUs, 1, MOST_AS_ONE);
    }

    /** For an edge, which packs as the server bundles. */
    public int framesPerDatagram() {
        return Math.min(step, MOST_FRAMES);
    }

    /** Of how many frames in a row {@link #kept} are sent. */
    public int cycle() {
        return Math.min(step, LONGEST_CYCLE);
    }

    /** Leaving frames out of a datagram saves the network's bytes, and nothing of the CPU. */
    public int kept() {
        return wasCongested() ? kept(step) : Math.max(kept(step), Math.min(cycle(), fit()));
    }

    public boolean sheds() {
        return step > MOST_FRAMES;
    }

    /** How much later than usual audio has lately left. Listeners and bridges are told to allow for it. */
    public long lagNs() {
        return Math.clamp(Math.max(waitNs, lastWaitNs) - USUAL_WAIT_NS / 2, 0, Timing.MAX_AGE_NS / 2);
    }

    /** Whether a wave that has waited this long is late. */
    public static boolean isLate(long waitedNs) {
        return waitedNs > USUAL_WAIT_NS;
    }

    /** Whether work that can wait should. */
    public boolean isTight() {
        return Math.max(cpu, load) > TIGHT_LOAD;
    }

    /** Whether listeners should do without repairs. */
    public boolean isBusy() {
        return sheds() || isCongested() || isLate(lagNs());
    }

    /** The same for an edge's listeners. */
    public boolean isBusyForEdges() {
        return confined ? isLate(lagNs()) : isBusy();
    }

    boolean isConfined() {
        return confined;
    }

    /** Whether the network is full, which explains a listener's doubts and has no room for a second stream. */
    public boolean isCongested() {
        return nowNs - overrunNs < MEMORY_NS;
    }

    /** Whether a newcomer would harm those who are seated, now or after the loss of a machine. */
    public boolean isFull() {
        return nowNs < fullUntilNs;
    }

    /** Whether so many times the listeners would force a larger bundle than the usual one. */
    public boolean lacksTimeFor(double growth) {
        return loadAt(usualStep) * growth > NO_SLACK_LOAD;
    }

    /** Whether audio is late just now, so that a join should wait its turn. */
    public boolean isBehind() {
        return isLate(Math.max(waitNs, lastWaitNs));
    }

    /** Audio has waited this long, to be read or to be sent. */
    public void onWait(long waitedNs) {
        waitNs = Math.max(waitNs, waitedNs);
    }

    public void onFramesSent(int bytesEach, int listeners) {
        share.onAudio(listeners);
        frameBytes += (bytesEach - frameBytes) * listeners / DATAGRAMS_AVERAGED;
    }

    /** More want to join than there is time for. Whatever a larger bundle saves is theirs. */
    public void onRush() {
        rush = true;
    }

    /**
     * Call it every {@link #STEP_NS}.
     *
     * @param newCpu the share of the last moments for which the busiest thread had work
     * @param queueNs how long audio waits in the network, for most listeners
     * @param growth by what factor the loss of the worst machine would multiply the listeners
     */
    public void adapt(double newCpu, long queueNs, double growth, long timeNs) {
        long elapsedNs = Math.min(timeNs - nowNs, ROUND_NS);
        if (isLate(elapsedNs) && !roundWasHeldUp) {
            // The process stood still. Its round starts again, or the one backlog would count as two late rounds.
            roundWasHeldUp = true;
            roundNs = timeNs;
        }
        nowNs = timeNs;
        cpu = newCpu;
        load += (cpu - load) * (double) elapsedNs / (2 * ROUND_NS);
        audioLoad += (cpu * share.next(elapsedNs) - audioLoad) * (double) elapsedNs / (2 * ROUND_NS);
        if (queueNs > USUAL_QUEUE_NS) {
            overruns.add(isCongested() ? 0 : 1);
            // Late reports of one queue say nothing against the steps that were taken to drain it.
            overrunStep = !isCongested() || loweredNs > overrunNs ? step : overrunStep;
            overrunNs = nowNs;
        }
        int wanted = nowNs - raisedNs >= ROUND_NS ? wanted(queueNs) : step;
        if (wanted > step) {
            raisedNs = nowNs;
            setStep(wanted);
        } else if ((isLate(waitNs) && !sheds()) || queueNs > USUAL_QUEUE_NS || !wouldFitOneLower()) {
            calmSinceNs = nowNs;
        } else if (nowNs - calmSinceNs >= calmNeededNs()) {
            loweredNs = nowNs;
            setStep(step - 1);
        }
        if (nowNs == raisedNs || nowNs - roundNs >= ROUND_NS) {
            endRound(queueNs);
        }
        boolean isLastResort = sheds() || (step == MOST_FRAMES && isCongested());
        if ((isLastResort && !confined) || hasNoRoomFor(growth)) {
            // It stays full for as long as it has been, so a rush's own cost is soon forgotten and the speech's is not.
            // A calm network may only mean that a neighbour has shed for both.
            long longestNs = wasCongested() ? NETWORK_MEMORY_NS : MEMORY_NS;
            fullUntilNs = Math.min(nowNs + longestNs, Math.max(nowNs, fullUntilNs) + 2 * elapsedNs);
        }
    }

    /** Call it after each {@link #adapt}, with how long audio is known to wait for most of all who are seated. */
    public void onQueueOfAll(long queueNs) {
        allOverrunNs = queueNs > USUAL_QUEUE_NS ? nowNs : allOverrunNs;
        boolean concernsAll = nowNs - allOverrunNs < NETWORK_MEMORY_NS || nowNs - behindNs < MEMORY_NS;
        confined = !concernsAll && (wasCongested() || (confined && sheds()));
    }

    /** Call it before each {@link #adapt}. A listener shows in the load some three rounds after it was seated. */
    public void onSeats(int seated, int joining) {
        measuredSeats += (seated - measuredSeats) * STEP_NS / (3.0 * ROUND_NS);
        unmeasured = Math.clamp((seated + joining) / Math.max(1, measuredSeats), 1, 1 / ADMIT_BELOW_LOAD);
    }

    private boolean hasNoRoomFor(double growth) {
        double leastLoad = audioLoad / Math.min(LONGEST_CYCLE, fit()) / cost(framesPerDatagram());
        return loadAt(MOST_FRAMES) * growth > ADMIT_BELOW_LOAD || leastLoad * growth * unmeasured > LAST_RESORT_LOAD;
    }

    private int wanted(long queueNs) {
        // What is draining needs no help. One long wait may be a hiccup, which a server with slack makes up.
        long queueExcessNs = queueNs < lastQueueNs ? 0 : queueNs - USUAL_QUEUE_NS;
        boolean hasNoSlack = step >= USUAL_FRAMES && step < MOST_FRAMES && load > NO_SLACK_LOAD;
        long waitExcessNs = waitNs < lastWaitNs ? 0 : (hasNoSlack ? waitNs : lastWaitNs) - USUAL_WAIT_NS;
        if (step >= MOST_FRAMES) {
            // Loss alone sheds nothing: it may be this server's own fault, or that of every phone.
            boolean queued = queueExcessNs > 0 && queueNs > Request.MOST_STRAIN_FROM_LOSS_MS * Timing.MS;
            boolean behind = waitExcessNs > 0 && load > FULL_LOAD && audioLoad > EASY_LOAD;
            behindNs = behind ? nowNs : behindNs;
            return Math.min(LAST_STEP, step + (queued ? 1 + steps(queueExcessNs) : behind ? 1 : 0));
        } else if (queueExcessNs > 0) {
            return MOST_FRAMES; // the network's queue is reported late, and has grown meanwhile
        } else if (waitExcessNs > 0) {
            return Math.min(MOST_FRAMES, step + steps(waitExcessNs));
        }
        // On a full core a lag never drains, however slight.
        boolean isStuck = step >= USUAL_FRAMES && load > FULL_LOAD && waitNs >= lastWaitNs && lagNs() > 0;
        boolean isShort = isStuck
                || (step < usualStep && cpu > TIGHT_LOAD)
                || (usualStep >= USUAL_FRAMES && rush && cpu > EASY_LOAD);
        return isShort ? step + 1 : step;
    }

    private static int steps(long excessNs) {
        return (int) Math.ceilDiv(excessNs, USUAL_WAIT_NS);
    }

    /** The distance between this bound and the one for rising stops the step from flapping. */
    private boolean wouldFitOneLower() {
        double bound = step <= usualStep ? EASY_LOAD : sheds() ? 1 : FULL_LOAD;
        return step > leastStep && load * cost(step - 1) < bound * cost(step);
    }

    /** The dearer a step is to listeners, the sooner it is left. Only trying shows whether the network has room again. */
    private long calmNeededNs() {
        boolean probes = step - 1 <= overrunStep && wasCongested();
        return step <= usualStep || probes ? MEMORY_NS : (sheds() ? 2 : 4) * ROUND_NS;
    }

    /** What the audio's load would be at a step that sheds nothing. */
    private double loadAt(int at) {
        return audioLoad * cost(at) / cost(framesPerDatagram());
    }

    /** Datagrams for each frame that is spoken, at a step. */
    private double cost(int at) {
        int fit = fit();
        return at <= MOST_FRAMES
                ? 1.0 / Math.min(at, fit)
                : (double) Math.ceilDiv(kept(at), fit) / Math.min(at, LONGEST_CYCLE);
    }

    /** How many frames of the usual size a datagram holds. */
    private int fit() {
        return Math.max(1, (int) (AudioCipher.MAX_BODY_BYTES / Math.max(1, frameBytes)));
    }

    private boolean wasCongested() {
        return nowNs - overrunNs < NETWORK_MEMORY_NS;
    }

    private static int kept(int at) {
        return Math.min(at, MOST_FRAMES) - Math.max(0, at - LONGEST_CYCLE);
    }

    private void endRound(long queueNs) {
        lastWaitNs = waitNs;
        lastQueueNs = queueNs;
        waitNs = 0;
        rush = false;
        roundWasHeldUp = false;
        roundNs = nowNs;
    }

    /** The load is restated for the new step. Or a backlog from before it would count against it, and shed frames. */
    private void setStep(int next) {
        double change = audioLoad * (cost(Math.min(next, MOST_FRAMES)) / cost(framesPerDatagram()) - 1);
        load += change;
        audioLoad += change;
        step = next;
        calmSinceNs = nowNs;
        gauge.set(Math.min(step, MOST_FRAMES));
    }
}
