package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Headroom;
import com.stagecast.relay.media.voice.load.Outlook;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Strain;
import com.stagecast.relay.protocol.env.Env;

/** One thread's means of sending audio, and the controller of its load. */
public final class Sender {
    public final Pace pace;
    public final Headroom headroom;
    public final WaveQueue queue;
    public final Wards wards;
    final FanOut fanOut;

    /** Takes a fixed number of frames for each datagram, or 0 to bundle by load. */
    public Sender(Env env, int framesPerDatagram) {
        pace = new Pace(env.counters(), framesPerDatagram);
        headroom = new Headroom(pace);
        queue = new WaveQueue(env, pace);
        fanOut = new FanOut(env, pace);
        wards = new Wards(env);
    }

    /** A beacon says that there are no frames to send. A shard cannot know that while its hub stands still, so it sends none. */
    public void setHearsHub(boolean hears) {
        fanOut.sendsBeacons = hears;
    }

    /** Call it every {@link Pace#STEP_NS}, with the thread's own load and listeners. */
    public Strain step(double cpu, int seated, int joining, Outlook outlook, long nowNs) {
        pace.share.onOwed(seated / pace.framesPerDatagram());
        pace.onWait(outlook.readDelayNs() - Schedule.GRACE_NS);
        pace.setSlowMachine(outlook.isSlowMachine());
        pace.setHasHelp(outlook.hasHelp());
        pace.setMayShed(outlook.mayShed());
        pace.setLeastFrames(outlook.leastFrames());
        pace.adapt(cpu, outlook.link(), nowNs);
        headroom.step(seated, joining, outlook.growth(), nowNs);
        return new Strain(
                headroom.isFull(),
                pace.isTight() || pace.lacksBandwidth() || pace.hasCoveredInVain(),
                headroom.lacksTimeFor(outlook.growth()),
                pace.lagNs(),
                pace.cycle(),
                pace.delivery());
    }
}
