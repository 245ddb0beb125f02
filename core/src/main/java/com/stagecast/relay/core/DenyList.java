package com.stagecast.relay.core;

import com.stagecast.relay.core.catalog.Denial;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The removed nodes and the retired token keys that this node has ever heard of. A catalog only adds to it, so it outlives a
 * restore of the registry, and it shuts out nobody whom a catalog merely lacks. Safe on any thread.
 */
public final class DenyList {
    private final Map<String, Denial> latest = new ConcurrentHashMap<>();
    private volatile History history = new History(List.of(), 0);
    private final AtomicInteger tokenKeys = new AtomicInteger();
    private volatile Runnable onChange = () -> {};

    /**
     * Every entry so far, for handing on.
     *
     * @param denials in the order in which this run learnt of them, so each keeps its place
     * @param digest of the latest entry for each name, and the same in any order
     */
    public record History(List<Denial> denials, long digest) {}

    public boolean deniesNode(String name) {
        return denies(Denial.Kind.NODE, name);
    }

    public boolean deniesTokenKey(String thumbprint) {
        return denies(Denial.Kind.TOKEN_KEY, thumbprint);
    }

    public int tokenKeyCount() {
        return tokenKeys.get();
    }

    public History history() {
        return history;
    }

    public List<Denial> all() {
        return List.copyOf(latest.values());
    }

    /** It is called on a role's thread, and must not block. */
    public void onChange(Runnable watcher) {
        onChange = watcher;
    }

    public synchronized void add(Denial denial) {
        Denial before = latest.get(denial.key());
        if (denial.supersedes(before)) {
            latest.put(denial.key(), denial);
            if (before == null && denial.kind() == Denial.Kind.TOKEN_KEY) {
                tokenKeys.incrementAndGet();
            }
            history = new History(
                    Stream.concat(history.denials.stream(), Stream.of(denial)).toList(),
                    history.digest + hash(denial) - (before == null ? 0 : hash(before)));
            onChange.run();
        }
    }

    private static long hash(Denial denial) {
        byte[] text = (denial.key() + "/" + denial.atMs()).getBytes(StandardCharsets.UTF_8);
        return UUID.nameUUIDFromBytes(text).getLeastSignificantBits();
    }

    private boolean denies(Denial.Kind kind, String name) {
        Denial denial = latest.isEmpty() ? null : latest.get(Denial.key(kind, name));
        return denial != null && denial.inForce();
    }
}
