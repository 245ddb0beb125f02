package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Picks the one of the {@link Steps} at which a thread sends: how much it bundles, or sheds.
 *
 * <p>Its signal is how long audio waits in this server. The step rises with the wait and falls when the load would fit a step lower.
 * {@link Headroom} and the patience that the server asks for follow. It never sheds for the network: a {@link Downlink} does that for
 * each listener.
 */
public final class Pace {
    /** How often a voice server does its periodic work. */
    public static final long STEP_NS = 20 * Timing.MS;

    public static final long USUAL_FRAME_NS = 20 * Timing.MS;

    /** Reached on load alone, before anything waits. */
    public static final int USUAL_FRAMES = 3;

    public static final int MOST_FRAMES = Steps.MOST_FRAMES;

    /** Opus has no frames under 2.5 ms. */
    private static final int MOST_AS_ONE = 8;

    /** What a pass over a busy server's listeners takes, with a hiccup. */
    private static final long USUAL_WAIT_NS = 40 * Timing.MS;

    private static final double TIGHT_LOAD = 0.7;
    private static final double EASY_LOAD = 0.55;

    /** Below this, a larger bundle would free too little to be worth its delay. */
    private static final double SLIGHT_LOAD = 0.25;

    private static final double FULL_LOAD = 0.95;

    /** Above this, a backlog hardly drains. */
    static final double NO_SLACK_LOAD = 0.875;

    /** Longer than a pause for breath, in which any server is idle. */
    static final long MEMORY_NS = 3 * Timing.SECOND;

    /** One listener in this many, with every frame, takes what all of them took at the last step of shedding. */
    private static final int FEW_IN = Steps.cycle(Steps.LAST) / Steps.kept(Steps.LAST);

    public final AudioShare share = new AudioShare();

    final LoadEstimate estimate;
    final int usualStep;

    private final int fixedStep;
    private final Counter overruns;
    private int leastStep;
    private int step;
    private int crowd; // the most listeners since its link was found full
    private long datagramsSent;

    private long rushNs = Long.MIN_VALUE / 2;
    private long rushUntilNs = Long.MIN_VALUE;
    private long browserSeatedNs = Long.MIN_VALUE / 2;
    private long waitNs;
    private long lastWaitNs;
    private long roundNs;
    private boolean roundWasHeldUp;
    private long raisedNs;
    private long calmSinceNs;
    private long overrunNs = Long.MIN_VALUE / 2;
    private long suspectNs = Long.MIN_VALUE / 2;
    private long inVainNs = Long.MIN_VALUE / 2;
    private long queuedNs = Long.MIN_VALUE / 2;
    private long queuedSinceNs = queuedNs;
    private long notFullNs;
    private long allOverrunNs = Long.MIN_VALUE / 2;
    private long saturatedNs = Long.MIN_VALUE / 2;
    private OwnLink link = OwnLink.CALM;
    private boolean isSlowMachine;
    private boolean hasHelp;
    private boolean mayShed = true;
    private long nowNs;

    /** Takes a fixed number of frames for each datagram, or 0 to bundle by load. */
    public Pace(Counters counters, int fixedFrames) {
        fixedStep = Math.max(1, fixedFrames);
        leastStep = fixedStep;
        usualStep = fixedFrames == 0 ? USUAL_FRAMES : leastStep;
        estimate = new LoadEstimate(share, leastStep);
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
        return Steps.cycle(step);
    }

    /** Leaving frames out of a datagram saves nothing of the CPU. */
    public int kept() {
        return Math.max(Steps.kept(step), Math.min(cycle(), estimate.fit()));
    }

    /** The step at which an edge sheds for a full network, or 0. */
    int networkStep() {
        return isCongestedForAll() && link.step() > MOST_FRAMES ? link.step() : 0;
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
        return Math.max(estimate.cpu(), estimate.load()) > TIGHT_LOAD;
    }

    /** Whether listeners should do without repairs. */
    public boolean isBusy() {
        return sheds() || isCongested() || isLate(lagNs());
    }

    /** The same for an edge's listeners. */
    public boolean isBusyForEdges() {
        return sheds() || isCongestedForAll() || isLate(lagNs());
    }

    /** Whether the server's own link is full, which explains a listener's doubts and has no room for a second stream. */
    public boolean isCongested() {
        return nowNs - overrunNs < MEMORY_NS;
    }

    boolean isCongestedForAll() {
        return nowNs - allOverrunNs < MEMORY_NS;
    }

    /** See {@link OwnLink#warns}. */
    public boolean lacksBandwidth() {
        return isCongested() || link.warns();
    }

    /** Those whom this server covers for another get its audio late too. */
    public void onCoverInVain() {
        inVainNs = nowNs;
    }

    public boolean hasCoveredInVain() {
        return nowNs - inVainNs < MEMORY_NS;
    }

    /** Whether slow listeners are thinned. They are not while the server or its own link seems to be the cause, and standbys can help. */
    public boolean mayThin() {
        return !isAloneInTrouble();
    }

