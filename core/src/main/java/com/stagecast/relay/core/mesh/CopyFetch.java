package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.mesh.CatalogCopy.Label;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the pages of one packed {@link CatalogCopy} from one source. It keeps twice as many on their way as the last
 * round trip brought, so the pace doubles until the path is full, and a random loss does not slow it.
 */
final class CopyFetch {
    private static final long GIVE_UP_NS = Timing.SECOND;

    /** Beyond two round trips, what a busy source may take to answer. */
    private static final long ANSWER_NS = 50 * Timing.MS;

    private final Env env;
    private final Link source;
    private final Label label;
    private final byte[] packed;
    private final BitSet missing = new BitSet();
    private final BitSet toAsk = new BitSet();
    private final Deque<Ask> asks = new ArrayDeque<>();
    private final Deque<Long> arrivalsNs = new ArrayDeque<>(); // within the last round trip
    private final Writer out = new Writer();
    private long progressNs;
    private long askAtNs;

    private record Ask(int first, int end, long lostAtNs) {}

    CopyFetch(Env env, Link source, Label label) {
        this.env = env;
        this.source = source;
        this.label = label;
        packed = new byte[label.bytes()];
        missing.set(0, label.pages());
        toAsk.or(missing);
        progressNs = env.nowNs();
    }

    boolean isOf(Link link, Label other) {
        return link == source && other.equals(label);
    }

    /** Whether its source has withdrawn the copy, and offers that one instead. */
    boolean isReplacedBy(Link link, Label other) {
        return link == source && !other.equals(label) && other.version() >= label.version();
    }

    boolean hasStalled(long now) {
        return now - progressNs > GIVE_UP_NS + source.clock().rttNs();
    }

    /** Returns the packed copy once it is whole. */
    byte @Nullable [] onPage(Reader in) {
        int page = in.count();
        if (page >= label.pages() || in.remaining() != label.bytesOf(page)) {
            throw new MalformedException("a page does not fit its copy");
        }
        if (missing.get(page)) {
            System.arraycopy(in.array(), in.position(), packed, page * CatalogCopy.PAGE_BYTES, in.remaining());
            missing.clear(page);
            toAsk.clear(page);
            progressNs = env.nowNs();
            arrivalsNs.add(progressNs);
        }
        return missing.isEmpty() ? packed : null;
    }

    /** Asks for more if it is time to, and returns when to call again. */
    long onTick(long now) {
        while (!asks.isEmpty() && now >= asks.getFirst().lostAtNs()) {
            Ask lost = asks.removeFirst();
            toAsk.set(lost.first(), lost.end());
            toAsk.and(missing);
        }
        while (!arrivalsNs.isEmpty()
                && now - arrivalsNs.getFirst() > source.clock().bestRttNs()) {
            arrivalsNs.removeFirst();
        }
        if (now < askAtNs) {
            return askAtNs;
        }
        int onTheirWay = missing.cardinality() - toAsk.cardinality();
        int room = CatalogCopy.PAGES_PER_ASK + 2 * arrivalsNs.size() - onTheirWay;
        if (toAsk.isEmpty() || room <= 0) {
            return asks.isEmpty() ? Long.MAX_VALUE : asks.getFirst().lostAtNs();
        }
        int first = toAsk.nextSetBit(0);
        int end = Math.min(toAsk.nextClearBit(first), first + Math.min(room, CatalogCopy.PAGES_PER_ASK));
        toAsk.clear(first, end);
        asks.add(new Ask(first, end, now + 2 * source.clock().rttNs() + ANSWER_NS));
        label.write(CatalogFeed.Kind.WANT_PAGES.start(out));
        source.send(out.varint(first).varint(end - first));
        askAtNs = now + CatalogCopy.PAGES_PER_ASK * Link.PAGE_COST_NS;
        return askAtNs;
    }
}
