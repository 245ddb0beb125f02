package com.stagecast.relay.server.config;

import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.media.voice.VoiceOptions;

/**
 * How a voice server sends.
 *
 * @param framesPerDatagram 1 to {@link #MOST_FRAMES}, or {@link #AUTO} to follow the load
 * @param sendThreads how many threads make the system calls, or {@link #AUTO} to follow the number of cores
 * @param xdpInterface the network interface to send on through AF_XDP, or empty for ordinary UDP
 */
public record VoiceTuning(int framesPerDatagram, int sendThreads, String xdpInterface) {
    public static final int AUTO = 0;
    public static final int MOST_FRAMES = VoiceOptions.MOST_FRAMES;
    public static final VoiceTuning DEFAULT = new VoiceTuning(AUTO, AUTO, "");

    private static final int MAX_AUTO_THREADS = 8;

    public Sending sending() {
        return (xdpInterface.isEmpty() ? Sending.UDP : Sending.xdp(xdpInterface)).onThreads(threads());
    }

    public int threads() {
        int cores = Runtime.getRuntime().availableProcessors();
        return sendThreads == AUTO ? Math.min(cores, MAX_AUTO_THREADS) : sendThreads;
    }
}
