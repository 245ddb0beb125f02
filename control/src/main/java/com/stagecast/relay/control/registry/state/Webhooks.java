package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Where events are posted, and how far each receiver has got. */
public final class Webhooks {
    static final int MAX = 16;

    private final SortedMap<String, Hook> byName = new TreeMap<>();

    /**
     * Its secret derives from {@code salt} and a key of the registry, so the log and its backups hold no secret.
     *
     * @param pageEvents how many events its next post holds: those that waited when the last was taken, or else the first to come
     */
    public record Hook(String name, String url, long salt, long delivered, int pageEvents) {
        private Hook at(long newDelivered, int newPageEvents) {
            return new Hook(name, url, salt, newDelivered, newPageEvents);
        }
    }

    public Hook named(String name) {
        return Objects.requireNonNull(byName.get(name));
    }

    public List<Hook> all() {
        return List.copyOf(byName.values());
    }

    /** A hook that exists keeps its secret and its place in the events. */
    void put(String name, String url, long salt, long lastEvent) {
        if (byName.size() == MAX && !byName.containsKey(name)) {
            throw new RefusedException(Problem.LIMIT_REACHED, "there are " + MAX + " webhooks already");
        }
        byName.merge(
                name,
                new Hook(name, url, salt, lastEvent, 1),
                (old, _) -> new Hook(name, url, old.salt, old.delivered, old.pageEvents));
    }

    void remove(String name) {
        if (byName.remove(name) == null) {
            throw RefusedException.notFound("webhook", name);
        }
    }

    void delivered(String name, long event, int nextEvents) {
        byName.computeIfPresent(name, (_, old) -> event > old.delivered ? old.at(event, nextEvents) : old);
    }

    Consumer<Writer> snapshot() {
        List<Hook> copy = all();
        return out -> out.list(
                copy,
                (w, hook) -> w.text(hook.name).text(hook.url).u64(hook.salt).varint(hook.delivered));
    }

    void restore(Reader in) {
        byName.clear();
        in.list(r -> new Hook(r.text(), r.text(), r.u64(), r.varint(), 1)).forEach(hook -> byName.put(hook.name, hook));
    }

    /** A part of its own, which older snapshots lack. */
    Consumer<Writer> snapshotOfPages() {
        List<Hook> longer = all().stream().filter(hook -> hook.pageEvents > 1).toList();
        return out -> out.list(longer, (w, hook) -> w.text(hook.name).varint(hook.pageEvents));
    }

    void restorePages(Reader in) {
        for (int left = in.remaining() == 0 ? 0 : in.count(); left > 0; left--) {
            String name = in.text();
            int events = in.count();
            byName.computeIfPresent(name, (_, hook) -> hook.at(hook.delivered, events));
        }
    }
}
