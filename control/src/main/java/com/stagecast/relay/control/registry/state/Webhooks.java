package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Where events are posted, and how far each receiver has got. */
public final class Webhooks {
    static final int MAX = 16;

    private final SortedMap<String, Hook> byName = new TreeMap<>();

    /** Its secret derives from {@code salt} and a key of the registry, so the log and its backups hold no secret. */
    public record Hook(String name, String url, long salt, long delivered) {}

    public List<Hook> all() {
        return List.copyOf(byName.values());
    }

    /** A hook that exists keeps its secret and its place in the events. */
    void put(String name, String url, long salt, long lastEvent) {
        if (byName.size() == MAX && !byName.containsKey(name)) {
            throw new RefusedException(Problem.LIMIT_REACHED, "there are " + MAX + " webhooks already");
        }
        byName.merge(
                name, new Hook(name, url, salt, lastEvent), (old, _) -> new Hook(name, url, old.salt, old.delivered));
    }

    void remove(String name) {
        if (byName.remove(name) == null) {
            throw RefusedException.notFound("webhook", name);
        }
    }

    void delivered(String name, long event) {
        byName.computeIfPresent(name, (_, old) -> new Hook(name, old.url, old.salt, Math.max(old.delivered, event)));
    }

    Consumer<Writer> snapshot() {
        List<Hook> copy = all();
        return out -> out.list(
                copy,
                (w, hook) -> w.text(hook.name).text(hook.url).u64(hook.salt).varint(hook.delivered));
    }

    void restore(Reader in) {
        byName.clear();
        in.list(r -> new Hook(r.text(), r.text(), r.u64(), r.varint())).forEach(hook -> byName.put(hook.name, hook));
    }
}
