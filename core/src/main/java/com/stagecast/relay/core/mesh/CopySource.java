package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.mesh.CatalogCopy.Label;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Offers one packed {@link CatalogCopy} to all followers, and sends the pages that they ask for. */
final class CopySource {
    /** A copy stays on offer while anybody reads it, so that followers do not keep restarting each other. */
    private static final long UNREAD_NS = Timing.SECOND;

    private final Env env;
    private final Supplier<CatalogCopy> current;
    private final Set<Link> waiting = new LinkedHashSet<>(); // not empty while a copy is being packed
    private final Writer out = new Writer();
    private @Nullable Offer offer;
    private long readNs;

    private record Offer(Label label, byte[] packed) {
        static Offer of(CatalogCopy copy, byte[] packed) {
            CRC32 checksum = new CRC32();
            checksum.update(packed);
            return new Offer(new Label(copy.version(), checksum.getValue(), packed.length), packed);
        }
    }

    CopySource(Env env, Supplier<CatalogCopy> current) {
        this.env = env;
        this.current = current;
    }

    /** Sends the first page, which tells the follower what else to ask for. */
    void offerTo(Link link) {
        if (offer != null) {
            send(link, offer, 0, 1);
        } else if (waiting.add(link) && waiting.size() == 1) {
            CatalogCopy copy = current.get();
            env.offload(() -> Optional.of(Offer.of(copy, copy.pack())), Optional.<Offer>empty(), this::onPacked);
        }
    }

    /** Offers a copy as it came, since the followers of a role that has just started are often starting too. */
    void passOn(CatalogCopy copy, byte[] packed) {
        onPacked(Optional.of(Offer.of(copy, packed)));
    }

    void onAsk(Link link, Reader in) {
        Label label = Label.read(in);
        if (offer != null && offer.label().equals(label)) {
            readNs = env.nowNs();
            send(link, offer, in.count(), Math.min(in.count(), CatalogCopy.PAGES_PER_ASK));
        } else {
            offerTo(link);
        }
    }

    void withdrawIfUnread(long now) {
        if (now - readNs > UNREAD_NS) {
            offer = null;
        }
    }

    private void onPacked(Optional<Offer> packed) {
        offer = packed.orElse(null);
        readNs = env.nowNs();
        packed.ifPresent(made -> waiting.forEach(link -> send(link, made, 0, 1)));
        waiting.clear();
    }

    private void send(Link link, Offer offered, int first, int count) {
        Label label = offered.label();
        for (int page = first; page - first < count && page < label.pages(); page++) {
            if (!link.mayCostAPage()) {
                env.counters().dropped("over_allowance").increment();
                return;
            }
            label.write(CatalogFeed.Kind.PAGE.start(out));
            link.send(out.varint(page).raw(offered.packed(), page * CatalogCopy.PAGE_BYTES, label.bytesOf(page)));
        }
    }
}
