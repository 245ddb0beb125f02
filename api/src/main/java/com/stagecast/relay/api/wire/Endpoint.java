package com.stagecast.relay.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * How one kind of {@link Request} travels over HTTP. The fields that its path names go there. The others go in a JSON
 * body for POST and PUT, and in the query otherwise.
 *
 * @param defaults the fields that a caller may leave out
 * @param fixed the fields that the path implies
 */
public record Endpoint(
        String method,
        String path,
        Class<? extends Request<?>> request,
        Class<?> answer,
        ObjectNode defaults,
        ObjectNode fixed) {

    private static final String VOICES =
            "a list of objects, each with a \"participant\", and optionally a whole number \"gain_db\" and a true or false \"muted\"";

    /** A request as HTTP: the path with its query, and the body, which may be empty. */
    public record Encoded(String target, byte[] body) {}

    static <A> Endpoint of(String methodAndPath, Class<? extends Request<A>> request, Class<A> answer) {
        String[] parts = methodAndPath.split(" ", 2);
        return new Endpoint(
                parts[0], parts[1], request, answer, Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode());
    }

    Endpoint withDefaults(Map<String, Object> values) {
        return new Endpoint(method, path, request, answer, Json.MAPPER.valueToTree(values), fixed);
    }

    Endpoint withFixed(String field, Object value) {
        ObjectNode more = fixed.deepCopy().set(field, Json.MAPPER.valueToTree(value));
        return new Endpoint(method, path, request, answer, defaults, more);
    }

    public boolean hasBody() {
        return method.equals("POST") || method.equals("PUT");
    }

    public int successStatus() {
        return method.equals("POST") ? 201 : 200;
    }

    /** The fields of the body or the query, with their types. */
    public Map<String, Class<?>> fields() {
        Map<String, Class<?>> fields = new LinkedHashMap<>();
        for (RecordComponent component : recordType().getRecordComponents()) {
            String name = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName());
            if (!path.contains("{" + name + "}") && !fixed.has(name)) {
                fields.put(name, component.getType());
            }
        }
        return fields;
    }

    public Encoded encode(Request<?> call) {
        ObjectNode values = valuesOf(call);
        String target = Arrays.stream(path.split("/", -1))
                .map(part -> part.startsWith("{") ? escape(values.get(part.substring(1, part.length() - 1))) : part)
                .collect(Collectors.joining("/"));
        values.retain(fields().keySet());
        values.properties()
                .removeIf(field -> defaults.has(field.getKey())
                        && field.getValue()
                                .toString()
                                .equals(defaults.get(field.getKey()).toString()));
        if (hasBody()) {
            return new Encoded(target, Json.write(values));
        }
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        values.forEachEntry((name, value) -> query.add(name + "=" + escape(value)));
        return new Encoded(target + query, new byte[0]);
    }

    /** Throws {@link RefusedException} for a field that is unknown, missing, misplaced or of the wrong type. */
    public Request<?> decode(Map<String, String> pathParams, Map<String, List<String>> query, byte[] body) {
        if (hasBody() ? !query.isEmpty() : body.length > 0) {
            throw invalid(hasBody() ? "this call takes a JSON body and no query" : "this call takes no body");
        }
        Map<String, Class<?>> fields = fields();
        ObjectNode given = hasBody() ? parse(body) : parse(query, fields);
        given.forEachEntry((name, _) -> {
            if (!fields.containsKey(name)) {
                throw invalid("unknown field \"" + name + "\"; this call takes " + fields.keySet());
            }
        });
        ObjectNode values = defaults.deepCopy().<ObjectNode>setAll(given).setAll(fixed);
        pathParams.forEach(values::put);
        fields.keySet().stream().filter(name -> !values.has(name)).findFirst().ifPresent(name -> {
            throw invalid("the field \"" + name + "\" is missing");
        });
        try {
            Object value = Json.MAPPER.treeToValue(values, recordType());
            return value instanceof Node node ? new Write.PutNode(node) : request.cast(value);
        } catch (JsonProcessingException e) {
            String name = e instanceof JsonMappingException at && !at.getPath().isEmpty()
                    ? at.getPath().getFirst().getFieldName()
                    : "";
            throw invalid("the field \"" + name + "\" must be "
                    + (name.equals("voices") ? VOICES : describe(fields.getOrDefault(name, String.class))));
        }
    }

    boolean serves(Request<?> call) {
        return request.isInstance(call)
                && fixed.propertyStream()
                        .allMatch(field -> !field.getValue().isTextual()
                                || field.getValue().equals(valuesOf(call).get(field.getKey())));
    }

    /** A node's fields are given directly, not inside a field of their own. */
    private Class<?> recordType() {
        return request == Write.PutNode.class ? Node.class : request;
    }

    private static ObjectNode valuesOf(Request<?> call) {
        return Json.MAPPER.valueToTree(call instanceof Write.PutNode put ? put.node() : call);
    }

    private static ObjectNode parse(byte[] body) {
        try {
            if ((body.length == 0 ? Json.MAPPER.createObjectNode() : Json.MAPPER.readTree(body))
                    instanceof ObjectNode object) {
                return object;
            }
        } catch (IOException e) {
            throw invalid("the body is not JSON: "
                    + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage()));
        }
        throw invalid("the body is not a JSON object");
    }

    private static ObjectNode parse(Map<String, List<String>> query, Map<String, Class<?>> fields) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        query.forEach((name, values) -> {
            if (values.size() > 1) {
                throw invalid("the query has \"" + name + "\" more than once");
            }
            String text = values.getFirst();
            boolean number = fields.getOrDefault(name, String.class).isPrimitive() && text.matches("-?[0-9]{1,18}");
            object.set(name, number ? object.numberNode(Long.parseLong(text)) : TextNode.valueOf(text));
        });
        return object;
    }

    private static String describe(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        return Map.<Class<?>, String>of(
                        String.class, "a string",
                        List.class, "a list of the names that it takes",
                        byte[].class, "a string in base64",
                        boolean.class, "true or false",
                        Address.class, "an IP address and a port, such as 10.0.0.7:7000")
                .getOrDefault(type, "a whole number within its range");
    }

    private static String escape(JsonNode value) {
        return URLEncoder.encode(value.asText(), UTF_8).replace("+", "%20");
    }

    private static RefusedException invalid(String message) {
        return new RefusedException(Problem.INVALID, message);
    }
}
