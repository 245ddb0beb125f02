package com.stagecast.relay.edge.whep;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** One cohort's packets on their way through a {@link Transmitter}, and what became of them. One thread has it at a time. */
final class Dispatch {
    final Spare spare;
    final Writer scratch;
    long frames;
    long datagrams;
    long pathless;
    long copies;
    long redundant;

    private final Env port;
    private final List<Packet> packets;
    private long tooOld;

    /** What the server can spare for repairs. */
    enum Spare {
        NOTHING,
        BYTES,
        DATAGRAMS
    }

    Dispatch(Env port, Writer scratch, List<Packet> packets, Pace pace) {
        this.port = port;
        this.scratch = scratch;
        this.packets = packets;
        spare = pace.isBusyForEdges() ? Spare.NOTHING : pace.isTight() ? Spare.BYTES : Spare.DATAGRAMS;
    }

    void sendTo(List<Sealer> players) {
        for (Sealer player : players) {
            for (int i = 0; i < packets.size(); i++) {
                Packet packet = packets.get(i);
                long nowNs = port.nowNs();
                if (packet.isInTime(nowNs)) {
                    player.send(this, packet, nowNs);
                } else {
                    tooOld += packet.frames();
                }
            }
        }
        port.sendNow(); // Or a stall in the rest of the turn would come after the last look at the clock.
    }

    void send(Way to, Writer datagram) {
        port.sendCopies(to.carrying(datagram));
    }

    void count(Counters counters) {
        counters.get("whep_deliveries_total").add(frames);
        counters.get("whep_packets_total").add(datagrams);
        if (tooOld + pathless + copies + redundant > 0) {
            counters.dropped("whep_too_old").add(tooOld);
            counters.dropped("whep_no_path").add(pathless);
            counters.get("whep_repairs_total:copy").add(copies);
            counters.get("whep_repairs_total:red").add(redundant);
        }
    }
}
