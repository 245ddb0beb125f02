package com.stagecast.relay.server.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** One TOML table being read. It remembers which keys were asked for, so that any other can be named as unknown. */
public final class Table {
    /** Keeps any time far from overflowing a count of nanoseconds. */
    public static final double MAX = 1e8;

    private final JsonNode node;
    private final String path;
    private boolean isForLaterBuild;
    private final Set<String> asked = new TreeSet<>();

    private Table(JsonNode node, String path, boolean isForLaterBuild) {
        this.isForLaterBuild = isForLaterBuild;
        this.node = node;
        this.path = path;
    }

    public static String load(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new BadFileException(file + " is a folder, not a file");
        }
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new BadFileException(file + " is not UTF-8 text, as TOML must be");
        }
    }

    /** Hands the top table to the reader. Each problem is a {@link BadFileException}. */
    public static <T> T parse(String toml, Function<Table, T> reader) {
        try {
            return read(new TomlMapper().readTree(toml.replaceFirst("^\uFEFF", "")), "", false, reader);
        } catch (JacksonException e) {
            String where =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw new BadFileException("not TOML" + where + ": " + e.getOriginalMessage());
        }
    }

    static <T> T of(Map<String, Object> values, Function<Table, T> reader) {
        return read(new TomlMapper().valueToTree(values), "", false, reader);
    }

    private static <T> T read(JsonNode node, String path, boolean isForLaterBuild, Function<Table, T> reader) {
        if (!node.isObject() && !node.isMissingNode()) {
            throw new BadFileException(path + " must be a table, not " + node);
        }
        Table table = new Table(node, path.isEmpty() ? "" : path + ".", isForLaterBuild);
        T value = reader.apply(table);
        table.refuseUnknownKeys();
        return value;
    }

    /** From now on, here and in the tables below, a key that this build does not know is passed over. */
    void passOverUnknownKeys() {
        isForLaterBuild = true;
    }

    /** Names all of its keys beforehand, so that a misspelt one is reported as such rather than as a missing one. */
    public void allow(List<String> keys) {
        asked.addAll(keys);
        refuseUnknownKeys();
    }

    public List<String> keys() {
        return node.propertyStream().map(property -> property.getKey()).toList();
    }

    public boolean has(String key) {
        return !get(key).isMissingNode();
    }

    public boolean isList(String key) {
        return get(key).isArray();
    }

    public void require(String... keys) {
        for (String key : keys) {
            if (!has(key)) {
                throw bad(key, "is missing; this table has " + (keys().isEmpty() ? "no keys" : keys()));
            }
        }
    }

    public BadFileException bad(String key, String problem) {
        return new BadFileException(path + key + " " + problem);
    }

    public <T> T table(String key, Function<Table, T> reader) {
        return read(get(key), path + key, isForLaterBuild, reader);
    }

    public <T> List<T> tables(String key, Function<Table, T> reader) {
        List<T> values = new ArrayList<>();
        for (JsonNode element : list(key)) {
            JsonNode name = element.path("name");
            values.add(read(
                    element,
                    path + key + "[" + (name.isTextual() ? name : values.size() + 1) + "]",
                    isForLaterBuild,
                    reader));
        }
        return List.copyOf(values);
    }

    public List<JsonNode> list(String key) {
        return expect(key, get(key).isArray(), "a list").valueStream().toList();
    }

    public List<String> texts(String key) {
        expect(key, list(key).stream().allMatch(JsonNode::isTextual), "a list of strings");
        return list(key).stream().map(JsonNode::asText).toList();
    }

    public String text(String key) {
        require(key);
        return text(key, "");
    }

    public String text(String key, String fallback) {
        return expect(key, get(key).isTextual(), "a string in quotes").asText(fallback);
    }

    public boolean flag(String key) {
        return expect(key, get(key).isBoolean(), "true or false").asBoolean();
    }

    public long wholeLong(String key, long fallback) {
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

    public long secondsAsNs(String key) {
        return Math.round(number(key, 0, MAX) * 1e9);
    }

    public <E extends Enum<E>> E choice(String key, E fallback) {
        return choice(key, text(key, Spelling.of(fallback)), fallback.getDeclaringClass());
    }

    public <E extends Enum<E>> E choice(String key, String written, Class<E> type) {
        List<String> words =
                Arrays.stream(type.getEnumConstants()).map(Spelling::of).toList();
        int index = words.indexOf(written.toLowerCase(Locale.ROOT));
        if (index < 0) {
            throw bad(key, "must be one of " + String.join(", ", words) + ", not \"" + written + "\"");
        }
        return type.getEnumConstants()[index];
    }

    public double within(String key, JsonNode value, double min, double max) {
        if (!value.isNumber() || !(value.asDouble() >= min && value.asDouble() <= max)) {
            throw bad(key, "must be a number from " + plain(min) + " to " + plain(max) + ", not " + value);
        }
        return value.asDouble();
    }

    /** For a value that may have one of several forms. */
    public JsonNode get(String key) {
        asked.add(key);
        return node.has(key) ? node.get(key) : MissingNode.getInstance();
    }

    private void refuseUnknownKeys() {
        for (String key : keys()) {
            if (!asked.contains(key) && !isForLaterBuild) {
                throw new BadFileException(
                        "unknown key " + path + key + "; the keys here are " + String.join(", ", asked));
            }
        }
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
