package com.stagecast.relay.drill.rig;

import com.stagecast.relay.drill.scenario.Bursts;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.random.RandomGenerator;

/**
 * The losses of one direction of a link, by Gilbert's model: a good state and a bad one, left at rates that give the
 * stated loss and mean burst. It puts the time in the bad state on record.
 */
abstract sealed class Losses {
    private static final long PACKET_NS = Bursts.MS_A_PACKET * Timing.MS;

    final LinkModel model;
    final RandomGenerator random;
    final Log log;

    /** Takes stretches of time in a burst. */
    interface Log {
        void onBurst(long fromNs, long untilNs);
    }

    private Losses(LinkModel model, RandomGenerator random, Log log) {
        this.model = model;
        this.random = random;
        this.log = log;
    }

    static Losses of(LinkModel model, RandomGenerator random, long nowNs, Log log) {
        return model.timedBursts() && model.loss() > 0 && model.loss() < 1
                ? new InTime(model, random, nowNs, log)
                : new InPackets(model, random, log);
    }

    /** Decides the fate of a datagram. */
    abstract boolean loses(long nowNs);

    /** Brings the record up to date, though nothing is sent. */
    void advance(long nowNs) {}

    /**
     * The state changes with each datagram. A burst is on record from its first lost datagram to its last, and for
     * 20 ms more unless one gets through sooner: any further wait was the sender's choice.
     */
    private static final class InPackets extends Losses {
        private boolean inBurst;
        private long lostNs;

        InPackets(LinkModel model, RandomGenerator random, Log log) {
            super(model, random, log);
        }

        @Override
        boolean loses(long nowNs) {
            boolean lostLast = inBurst;
            inBurst = draw();
            if (lostLast) {
                log.onBurst(lostNs, inBurst ? nowNs : Math.min(nowNs, lostNs + PACKET_NS));
            }
            lostNs = nowNs;
            return inBurst;
        }

        private boolean draw() {
            if (model.loss() == 0 || model.burstPackets() <= 1 || model.loss() >= 1) {
                return model.loss() > 0 && random.nextDouble() < model.loss();
            }
            double recover = 1 / model.burstPackets();
            return inBurst
                    ? random.nextDouble() >= recover
                    : random.nextDouble() < recover * model.loss() / (1 - model.loss());
        }
    }

    private static final class InTime extends Losses {
        private long nextBurstNs;
        private long burstUntilNs = Long.MIN_VALUE;

        InTime(LinkModel model, RandomGenerator random, long nowNs, Log log) {
            super(model, random, log);
            nextBurstNs = nowNs + betweenBurstsNs();
        }

        @Override
        boolean loses(long nowNs) {
            advance(nowNs);
            return nowNs < burstUntilNs;
        }

        @Override
        void advance(long nowNs) {
            while (nowNs >= nextBurstNs) {
                burstUntilNs = nextBurstNs + lengthNs(model.burstPackets());
                log.onBurst(nextBurstNs, burstUntilNs);
                nextBurstNs = burstUntilNs + betweenBurstsNs();
            }
        }

        private long betweenBurstsNs() {
            return lengthNs(model.burstPackets() * (1 - model.loss()) / model.loss());
        }

        private long lengthNs(double meanPackets) {
            return 1 + (long) (random.nextExponential() * meanPackets * PACKET_NS);
        }
    }
}
