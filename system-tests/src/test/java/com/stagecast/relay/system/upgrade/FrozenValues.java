package com.stagecast.relay.system.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Lines of a {@link Codec}'s name, a sample and its bytes. Each kind of value has one sample that is full, and one that is blank. */
final class FrozenValues {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int ATTEMPTS = 200;

    private FrozenValues() {}

    static List<String> freeze(int level) {
        List<String> lines = new ArrayList<>();
        for (Case each : cases()) {
            lines.add(each.fullLine(level));
            try {
                lines.add(line(each.codec, each.inputs(null), level));
            } catch (ReflectiveOperationException refused) {
                // Some records cannot be blank.
            }
        }
        return lines;
    }

    /** What is written otherwise now than in these lines. */
    static List<String> changes(List<String> lines, int level) throws IOException {
        List<String> changes = new ArrayList<>();
        for (String line : lines) {
            String[] fields = line.split("\t", -1);
            List<String> now = new ArrayList<>();
            for (Codec codec : Codec.ALL) {
                if (codec.name().equals(fields[0])) {
                    try {
                        now.add(HexFormat.of().formatHex(codec.write(JSON.readTree(fields[1]), level)));
                    } catch (ReflectiveOperationException e) {
                        now.add(String.valueOf(e.getCause() == null ? e : e.getCause()));
                    }
                }
            }
            if (!now.contains(fields[2])) {
                changes.add("%s of %s was %s, and is now %s"
                        .formatted(fields[0], fields[1], fields[2], now.isEmpty() ? "gone" : now));
            }
        }
        return changes;
    }

    /** The methods, the kinds of their values and the components of those, of which these lines have no sample. */
    static Set<String> unsampled(List<String> lines, int level) throws IOException {
        Set<String> lacking = parts(freeze(level));
        lacking.removeAll(parts(lines));
        return lacking;
    }

    private static Set<String> parts(List<String> lines) throws IOException {
        Set<String> parts = new TreeSet<>();
        for (String line : lines) {
            String[] fields = line.split("\t", -1);
            JSON.readTree(fields[1]).forEachEntry((input, value) -> {
                String owner =
                        fields[0] + " " + input + " " + value.path(Samples.KIND).asText();
                parts.add(owner);
                value.forEachEntry((component, _) -> parts.add(owner + "." + component));
            });
        }
        return parts;
    }

    private static List<Case> cases() {
        List<Case> cases = new ArrayList<>();
        for (Codec codec : Codec.ALL) {
            Map.Entry<String, Type> first = codec.inputs().entrySet().iterator().next();
            List<Class<?>> kinds = Samples.kinds(Samples.raw(first.getValue()));
            (kinds.isEmpty() ? Collections.<Class<?>>singletonList(null) : kinds)
                    .forEach(kind -> cases.add(new Case(codec, first.getKey(), kind)));
        }
        return cases;
    }

    private static String line(Codec codec, JsonNode inputs, int level) throws ReflectiveOperationException {
        return codec.name() + "\t" + inputs + "\t" + HexFormat.of().formatHex(codec.write(inputs, level));
    }

    /** A codec whose first input is of this kind, if that is a record. */
    private record Case(Codec codec, String subject, Class<?> kind) {
        String fullLine(int level) {
            Random random = new Random((codec.name() + (kind == null ? "" : kind.getSimpleName())).hashCode());
            ReflectiveOperationException refusal = null;
            for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
                try {
                    return line(codec, inputs(new Distinct(random, attempt)), level);
                } catch (ReflectiveOperationException e) {
                    refusal = e;
                }
            }
            throw new AssertionError(codec.name() + " takes no sample of " + kind, refusal);
        }

        /** Blank without a source. */
        ObjectNode inputs(Samples.Source source) {
            ObjectNode inputs = JSON.createObjectNode();
            codec.inputs().forEach((name, type) -> {
                if (name.equals(subject) && kind != null) {
                    Class<?> raw = Samples.raw(type);
                    inputs.set(name, source == null ? Samples.blank(raw, kind) : Samples.draw(raw, kind, source));
                } else if (source != null) {
                    inputs.set(name, Samples.draw(type, name, source));
                }
            });
            return inputs;
        }
    }

    /** Short values of which neighbours differ, so that a swap shows. Later attempts have small numbers and keys' lengths too. */
    private static final class Distinct implements Samples.Source {
        private static final List<Integer> LENGTHS = List.of(3, 32, 16, 64);

        private final Random random;
        private final int attempt;
        private int drawn;
        private boolean flag;

        Distinct(Random random, int attempt) {
            this.random = random;
            this.attempt = attempt;
        }

        @Override
        public long number(String name) {
            return attempt % 2 == 0 ? 128 + ++drawn : random.nextInt(1 + ++drawn);
        }

        @Override
        public String text(String name) {
            return Character.toString('a' + drawn++ % 26);
        }

        @Override
        public boolean flag() {
            flag = !flag;
            return flag;
        }

        @Override
        public byte[] bytes() {
            byte[] bytes = new byte[LENGTHS.get(attempt / 2 % LENGTHS.size())];
            random.nextBytes(bytes);
            return bytes;
        }

        @Override
        public int size() {
            return 1;
        }

        @Override
        public <T> T any(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
