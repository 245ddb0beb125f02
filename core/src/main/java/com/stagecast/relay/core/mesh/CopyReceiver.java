package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.mesh.CatalogCopy.Label;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes up one offer of a newer {@link CatalogCopy} at a time, and hands over the whole copy and its packed form. */
final class CopyReceiver {
    private final Env env;
    private final Catalog catalog;
    private final boolean keepsFloors;
    private final BiConsumer<CatalogCopy, byte[]> onWhole;
    private @Nullable CopyFetch fetch;
    private boolean unpacking;

    CopyReceiver(Env env, Catalog catalog, boolean keepsFloors, BiConsumer<CatalogCopy, byte[]> onWhole) {
        this.env = env;
        this.catalog = catalog;
        this.keepsFloors = keepsFloors;
        this.onWhole = onWhole;
    }

    boolean isBusy() {
        return fetch != null || unpacking;
    }

    long onTick(long now) {
        if (fetch != null && fetch.hasStalled(now)) {
            fetch = null;
        }
        return fetch == null ? Long.MAX_VALUE : fetch.onTick(now);
    }

    void onPage(Link link, Reader in) {
        Label label = Label.read(in);
        if (label.version() > catalog.version() && !unpacking && (fetch == null || fetch.isReplacedBy(link, label))) {
            fetch = new CopyFetch(env, link, label);
        }
        byte[] packed = fetch != null && fetch.isOf(link, label) ? fetch.onPage(in) : null;
        if (packed != null) {
            fetch = null;
            unpacking = true;
            env.offload(
                    () -> Optional.of(CatalogCopy.unpack(packed, keepsFloors)), Optional.<CatalogCopy>empty(), copy -> {
                        unpacking = false;
                        copy.filter(whole -> whole.version() > catalog.version())
                                .ifPresent(whole -> onWhole.accept(whole, packed));
                    });
        }
    }
}
