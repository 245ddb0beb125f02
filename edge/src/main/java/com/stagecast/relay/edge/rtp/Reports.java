package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * Both directions of a session's SRTCP, and when the next report is due.
 *
 * <p>Two servers may hold its keys, and the index is the nonce. So each has its own share of the indexes. Both
 * count by the second, which keeps them within a player's replay window of each other with no message between them.
 */
public final class Reports {
    /** How many servers may hold a session's keys in its life. One that has restarted counts anew. */
    public static final int SHARES = 14;

    /** The least that RFC 3550 recommends. Each interval is drawn from half to one and a half of it. */
    private static final long INTERVAL_NS = 5 * Timing.SECOND;

    private final Env env;
    private final Srtp sealer;
    private final Srtp opener;
    private final String cname;
    private final ReplayWindow opened = new ReplayWindow();
    private final long startNs;
    private long index;
    private long dueNs;

    /**
     * Which indexes a server may seal.
     *
     * @param number below {@link #SHARES}
     * @param sinceNs when the session's keys were agreed, on this server's clock
     */
    public record Share(int number, long sinceNs) {
        /** That of whoever has just shaken hands. */
        public static Share first(long nowNs) {
            return new Share(0, nowNs);
        }
    }

    public Reports(Env env, SrtpKey sending, SrtpKey receiving, Share share, String cname) {
        this.env = env;
        this.cname = cname;
        sealer = Srtp.forReports(sending);
        opener = Srtp.forReports(receiving);
        index = share.number();
        startNs = share.sinceNs();
        dueNs = env.nowNs() + intervalNs() / 2;
    }

    public boolean isDue() {
        return env.nowNs() >= dueNs;
    }

    public long dueNs() {
        return dueNs;
    }

    public Writer seal(Rtcp report, boolean isLast) {
        env.counters().get("rtcp_reports_total:sent").increment();
        dueNs = env.nowNs() + intervalNs();
        index = Math.max(index + SHARES, (env.nowNs() - startNs) / Timing.SECOND * SHARES + index % SHARES);
        return sealer.sealReport(report.toPacket(cname, isLast), (int) index);
    }

    /** Takes a whole datagram. One that is forged or replayed is counted, and holds no reports. */
    public List<Rtcp> open(Reader datagram) {
        int theirs = opener.reportIndex(datagram.array(), datagram.limit());
        byte[] packet = opened.isNew(theirs) ? opener.openReport(datagram.array(), datagram.limit()) : null;
        if (packet == null) {
            env.counters().dropped("forged_or_replayed").increment();
            return List.of();
        }
        opened.add(theirs);
        return Rtcp.read(packet);
    }

    private long intervalNs() {
        return env.random().nextLong(INTERVAL_NS / 2, 3 * INTERVAL_NS / 2);
    }
}
