package com.stagecast.relay.cli.bench;

import com.stagecast.relay.server.config.VoiceTuning;
import picocli.CommandLine.Option;

/** How the voice servers of a benchmark or a drill send. */
public final class SendingOptions {
    private enum Transport {
        UDP,
        XDP
    }

    @Option(names = "--frames-per-datagram", paramLabel = "1|2|3|auto", description = "Default: auto.")
    private String bundling = "auto";

    @Option(
            names = "--transport",
            paramLabel = "udp|xdp",
            description = "Default: udp. AF_XDP goes over a veth pair, between network namespaces of the run's own.")
    private Transport transport = Transport.UDP;

    public int framesPerDatagram() {
        if (!bundling.matches("[123]|auto")) {
            throw new IllegalArgumentException("--frames-per-datagram must be 1, 2, 3 or auto");
        }
        return bundling.equals("auto") ? VoiceTuning.AUTO : Integer.parseInt(bundling);
    }

    public boolean isXdp() {
        return transport == Transport.XDP;
    }
}
