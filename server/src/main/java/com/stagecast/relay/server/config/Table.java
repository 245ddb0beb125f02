package com.stagecast.relay.server.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** One table of the cluster file. Each problem is an {@link IllegalArgumentException} that says where it is. */
record Table(JsonNode values, String where) {
    static Table parse(String toml) {
        try {
            return new Table(new TomlMapper().readTree(toml.replaceFirst("^\uFEFF", "")), "");
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
            throw new IllegalArgumentException(line + "this is not TOML (" + e.getOriginalMessage() + ")", e);
        }
    }

    /** Comes first, so that a misspelt key is named as such rather than as a missing one. */
    Table allow(List<String> keys) {
        Set<String> known = Set.copyOf(keys);
        values.fieldNames().forEachRemaining(key -> {
            if (!known.contains(key)) {
                throw bad("unknown key '" + key + "'; the keys here are " + String.join(", ", keys));
            }
        });
        return this;
    }

    IllegalArgumentException bad(String problem) {
        return new IllegalArgumentException(where.isEmpty() ? problem : where + ": " + problem);
    }

    boolean has(String key) {
        return values.has(key);
    }

    List<Table> tables(String key) {
        List<Table> tables = new ArrayList<>();
        for (JsonNode each : listOf(key, JsonNode::isObject, "a list of tables, each headed [[" + key + "]]")) {
            String name =
                    each.path("name").isTextual() ? each.path("name").toString() : "number " + (tables.size() + 1);
            tables.add(new Table(each, key + " " + name));
        }
        return tables;
    }

    String text(String key) {
        if (!has(key)) {
            throw bad(key + " is missing");
        }
        return text(key, "");
    }

    String text(String key, String fallback) {
        return get(key, JsonNode::isTextual, "a string in quotes").asText(fallback);
    }

    List<String> texts(String key) {
        return listOf(key, JsonNode::isTextual, "a list of strings")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    boolean flag(String key) {
        return get(key, JsonNode::isBoolean, "true or false").asBoolean();
    }

    int number(String key, int fallback, int max) {
        return get(key, value -> isWhole(value, max), "a whole number from 1 to " + max)
                .asInt(fallback);
    }

    int numberOrAuto(String key, int max) {
        String expected = "\"auto\" or a whole number from 1 to " + max;
        return get(key, value -> isWhole(value, max) || value.asText().equals("auto"), expected)
                .asInt(VoiceTuning.AUTO);
    }

    private static boolean isWhole(JsonNode value, int max) {
        return value.isInt() && value.asInt() >= 1 && value.asInt() <= max;
    }

    private JsonNode listOf(String key, Predicate<JsonNode> fits, String expected) {
        return get(key, value -> value.isArray() && value.valueStream().allMatch(fits), expected);
    }

    private JsonNode get(String key, Predicate<JsonNode> fits, String expected) {
        JsonNode value = values.path(key);
        if (!value.isMissingNode() && !fits.test(value)) {
            throw bad(key + " must be " + expected + (value.isContainerNode() ? "" : ", not " + value));
        }
        return value;
    }
}
