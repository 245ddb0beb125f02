package com.stagecast.relay.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Help.Ansi;

/** Lays an answer out for people: its plain fields one to a line, and each list of records as a table. */
final class Tables {
    private static final String NOTHING = "-";

    private Tables() {}

    static String of(JsonNode answer) {
        List<String> parts = new ArrayList<>();
        List<List<String>> plain = new ArrayList<>();
        flatten(answer).forEach((name, value) -> {
            if (value.isArray() && value.path(0).isObject()) {
                parts.add(table(value));
            } else {
                plain.add(List.of(label(name), text(name, value)));
            }
        });
        if (!plain.isEmpty()) {
            parts.addFirst(align(plain));
        }
        return answer.isArray() ? table(answer) : String.join("\n", parts);
    }

    private static String table(JsonNode records) {
        if (records.isEmpty()) {
            return "none\n";
        }
        List<Map<String, JsonNode>> flat =
                records.valueStream().map(Tables::flatten).toList();
        // Some events have more fields than others.
        List<String> names = flat.stream()
                .flatMap(fields -> fields.keySet().stream())
                .distinct()
                .toList();
        List<List<String>> rows = new ArrayList<>();
        rows.add(
                names.stream().map(name -> label(name).toUpperCase(Locale.ROOT)).toList());
        flat.forEach(fields -> rows.add(names.stream()
                .map(name -> text(name, fields.getOrDefault(name, MissingNode.getInstance())))
                .toList()));
        return align(rows);
    }

    /** A record's fields, with those of the records inside it in their place. */
    private static Map<String, JsonNode> flatten(JsonNode record) {
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        record.forEachEntry((name, value) ->
                (value.isObject() ? flatten(value) : Map.of(name, value)).forEach(fields::putIfAbsent));
        return fields;
    }

    private static boolean isTime(String name) {
        return name.endsWith("at_ms") || name.endsWith("by_ms");
    }

    /** A time is shown as a date, so its name loses the unit. */
    private static String label(String name) {
        return isTime(name) ? name.replaceFirst("_ms$", "") : name;
    }

    /** In a terminal's columns, of which Chinese, Japanese and Korean take two for each character. */
    private static int width(String text) {
        return Ansi.OFF.text(text.replace('@', ' ')).getCJKAdjustedLength(); // '@' would start picocli's markup
    }

    private static String text(String name, JsonNode value) {
        String text = value.isArray()
                ? value.valueStream().map(Tables::item).collect(Collectors.joining(","))
                : value.asText();
        if (isTime(name)) {
            text = value.asLong() == 0
                    ? ""
                    : Instant.ofEpochMilli(value.asLong())
                            .truncatedTo(ChronoUnit.SECONDS)
                            .toString();
        }
        return text.isEmpty() ? NOTHING : text.replaceAll("\\p{Cc}", "?"); // nothing from a server steers the terminal
    }

    /** A record inside a cell is shown as its values, such as {@code cell-1-2:live}. */
    private static String item(JsonNode value) {
        return value.isObject()
                ? value.valueStream()
                        .map(JsonNode::asText)
                        .filter(text -> !text.isEmpty())
                        .collect(Collectors.joining(":"))
                : value.asText();
    }

    private static String align(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], width(row.get(i)));
            }
        }
        StringBuilder out = new StringBuilder();
        for (List<String> row : rows) {
            for (int i = 0; i < widths.length - 1; i++) {
                out.append(row.get(i)).repeat(' ', widths[i] - width(row.get(i)) + 2);
            }
            out.append(row.getLast()).append('\n');
        }
        return out.toString();
    }
}
