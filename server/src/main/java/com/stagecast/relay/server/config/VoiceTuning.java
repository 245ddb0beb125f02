package com.stagecast.relay.server.config;

import com.stagecast.relay.media.voice.VoiceOptions;

/**
 * How a voice server sends.
 *
 * @param framesPerDatagram 1 to {@link #MOST_FRAMES}, or {@link #AUTO} to follow the load
 * @param sendThreads how many threads serve listeners, or {@link #AUTO} to follow the number of cores
 * @param xdpInterface the network interface to send on through AF_XDP, or empty to let the node choose
 * @param packetsPerSecond the most that its network allows, or {@link #AUTO} if that is not known
 */
public record VoiceTuning(int framesPerDatagram, int sendThreads, String xdpInterface, int packetsPerSecond) {
    public static final int AUTO = 0;
    public static final int MOST_FRAMES = VoiceOptions.MOST_FRAMES;
    public static final VoiceTuning DEFAULT = new VoiceTuning(AUTO, AUTO, "");

    private static final int MAX_AUTO_THREADS = 32;

    /** What one thread serves with a frame in each datagram. More threads would only wake for each frame. */
    private static final int LEAST_SEATS_A_THREAD = 2000;

    public VoiceTuning(int framesPerDatagram, int sendThreads, String xdpInterface) {
        this(framesPerDatagram, sendThreads, xdpInterface, AUTO);
    }

    /**
     * The seats for a voice server on a machine of this size. On plain UDP they fill two fifths of its cores at three frames
     * a datagram, which leaves room for a lost machine's listeners and their handshakes. No failover is proved above the cap.
     */
    public static int seatsFor(int cores) {
        return Math.clamp(4000L * cores, 1, 50_000);
    }

    /** One core in eight is left to the hub and to key exchanges. A thread with no queue of the interface could not use AF_XDP. */
    public int threads(int seats, int cores, int queues) {
        int useful = Math.min(Math.min(cores - cores / 8, queues), Math.ceilDiv(seats, LEAST_SEATS_A_THREAD));
        return sendThreads == AUTO ? Math.clamp(useful, 1, MAX_AUTO_THREADS) : sendThreads;
    }
}
