package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.core.log.Table;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where events are posted, and how far each receiver has got. */
public final class Webhooks {
    static final int MAX = 16;

    private final SortedMap<String, Hook> byName = new TreeMap<>();

    /**
     * Its secret derives from {@code salt} and a key of the registry, so the log and its backups hold no secret.
     *
     * @param pageEvents how many events its next post holds: those that waited when the last was taken, or else the first to come
     * @param disabled whether its receiver has answered that it is gone. It keeps its place in the events
     */
    public record Hook(String name, String url, long salt, long delivered, int pageEvents, boolean disabled) {
        private Hook at(long newDelivered, int newPageEvents) {
            return new Hook(name, url, salt, newDelivered, newPageEvents, disabled);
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
                new Hook(name, url, salt, lastEvent, 1, false),
                (old, _) -> new Hook(name, url, old.salt, old.delivered, old.pageEvents, false));
    }

    void remove(String name) {
        if (byName.remove(name) == null) {
            throw RefusedException.notFound("webhook", name);
        }
    }

    void delivered(String name, long event, int nextEvents) {
        byName.computeIfPresent(name, (_, old) -> event > old.delivered ? old.at(event, nextEvents) : old);
    }

    void disable(String name, String url) {
        byName.computeIfPresent(
                name,
                (_, old) ->
                        old.url.equals(url) ? new Hook(name, url, old.salt, old.delivered, old.pageEvents, true) : old);
    }

    Table<?> table() {
        return new Table<Hook>(
                this::all,
                (out, hook) -> out.text(hook.name)
                        .text(hook.url)
                        .u64(hook.salt)
                        .varint(hook.delivered)
                        .varint(hook.pageEvents)
                        .bool(hook.disabled),
                in -> new Hook(in.text(), in.text(), in.u64(), in.varint(), in.count(), in.bool()),
                stored -> {
                    byName.clear();
                    stored.forEach(hook -> byName.put(hook.name, hook));
                });
    }
}