    /** Whether listeners should be slow to ask for help. A stall counts as load, but is no reason to spare standbys that have time. */
    public boolean isNearlyFull() {
        return isTight() && !isAloneInTrouble();
    }

    private boolean isAloneInTrouble() {
        return hasHelp && nowNs - suspectNs <= Timing.SECOND;
    }

    /** One late round may be the backlog of a stall, which is over. */
    public Strain.Delivery delivery() {
        if (queuedNs == nowNs || isLate(Math.min(waitNs, lastWaitNs) - USUAL_WAIT_NS)) {
            return Strain.Delivery.LATE;
        }
        return sheds() || recoversFromQueue() ? Strain.Delivery.RECOVERING : Strain.Delivery.ON_TIME;
    }

    /**
     * A queue is given as long again as it has lasted, so the short one of a stall is soon forgotten. Listeners are patient with a server
     * whose link was full, so its cover lasts until they have surely heard that it no longer is.
     */
    private boolean recoversFromQueue() {
        long longestNs = MEMORY_NS + Timing.MAX_AGE_NS;
        return nowNs - queuedNs
                < (overrunNs >= queuedSinceNs ? longestNs : Math.min(longestNs, queuedNs - queuedSinceNs));
    }

    /** See {@link Outlook#hasHelp}. */
    public void setHasHelp(boolean has) {
        hasHelp = has;
    }

    /** See {@link Outlook#isSlowMachine}. */
    public void setSlowMachine(boolean isSlow) {
        isSlowMachine = isSlow;
    }

    public boolean isSlowMachine() {
        return isSlowMachine;
    }

    public boolean hasHelp() {
        return hasHelp;
    }

    /** See {@link Outlook#mayShed}. */
    public void setMayShed(boolean may) {
        mayShed = may;
    }

    /** See {@link Outlook#leastFrames}. */
    public void setLeastFrames(int frames) {
        leastStep = Math.max(fixedStep, frames);
        if (step < leastStep) {
            setStep(leastStep);
        }
    }

    /** Whether audio has been late for two rounds running in the largest bundles, so that only fewer joins can help it. */
    public boolean staysBehind() {
        return step >= MOST_FRAMES && isLate(Math.min(waitNs, lastWaitNs));
    }

    /** Whether audio is late just now. */
    public boolean isBehind() {
        return isLate(Math.max(waitNs, lastWaitNs));
    }

    /** Whether the thread has no time to spare, and its audio is late although it bundles all that it can. */
    private boolean isSaturated() {
        return step >= MOST_FRAMES && estimate.cpu() > FULL_LOAD && isBehind();
    }

    /**
     * How much longer than a wave's usual time its listeners are to wait for it. A thread that sheds for lack of CPU asks
     * for more than a frame's life, which tells them that no request would help.
     */
    public long patienceNs() {
        return isOverloaded() ? Timing.MAX_AGE_NS + Math.min(2 * Math.max(waitNs, lastWaitNs), Timing.SECOND) : lagNs();
    }

    /** Whether it sheds for lack of CPU. */
    public boolean isOverloaded() {
        return sheds() && wasSaturated();
    }

    /** Of audio and beacons, so far. */
    public long datagramsSent() {
        return datagramsSent;
    }

    public void onWaveSent(int listeners) {
        datagramsSent += listeners;
    }

    /** Audio has waited this long, to be read or to be sent. */
    public void onWait(long waitedNs) {
        waitNs = Math.max(waitNs, waitedNs);
    }

    public void onFramesSent(int bytesEach, int listeners) {
        estimate.onFramesSent(bytesEach, listeners);
    }

    /**
     * More want to join than there is time for, and whatever a larger bundle saves is theirs. Other threads shake their hands, so this
     * one may look idle on cores that are full.
     */
    public void onRush() {
        rushUntilNs = nowNs - browserSeatedNs < Timing.SECOND ? rushUntilNs : nowNs + Timing.SECOND;
        rushNs = nowNs;
    }

    /** A browser's join costs five times an app's, so their rush lasts too long to delay everybody with larger bundles. */
    void onBrowserSeated() {
        browserSeatedNs = nowNs;
        rushUntilNs = Long.MIN_VALUE;
    }

    /** Doors send a crowd to the emptier servers, so those that hold the sessions which it left may see no rush themselves. */
    public void onRushInCell() {
        rushNs = nowNs;
    }

    /** Whether joins have had to wait so lately that many who are seated may be the sessions which those left behind. */
    public boolean wasRushed() {
        return nowNs - rushNs < Request.LEASE_MS * Timing.MS;
    }

