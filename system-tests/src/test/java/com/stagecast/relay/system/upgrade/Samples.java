package com.stagecast.relay.system.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.quality.QualitySum;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Makes up values of records, sealed types and what they hold. A sample is JSON, by the components' names. Whatever it leaves out is zero,
 * false, empty or the first choice, so it outlives a new component.
 */
final class Samples {
    static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    /** The field that says which of a sealed type's records a sample is. */
    static final String KIND = "@";

    private static final Set<Class<?>> LEAVES = Set.of(
            long.class,
            Long.class,
            int.class,
            Integer.class,
            boolean.class,
            String.class,
            byte[].class,
            UUID.class,
            ByteString.class,
            TermIndex.class);
    private static final Set<Class<?>> HOLDERS =
            Set.of(List.class, Collection.class, Set.class, Optional.class, Map.class, Long2IntMap.class);

    /** Other classes that messages hold, with their constructors' parameters. */
    private static final Map<Class<?>, List<Part>> LIKE_RECORDS = Map.of(
            Seat.class, List.of(new Part("room", long.class, false), new Part("participant", String.class, false)),
            QualitySum.class, List.of());

    private static final ClassValue<List<Class<?>>> KINDS = new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
            return findKinds(type);
        }
    };

    private record Part(String name, Type type, boolean mayBeNull) {}

    /** Draws the simple values. Each is told the name of its component. */
    interface Source {
        long number(String name);

        String text(String name);

        boolean flag();

        byte[] bytes();

        int size();

        <T> T any(List<T> choices);
    }

    private Samples() {}

    static boolean canMake(Type type) {
        return canMake(type, new HashSet<>());
    }

    private static boolean canMake(Type type, Set<Class<?>> met) {
        Class<?> raw = raw(type);
        if (HOLDERS.contains(raw)) {
            return !itemsOf(type).isEmpty() && itemsOf(type).stream().allMatch(each -> canMake(each, met));
        } else if (isValue(raw)) {
            return !met.add(raw) || partsOf(raw).stream().allMatch(part -> canMake(part.type, met));
        }
        return LEAVES.contains(raw) || raw.isEnum() || raw.isSealed();
    }

    /** The records that a type can be, by name. */
    static List<Class<?>> kinds(Class<?> type) {
        return KINDS.get(type);
    }

    private static List<Class<?>> findKinds(Class<?> type) {
        if (isValue(type)) {
            return canMake(type) ? List.of(type) : List.of();
        }
        return !type.isSealed() || type.isEnum()
                ? List.of()
                : Stream.of(type.getPermittedSubclasses())
                        .flatMap(each -> kinds(each).stream())
                        .distinct()
                        .sorted(Comparator.comparing(Class::getName))
                        .toList();
    }

    static JsonNode draw(Type type, String name, Source source) {
        return draw(type, name, source, new ArrayDeque<>());
    }

    static ObjectNode draw(Class<?> type, Class<?> kind, Source source) {
        return draw(type, kind, source, new ArrayDeque<>());
    }

    private static JsonNode draw(Type type, String name, Source source, Deque<Class<?>> within) {
        Class<?> raw = raw(type);
        if (raw == String.class) {
            return JSON.textNode(source.text(name));
        } else if (raw == boolean.class) {
            return JSON.booleanNode(source.flag());
        } else if (raw == byte[].class || raw == ByteString.class) {
            return JSON.textNode(HexFormat.of().formatHex(source.bytes()));
        } else if (LEAVES.contains(raw)) {
            return JSON.numberNode(source.number(name));
        } else if (raw.isEnum()) {
            return JSON.textNode(((Enum<?>) source.any(List.of(raw.getEnumConstants()))).name());
        } else if (HOLDERS.contains(raw)) {
            ArrayNode items = JSON.arrayNode();
            for (int left = source.size(); left > 0; left--) {
                itemsOf(type).forEach(each -> items.add(draw(each, name, source, within)));
            }
            return items;
        }
        return draw(raw, source.any(kinds(raw)), source, within);
    }

    /** A record that is inside one of its own kind is blank. */
    private static ObjectNode draw(Class<?> type, Class<?> kind, Source source, Deque<Class<?>> within) {
        ObjectNode sample = blank(type, kind);
        if (!within.contains(kind)) {
            within.push(kind);
            partsOf(kind).forEach(part -> sample.set(part.name, draw(part.type, part.name, source, within)));
            within.pop();
        }
        return sample;
    }

    static ObjectNode blank(Class<?> type, Class<?> kind) {
        return type == kind ? JSON.objectNode() : JSON.objectNode().put(KIND, kind.getSimpleName());
    }

    /** Throws if a record refuses the sample, or lacks what it names. */
    static Object make(Type type, JsonNode sample) throws ReflectiveOperationException {
        Class<?> raw = raw(type);
        if (raw == String.class) {
            return sample.asText();
        } else if (raw == boolean.class) {
            return sample.asBoolean();
        } else if (raw == byte[].class) {
            return HexFormat.of().parseHex(sample.asText());
        } else if (raw == ByteString.class) {
            return ByteString.fromHex(sample.asText());
        } else if (raw == UUID.class) {
            return new UUID(sample.asLong(), ~sample.asLong());
        } else if (raw == TermIndex.class) {
            return TermIndex.valueOf(sample.asLong(), sample.asLong() + 1);
        } else if (raw == int.class || raw == Integer.class) {
            return sample.asInt();
        } else if (LEAVES.contains(raw)) {
            return sample.asLong();
        } else if (raw.isEnum()) {
            return Stream.of(raw.getEnumConstants())
                    .filter(each ->
                            sample.isMissingNode() || ((Enum<?>) each).name().equals(sample.asText()))
                    .findFirst()
                    .orElseThrow(() -> new NoSuchFieldException(raw.getSimpleName() + "." + sample.asText()));
        } else if (HOLDERS.contains(raw)) {
            return hold(type, sample);
        }
        return construct(kindOf(raw, sample), sample);
    }

    private static Class<?> kindOf(Class<?> type, JsonNode sample) throws ClassNotFoundException {
        String name = sample.path(KIND).asText();
        return kinds(type).stream()
                .filter(each -> name.isEmpty() || each.getSimpleName().equals(name))
                .findFirst()
                .orElseThrow(() -> new ClassNotFoundException(type.getSimpleName() + "." + name));
    }

    private static Object construct(Class<?> kind, JsonNode sample) throws ReflectiveOperationException {
        List<Part> parts = partsOf(kind);
        Object[] values = new Object[parts.size()];
        for (int i = 0; i < values.length; i++) {
            Part part = parts.get(i);
            values[i] = part.mayBeNull && !sample.has(part.name) ? null : make(part.type, sample.path(part.name));
        }
        Constructor<?> constructor = kind.getDeclaredConstructor(
                parts.stream().map(part -> raw(part.type)).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
    }

    /** A map's keys and values take turns in its sample. */
    private static Object hold(Type type, JsonNode sample) throws ReflectiveOperationException {
        List<Type> types = itemsOf(type);
        List<Object> items = new ArrayList<>();
        for (JsonNode item : sample) {
            items.add(make(types.get(items.size() % types.size()), item));
        }
        if (types.size() == 2) {
            @SuppressWarnings("unchecked") // its items were made of its types
            Map<Object, Object> map = (Map<Object, Object>)
                    (raw(type) == Map.class ? new LinkedHashMap<>() : new Long2IntLinkedOpenHashMap());
            for (int i = 0; i < items.size(); i += 2) {
                map.put(items.get(i), items.get(i + 1));
            }
            return map;
        }
        return raw(type) == Optional.class
                ? items.stream().findFirst()
                : raw(type) == Set.class ? new LinkedHashSet<>(items) : items;
    }

    private static List<Type> itemsOf(Type holder) {
        if (holder == Long2IntMap.class) {
            return List.of(long.class, int.class);
        }
        return holder instanceof ParameterizedType generic ? List.of(generic.getActualTypeArguments()) : List.of();
    }

    private static boolean isValue(Class<?> type) {
        return type.isRecord() || LIKE_RECORDS.containsKey(type);
    }

    private static List<Part> partsOf(Class<?> kind) {
        return kind.isRecord()
                ? Stream.of(kind.getRecordComponents())
                        .map(each -> new Part(
                                each.getName(),
                                each.getGenericType(),
                                each.getAnnotatedType().isAnnotationPresent(Nullable.class)))
                        .toList()
                : LIKE_RECORDS.get(kind);
    }

    static Class<?> raw(Type type) {
        return switch (type) {
            case Class<?> plain -> plain;
            case ParameterizedType generic -> raw(generic.getRawType());
            default -> Object.class;
        };
    }
}
