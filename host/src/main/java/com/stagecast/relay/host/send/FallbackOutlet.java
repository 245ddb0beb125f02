package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One thread's outlet on the {@link ShortestPath}. It starts on UDP, and uses AF_XDP from when its self-test passes until
 * that fails. It then tries again, less and less often.
 */
final class FallbackOutlet implements Outlet {
    private static final long FIRST_RETRY_NS = Timing.SECOND / 2;
    private static final long LONGEST_RETRY_NS = 32 * Timing.SECOND;

    /** The nodes of a cell start at different times, so a shorter wait for a witness is not worth a warning. */
    private static final long PATIENCE_NS = 5 * Timing.SECOND;

    private static final long CHECK_INTERFACE_NS = Timing.SECOND;

    private final ShortestPath path;
    private final Socket socket;
    private final Counters counters;
    private final Outlet udp;

    /** It outlives each self-test, since probes by UDP are still being answered when one fails. */
    private final long udpProbeId;

    private Outlet inUse;
    private volatile @Nullable TestedXdp xdp;
    private long openAtNs;
    private long checkedNs;
    private long retryNs = FIRST_RETRY_NS;
    private String reason = "";

    FallbackOutlet(ShortestPath path, Socket socket, Counters counters) {
        this.path = path;
        this.socket = socket;
        this.counters = counters;
        udp = new UdpOutlet(socket, counters);
        inUse = udp;
        count(1);
        udpProbeId = path.await(this::onUdpAnswer);
    }

    /** For any thread. */
    private void onUdpAnswer() {
        TestedXdp tested = xdp;
        if (tested != null) {
            tested.test.onAnswer(false);
        }
    }

    @Override
    public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
        inUse.send(from, to, datagram, offset, length);
    }

    @Override
    public void send(Socket from, Copies copies) {
        inUse.send(from, copies);
    }

    /** A loop calls it in every turn, which also drives the self-test. */
    @Override
    public void flush() {
        inUse.flush();
        long nowNs = BootClock.nowNs();
        if (xdp != null) {
            heed(xdp, nowNs);
        } else if (nowNs >= openAtNs) {
            open(nowNs);
        }
    }

    @Override
    public void close() {
        path.forget(udpProbeId);
        udp.close();
        if (xdp != null) {
            xdp.close();
        }
    }

    private void open(long nowNs) {
        try {
            XdpOutlet outlet = XdpOutlet.open(path.device(socket.localAddress()), socket, counters, path.hopNumbers);
            xdp = new TestedXdp(path, socket, outlet, udp, udpProbeId);
            openAtNs = nowNs;
        } catch (IOException e) {
            retryLater(String.valueOf(e.getMessage()), nowNs);
        }
    }

    private void heed(TestedXdp tested, long nowNs) {
        SelfTest.Verdict verdict = tested.test.step(nowNs);
        if (hasLostInterface(tested, nowNs)) {
            giveUp(tested, "the interface that AF_XDP used is down or has been replaced", nowNs);
        } else if (verdict == SelfTest.Verdict.PASSES && inUse.equals(udp)) {
            use(tested.outlet);
            reason = "";
            path.log.write(false, "sending through " + tested.outlet);
        } else if (verdict == SelfTest.Verdict.FAILS) {
            giveUp(tested, "other nodes get what is sent by UDP, but not through " + tested.outlet, nowNs);
        } else if (verdict == SelfTest.Verdict.UNDECIDED && nowNs - openAtNs > PATIENCE_NS) {
            openAtNs = nowNs;
            explain("no other node of the cell has answered through " + tested.outlet);
        }
    }

    /** The self-test cannot tell: with its interface gone, it has no way to any witness. */
    private boolean hasLostInterface(TestedXdp tested, long nowNs) {
        if (nowNs - Math.max(checkedNs, tested.test.answeredNs()) < CHECK_INTERFACE_NS) {
            return false;
        }
        checkedNs = nowNs;
        try {
            return path.device(socket.localAddress()).getIndex() != tested.outlet.interfaceIndex;
        } catch (IOException e) {
            return true;
        }
    }

    private void giveUp(TestedXdp tested, String why, long nowNs) {
        use(udp);
        xdp = null;
        tested.close();
        retryLater(why, nowNs);
    }

    private void retryLater(String why, long nowNs) {
        openAtNs = nowNs + retryNs;
        retryNs = Math.min(2 * retryNs, LONGEST_RETRY_NS);
        explain(why);
    }

    private void explain(String why) {
        if (!why.equals(reason)) {
            reason = why;
            path.log.write(true, "sending by UDP, because " + why);
        }
    }

    private void use(Outlet outlet) {
        count(-1);
        inUse = outlet;
        count(1);
    }

    private void count(int change) {
        counters.get(inUse.equals(udp) ? "xdp_fallback_threads" : "xdp_threads").add(change);
    }
}
