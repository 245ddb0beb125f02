package com.stagecast.relay.core;

import com.stagecast.relay.core.catalog.Denial;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The removed nodes and the retired token keys that this node has ever heard of. A catalog only adds to it, so it outlives a
 * restore of the registry, and it shuts out nobody whom a catalog merely lacks. Safe on any thread.
 */
public final class DenyList {
    private final Map<String, Denial> latest = new ConcurrentHashMap<>();
    private final List<Denial> tokenKeys = new CopyOnWriteArrayList<>();
    private volatile Runnable onChange = () -> {};

    public boolean deniesNode(String name) {
        return denies(Denial.Kind.NODE, name);
    }

    public boolean deniesTokenKey(String thumbprint) {
        return denies(Denial.Kind.TOKEN_KEY, thumbprint);
    }

    public int tokenKeyCount() {
        return tokenKeys.size();
    }

    /** In the order in which this run learnt of them, so a key keeps its place. */
    public List<Denial> tokenKeys() {
        return List.copyOf(tokenKeys);
    }

    public List<Denial> all() {
        return List.copyOf(latest.values());
    }

    /** It is called on a role's thread, and must not block. */
    public void onChange(Runnable watcher) {
        onChange = watcher;
    }

    public synchronized void add(Denial denial) {
        if (denial.supersedes(latest.get(denial.key()))) {
            if (latest.put(denial.key(), denial) == null && denial.kind() == Denial.Kind.TOKEN_KEY) {
                tokenKeys.add(denial);
            }
            onChange.run();
        }
    }

    private boolean denies(Denial.Kind kind, String name) {
        Denial denial = latest.isEmpty() ? null : latest.get(Denial.key(kind, name));
        return denial != null && denial.inForce();
    }
}
