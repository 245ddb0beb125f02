package com.stagecast.relay.drill.rig;

/** The part of a scenario that one process plays. Every host draws the whole scenario, and plays only its share. */
public interface Share {
    /** Everything, as on one machine. */
    Share ALL = new Share() {
        @Override
        public boolean directs() {
            return true;
        }

        @Override
        public boolean plays(long listener) {
            return true;
        }
    };

    /** Whether this process creates the rooms, hands off the floor and plays every speaker. Exactly one does. */
    boolean directs();

    /** Whether it plays the listener with this number. Numbers are dense, and count from 0. */
    boolean plays(long listener);
}
