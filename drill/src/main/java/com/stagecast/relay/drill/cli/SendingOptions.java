package com.stagecast.relay.drill.cli;

import com.stagecast.relay.server.config.VoiceTuning;
import picocli.CommandLine.Option;

/** How the voice servers of a benchmark or a drill send. */
public final class SendingOptions {
    private enum Transport {
        UDP,
        XDP
    }

    @Option(
            names = "--frames-per-datagram",
            paramLabel = "N|auto",
            description = "1 to " + VoiceTuning.MOST_FRAMES + " (default: auto).")
    private String bundling = "auto";

    @Option(
            names = "--transport",
            paramLabel = "udp|xdp",
            description = "Default: udp. AF_XDP goes over a veth pair, between network namespaces of the run's own.")
    private Transport transport = Transport.UDP;

    public int framesPerDatagram() {
        if (!bundling.matches("[1-" + VoiceTuning.MOST_FRAMES + "]|auto")) {
            throw new IllegalArgumentException(
                    "--frames-per-datagram must be 1 to " + VoiceTuning.MOST_FRAMES + ", or auto");
        }
        return bundling.equals("auto") ? VoiceTuning.AUTO : Integer.parseInt(bundling);
    }

    public boolean isXdp() {
        return transport == Transport.XDP;
    }
}
