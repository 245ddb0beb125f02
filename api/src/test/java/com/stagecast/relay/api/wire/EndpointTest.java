package com.stagecast.relay.api.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RequestChecks;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class EndpointTest {
    private static final List<String> VALUES = List.of(
            "null",
            "true",
            "0",
            "-1",
            "7",
            "1e400",
            "99999999999999999999",
            "2147483648",
            "\"\"",
            "\"x\"",
            "\"fast\"",
            "\"a\"",
            "\"\\ud800\"",
            "\"[::1]:80\"",
            "\"127.0.0.1:99999\"",
            "\"http://\"",
            "[]",
            "[\"voice\"]",
            "[[]]",
            "[null]",
            "{}",
            "{",
            "\"");

    @Test
    void takesOrRefusesAnyMixOfValuesWithoutAnotherException() {
        SplittableRandom random = new SplittableRandom(1);
        int taken = 0;
        for (int round = 0; round < 20_000; round++) {
            Endpoint endpoint = Endpoints.ALL.get(random.nextInt(Endpoints.ALL.size()));
            StringJoiner body = new StringJoiner(",", "{", "}");
            Map<String, List<String>> query = new HashMap<>();
            for (String field : endpoint.fields().keySet()) {
                String value = VALUES.get(random.nextInt(VALUES.size()));
                if (!endpoint.defaults().has(field) || random.nextBoolean()) {
                    body.add("\"" + field + "\":" + value);
                    query.put(field, List.of(value));
                }
            }
            Map<String, String> path = new HashMap<>(Map.of("room", "x", "participant", "x", "name", "x"));
            path.keySet().removeIf(name -> !endpoint.path().contains("{" + name + "}"));
            try {
                byte[] bytes = endpoint.hasBody() ? body.toString().getBytes(StandardCharsets.UTF_8) : new byte[0];
                var request =
                        RequestChecks.checked("", endpoint.decode(path, endpoint.hasBody() ? Map.of() : query, bytes));
                assertThat(Endpoints.of(request)).isEqualTo(endpoint);
                taken++;
            } catch (RefusedException e) {
                assertThat(e.toAnswer().problem()).isEqualTo(Problem.INVALID);
            }
        }
        assertThat(taken).isBetween(1000, 19_000);
    }
}
