package com.stagecast.relay.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Holds docs/openapi.yaml to the endpoints that the server really serves, field by field. */
class OpenApiTest {
    private static final String ENDPOINTS = "com.stagecast.relay.api.wire.Endpoints#ALL";
    private static JsonNode file;

    @BeforeAll
    static void read() throws IOException {
        file = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml").toFile());
    }

    @Test
    void listsEveryEndpointAndNoOther() {
        Stream<String> documented = file.get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .filter(method -> !method.getKey().equals("parameters"))
                        .map(method -> method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey()));

        assertThat(documented)
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                Stream.of(
                                        "POST " + Enrolment.PATH,
                                        "GET " + Enrolment.AUTHORITY_PATH,
                                        "GET " + Enrolment.TOKEN_KEYS_PATH),
                                Endpoints.ALL.stream().map(endpoint -> endpoint.method() + " " + endpoint.path()))
                        .toList());
    }

    @Test
    void describesTheEnrolmentOfAServer() {
        JsonNode call = file.get("paths").get(Enrolment.PATH).get("post");

        assertDescribes(schemaOf(call.get("requestBody")), Json.MAPPER.constructType(Enrolment.class));
        assertDescribes(schemaOf(call.get("responses").get("200")), Json.MAPPER.constructType(Enrolment.Grant.class));
    }

    @Test
    void servesEveryOperationOfTheRegistry() {
        assertThat(Endpoints.ALL.stream().<Class<?>>map(Endpoint::request))
                .contains(Read.class.getPermittedSubclasses())
                .contains(Write.OfRoom.class.getPermittedSubclasses())
                .containsAll(Stream.of(Write.class.getPermittedSubclasses())
                        .filter(kind -> kind != Write.OfRoom.class)
                        .toList());
    }

    @ParameterizedTest
    @FieldSource(ENDPOINTS)
    void describesEachRequest(Endpoint endpoint) {
        assertThat(parameters(endpoint, "path").keySet())
                .containsExactlyElementsOf(Pattern.compile("\\{(\\w+)}")
                        .matcher(endpoint.path())
                        .results()
                        .map(each -> each.group(1))
                        .toList());
        assertThat(parameters(endpoint, "header").containsKey(Endpoints.REQUEST_ID_HEADER))
                .isEqualTo(Write.class.isAssignableFrom(endpoint.request()));

        JsonNode body = schemaOf(operation(endpoint).path("requestBody"));
        Map<String, JsonNode> fields = parameters(endpoint, "query");
        assertThat(endpoint.hasBody() ? fields.isEmpty() : body.isMissingNode()).isTrue();
        body.path("properties").forEachEntry(fields::put);
        assertThat(fields.keySet())
                .containsExactlyInAnyOrderElementsOf(endpoint.fields().keySet());
        Map<String, JavaType> types =
                fieldsOf(endpoint.request() == Write.PutNode.class ? Node.class : endpoint.request());
        fields.forEach((name, schema) -> {
            assertDescribes(schema, types.get(name));
            assertThat(resolve(schema).path("default"))
                    .as(name)
                    .hasToString(endpoint.defaults().path(name).toString());
            assertThat(body.path("required")
                            .valueStream()
                            .anyMatch(each -> each.asText().equals(name)))
                    .as("%s is required", name)
                    .isEqualTo(!endpoint.defaults().has(name));
        });
    }

    @ParameterizedTest
    @FieldSource(ENDPOINTS)
    void describesEachResponse(Endpoint endpoint) {
        JsonNode responses = operation(endpoint).get("responses");

        assertDescribes(
                schemaOf(responses.path("" + endpoint.successStatus())), Json.MAPPER.constructType(endpoint.answer()));
        assertDescribes(schemaOf(responses.path("default")), Json.MAPPER.constructType(ErrorBody.class));
    }

    private static void assertDescribes(JsonNode reference, JavaType type) {
        JsonNode schema = resolve(reference);
        assertThat(schema.path("type").asText()).as("%s in %s", type, schema).isEqualTo(jsonType(type));
        if (type.isEnumType()) {
            assertThat(schema.path("enum"))
                    .isEqualTo(Json.MAPPER.valueToTree(type.getRawClass().getEnumConstants()));
        } else if (type.isCollectionLikeType()) {
            assertDescribes(schema.path("items"), type.getContentType());
        } else if (type.isMapLikeType()) {
            assertDescribes(schema.path("additionalProperties"), type.getContentType());
        } else if (jsonType(type).equals("object")) {
            Map<String, JavaType> fields = fieldsOf(type.getRawClass());
            assertThat(schema.path("properties").fieldNames())
                    .toIterable()
                    .containsExactlyInAnyOrderElementsOf(fields.keySet());
            fields.forEach(
                    (name, field) -> assertDescribes(schema.get("properties").get(name), field));
        }
    }

    private static String jsonType(JavaType type) {
        if (type.isEnumType()
                || List.of(String.class, Address.class, byte[].class).contains(type.getRawClass())) {
            return "string";
        }
        if (type.isCollectionLikeType()) {
            return "array";
        }
        if (type.hasRawClass(double.class)) {
            return "number";
        }
        return type.isRecordType() || type.isMapLikeType()
                ? "object"
                : type.hasRawClass(boolean.class) ? "boolean" : "integer";
    }

    private static Map<String, JavaType> fieldsOf(Class<?> type) {
        Map<String, JavaType> fields = new LinkedHashMap<>();
        for (BeanPropertyDefinition field : Json.MAPPER
                .getSerializationConfig()
                .introspect(Json.MAPPER.constructType(type))
                .findProperties()) {
            fields.put(field.getName(), field.getPrimaryType());
        }
        return fields;
    }

    private static Map<String, JsonNode> parameters(Endpoint endpoint, String place) {
        Map<String, JsonNode> schemas = new LinkedHashMap<>();
        Stream.of(file.get("paths").get(endpoint.path()), operation(endpoint))
                .flatMap(owner -> owner.path("parameters").valueStream())
                .map(OpenApiTest::resolve)
                .filter(parameter -> parameter.get("in").asText().equals(place))
                .forEach(parameter -> schemas.put(parameter.get("name").asText(), parameter.get("schema")));
        return schemas;
    }

    private static JsonNode operation(Endpoint endpoint) {
        return file.get("paths").get(endpoint.path()).get(endpoint.method().toLowerCase(Locale.ROOT));
    }

    private static JsonNode schemaOf(JsonNode message) {
        return resolve(resolve(message).path("content").path(Json.MEDIA_TYPE).path("schema"));
    }

    private static JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? file.at(node.get("$ref").asText().substring(1)) : node;
    }
}
