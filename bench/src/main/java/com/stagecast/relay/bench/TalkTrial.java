package com.stagecast.relay.bench;

/**
 * One run of the benchmark of stages that are heard as tracks.
 *
 * @param brokers in each lane, as are the bridges
 * @param oneLane whether lane B is left out, so that one machine can carry more, and nothing makes up for a loss
 * @param dir the folder of a running cluster that is to be loaded, or empty to start one
 */
public record TalkTrial(
        int stages,
        int voices,
        int brokers,
        int bridges,
        int servers,
        int threads,
        boolean oneLane,
        int warmUpS,
        int seconds,
        String dir) {
    /** Further rooms with one holder each, against which the stages' delay is compared. */
    int loneRooms() {
        return Math.max(1, stages / 50);
    }

    int rooms() {
        return stages + loneRooms();
    }

    int voicesIn(int room) {
        return room < stages ? voices : 1;
    }
}
