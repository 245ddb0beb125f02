package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import java.util.LinkedHashMap;
import java.util.Map;

/** What is known of the addresses that were used last. */
final class Recent<V> extends LinkedHashMap<Address, V> {
    private static final long serialVersionUID = 1;

    /** More than a URL's doors in both families, and a client's servers. */
    private static final int MOST = 256;

    Recent() {
        super(16, 0.75f, true);
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<Address, V> eldest) {
        return size() > MOST;
    }
}
