package com.stagecast.relay.bench;

/**
 * How a {@link Trial} fills its servers with {@link DeafListener}s.
 *
 * @param sample how many of each server's listeners are real ones, who check every frame
 * @param servers how many servers are filled. They share the server's cores equally
 * @param fault what happens to the first of them during the measurement
 */
public record CrowdPlan(int sample, int servers, Fault fault) {
    public enum Fault {
        NONE,
        KILL,
        PAUSE,
        CUT
    }
}