    /**
     * Call it every {@link #STEP_NS}.
     *
     * @param newCpu the share of the last moments for which the busiest thread had work
     */
    public void adapt(double newCpu, OwnLink newLink, long timeNs) {
        long elapsedNs = Math.min(timeNs - nowNs, Steps.ROUND_NS);
        if (isLate(elapsedNs) && !roundWasHeldUp) {
            // The process stood still. Its round starts again, or the one backlog would count as two late rounds.
            roundWasHeldUp = true;
            roundNs = timeNs;
        }
        boolean wasQueued = queuedNs == nowNs;
        nowNs = timeNs;
        estimate.measure(newCpu, elapsedNs);
        saturatedNs = isSaturated() ? nowNs : saturatedNs;
        // Listeners take the time that a slow wave needs for a queue.
        link = wasSaturated() && !isCongested() ? OwnLink.CALM : newLink;
        suspectNs = link.isSuspect() || isBehind() ? nowNs : suspectNs;
        if (link.queueNs() > 0) {
            queuedSinceNs = wasQueued || recoversFromQueue() ? queuedSinceNs : nowNs;
            queuedNs = nowNs;
        }
        crowd = isCongested() ? Math.max(crowd, link.listeners()) : 0;
        if (link.listeners() * FEW_IN < crowd) { // Those who filled it have gone.
            overrunNs = Long.MIN_VALUE / 2;
            allOverrunNs = overrunNs;
        }
        // A host that stalls holds everybody up too. While standbys can help, there is time to see which it is.
        notFullNs = link.isFull() ? notFullNs : nowNs;
        if (link.isFull() && (!hasHelp || isCongested() || nowNs - notFullNs >= Downlink.PATIENCE_NS)) {
            overruns.add(isCongested() ? 0 : 1);
            overrunNs = nowNs;
            allOverrunNs = link.isFullForAll() ? nowNs : allOverrunNs;
        }
        int wanted = nowNs - raisedNs >= Steps.ROUND_NS ? wanted() : step;
        if (wanted > step) {
            raisedNs = nowNs;
            setStep(wanted);
        } else if ((isLate(waitNs) && !sheds())
                || ((isCongested() || link.isRushed() || link.queueNs() > 0) && !sheds())
                || !wouldFitOneLower()) {
            calmSinceNs = nowNs;
        } else if (nowNs - calmSinceNs >= calmNeededNs()) {
            setStep(step - 1);
        }
        if (nowNs == raisedNs || nowNs - roundNs >= Steps.ROUND_NS) {
            endRound();
        }
    }

    private int wanted() {
        // What is draining needs no help. One long wait may be a hiccup, which a server with slack makes up.
        boolean hasNoSlack = step >= USUAL_FRAMES && step < MOST_FRAMES && estimate.load() > NO_SLACK_LOAD;
        long waitExcessNs = waitNs < lastWaitNs ? 0 : (hasNoSlack ? waitNs : lastWaitNs) - USUAL_WAIT_NS;
        if (step >= MOST_FRAMES) {
            // A rush of joins passes, and is no reason to shed, until frames wait so long that they are lost anyway.
            boolean lasts = estimate.audioLoad() > EASY_LOAD || Math.min(waitNs, lastWaitNs) > Timing.MAX_AGE_NS / 2;
            boolean behind = waitExcessNs > 0 && estimate.load() > FULL_LOAD && lasts;
            return Math.min(Steps.LAST, step + (behind && mayShed ? 1 : 0));
        } else if (isCongested() || link.isRushed()) {
            return MOST_FRAMES;
        } else if (waitExcessNs > 0) {
            return Math.min(MOST_FRAMES, step + steps(waitExcessNs));
        }
        // On a full core a lag never drains, however slight.
        boolean isStuck = step >= USUAL_FRAMES && estimate.load() > FULL_LOAD && waitNs >= lastWaitNs && lagNs() > 0;
        if (usualStep >= USUAL_FRAMES && nowNs < rushUntilNs && estimate.cpu() > SLIGHT_LOAD) {
            return Math.max(step + 1, usualStep);
        }
        return isStuck || (step < usualStep && estimate.cpu() > TIGHT_LOAD) ? step + 1 : step;
    }

    private static int steps(long excessNs) {
        return (int) Math.ceilDiv(excessNs, USUAL_WAIT_NS);
    }

    /** The distance between this bound and the one for rising stops the step from flapping. */
    private boolean wouldFitOneLower() {
        double bound =
                nowNs < rushUntilNs && !sheds() ? SLIGHT_LOAD : step <= usualStep ? EASY_LOAD : sheds() ? 1 : FULL_LOAD;
        return step > leastStep && estimate.load() * estimate.cost(step - 1) < bound * estimate.cost(step);
    }

    /** The dearer a step is to listeners, the sooner it is left. */
    private long calmNeededNs() {
        return step <= usualStep ? MEMORY_NS : (sheds() ? 2 : 4) * Steps.ROUND_NS;
    }

    public boolean wasSaturated() {
        return nowNs - saturatedNs < Timing.SECOND;
    }

    private void endRound() {
        lastWaitNs = waitNs;
        waitNs = 0;
        roundWasHeldUp = false;
        roundNs = nowNs;
    }

    private void setStep(int next) {
        estimate.setBundle(Math.min(next, MOST_FRAMES));
        step = next;
        calmSinceNs = nowNs;
    }
}
