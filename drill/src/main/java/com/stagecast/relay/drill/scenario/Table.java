package com.stagecast.relay.drill.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.stagecast.relay.drill.fault.Spelling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** One TOML table being read. It remembers which keys were asked for, so that any other can be named as unknown. */
public final class Table {
    /** Keeps any time far from overflowing a count of nanoseconds. */
    static final double MAX = 1e8;

    private final JsonNode node;
    private final String path;
    private final Set<String> asked = new TreeSet<>();

    private Table(JsonNode node, String path) {
        this.node = node;
        this.path = path;
    }

    public static <T> T read(JsonNode node, String path, Function<Table, T> reader) {
        if (!node.isObject() && !node.isMissingNode()) {
            throw new BadScenarioException(path + " must be a table, not " + node);
        }
        Table table = new Table(node, path.isEmpty() ? "" : path + ".");
        T value = reader.apply(table);
        for (String key : table.keys()) {
            if (!table.asked.contains(key)) {
                throw new BadScenarioException(
                        "unknown key " + table.path + key + "; the keys here are " + String.join(", ", table.asked));
            }
        }
        return value;
    }

    List<String> keys() {
        return node.propertyStream().map(property -> property.getKey()).toList();
    }

    boolean has(String key) {
        return !get(key).isMissingNode();
    }

    boolean isList(String key) {
        return get(key).isArray();
    }

    public void require(String... keys) {
        for (String key : keys) {
            if (!has(key)) {
                throw bad(key, "is missing; this table has " + (keys().isEmpty() ? "no keys" : keys()));
            }
        }
    }

    public BadScenarioException bad(String key, String problem) {
        return new BadScenarioException(path + key + " " + problem);
    }

    <T> T table(String key, Function<Table, T> reader) {
        return read(get(key), path + key, reader);
    }

    public <T> List<T> tables(String key, Function<Table, T> reader) {
        List<T> values = new ArrayList<>();
        for (JsonNode element : list(key)) {
            values.add(read(element, path + key + "[" + (values.size() + 1) + "]", reader));
        }
        return List.copyOf(values);
    }

    public List<JsonNode> list(String key) {
        return expect(key, get(key).isArray(), "a list").valueStream().toList();
    }

    public String text(String key, String fallback) {
        return expect(key, get(key).isTextual(), "a string in quotes").asText(fallback);
    }

    boolean flag(String key) {
        return expect(key, get(key).isBoolean(), "true or false").asBoolean();
    }

    long wholeLong(String key, long fallback) {
        return expect(key, get(key).isIntegralNumber() && get(key).canConvertToLong(), "a whole number")
                .asLong(fallback);
    }

    public int whole(String key, int fallback, int min, int max) {
        long value = wholeLong(key, fallback);
        return has(key) ? (int) within(key, get(key), min, max) : (int) value;
    }

    public double number(String key, double fallback, double max) {
        return has(key) ? within(key, get(key), 0, max) : fallback;
    }

    public double share(String key) {
        return get(key).isBoolean() ? get(key).asInt() : number(key, 0, 1);
    }

    long secondsAsNs(String key) {
        return Math.round(number(key, 0, MAX) * 1e9);
    }

    Draw draw(String key) {
        return draw(key, Draw.ZERO, 0, MAX);
    }

    Draw draw(String key, Draw fallback, double min, double max) {
        JsonNode value = get(key);
        if (value.isMissingNode()) {
            return fallback;
        }
        if (value.isObject()) {
            return table(key, table -> table.logNormal(Math.max(min, 1e-6), max));
        }
        if (!value.isArray()) {
            return Draw.of(within(key, value, min, max));
        }
        if (value.size() != 2) {
            throw bad(key, "must be a number, [low, high] or { median, p99, max }, not " + value);
        }
        double low = within(key, value.get(0), min, max);
        return new Draw.Uniform(low, within(key, value.get(1), low, max));
    }

    <E extends Enum<E>> E choice(String key, E fallback) {
        return choice(key, text(key, Spelling.of(fallback)), fallback.getDeclaringClass());
    }

    public <E extends Enum<E>> E choice(String key, String written, Class<E> type) {
        List<String> words =
                Arrays.stream(type.getEnumConstants()).map(Spelling::of).toList();
        if (!words.contains(written)) {
            throw bad(key, "must be one of " + String.join(", ", words) + ", not \"" + written + "\"");
        }
        return type.getEnumConstants()[words.indexOf(written)];
    }

    double within(String key, JsonNode value, double min, double max) {
        if (!value.isNumber() || !(value.asDouble() >= min && value.asDouble() <= max)) {
            throw bad(key, "must be a number from " + plain(min) + " to " + plain(max) + ", not " + value);
        }
        return value.asDouble();
    }

    private Draw logNormal(double min, double max) {
        require("median", "p99", "max");
        double median = within("median", get("median"), min, max);
        double p99 = within("p99", get("p99"), median, max);
        return new Draw.LogNormal(median, p99, within("max", get("max"), p99, max));
    }

    private JsonNode get(String key) {
        asked.add(key);
        return node.has(key) ? node.get(key) : MissingNode.getInstance();
    }

    private JsonNode expect(String key, boolean isRightType, String type) {
        if (has(key) && !isRightType) {
            throw bad(key, "must be " + type + ", not " + get(key));
        }
        return get(key);
    }

    private static String plain(double number) {
        return number == Math.rint(number) ? Long.toString((long) number) : Double.toString(number);
    }
}
