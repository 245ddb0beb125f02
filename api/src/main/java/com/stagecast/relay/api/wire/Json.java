package com.stagecast.relay.api.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RoomReactions;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;

/** The API's JSON: the registry's records in snake case, with no nulls and no guessing at types. */
public final class Json {
    public static final String MEDIA_TYPE = "application/json";

    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT, DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfig(
                    LogicalType.Textual,
                    text -> text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            // An older registry says nothing of canaries.
            .withConfigOverride(
                    CanaryState.class, type -> type.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.SET)))
            .withConfigOverride(RecordingInfo.class, Json::mayBeLeftOut)
            .withConfigOverride(RoomTotals.class, Json::mayBeLeftOut)
            .withConfigOverride(RoomReactions.class, Json::mayBeLeftOut)
            .addMixIn(RecordingFile.class, OlderFile.class)
            .addModule(new SimpleModule()
                    .addSerializer(Address.class, new AddressWriter())
                    .addDeserializer(Address.class, new AddressReader())
                    .addDeserializer(StageVoice.class, new VoiceReader())
                    .addDeserializer(CanaryState.class, new CanaryReader()))
            .build();

    private Json() {}

    public static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a part that only some events have. */
    private static void mayBeLeftOut(MutableConfigOverride type) {
        type.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.SET))
                .setIncludeAsProperty(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null));
    }

    /** An older registry says nothing of messages. */
    private interface OlderFile {
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        String messages();
    }

    private static final class AddressWriter extends JsonSerializer<Address> {
        @Override
        public void serialize(Address address, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeString(address.toString());
        }
    }

    private static final class CanaryReader extends JsonDeserializer<CanaryState> {
        @Override
        public CanaryState deserialize(JsonParser in, DeserializationContext context) throws IOException {
            String text = context.readValue(in, String.class);
            return Arrays.stream(CanaryState.values())
                    .filter(state -> state.name().equalsIgnoreCase(text))
                    .findFirst()
                    .orElse(CanaryState.NONE);
        }

        @Override
        public CanaryState getNullValue(DeserializationContext context) {
            return CanaryState.NONE;
        }
    }

    /** A misspelt field is refused, or it could leave a microphone open that was meant to be muted. */
    private static final class VoiceReader extends JsonDeserializer<StageVoice> {
        @Override
        public StageVoice deserialize(JsonParser in, DeserializationContext context) throws IOException {
            ObjectNode voice =
                    context.getNodeFactory().objectNode().put("gain_db", 0).put("muted", false);
            context.readTree(in).forEachEntry(voice::set);
            if (voice.size() != 3
                    || !voice.path("participant").isTextual()
                    || !voice.path("gain_db").isInt()
                    || !voice.path("muted").isBoolean()) {
                return context.reportInputMismatch(StageVoice.class, "not a voice");
            }
            return new StageVoice(
                    voice.path("participant").asText(),
                    voice.path("gain_db").asInt(),
                    voice.path("muted").asBoolean());
        }
    }

    /** Takes no host name, since looking one up would block the server's thread. */
    private static final class AddressReader extends JsonDeserializer<Address> {
        @Override
        public Address deserialize(JsonParser in, DeserializationContext context) throws IOException {
            String text = context.readValue(in, String.class);
            int colon = text.lastIndexOf(':');
            try {
                InetAddress ip = InetAddress.ofLiteral(text.substring(0, Math.max(0, colon)));
                return Address.of(new InetSocketAddress(ip, Integer.parseInt(text.substring(colon + 1))));
            } catch (IllegalArgumentException e) {
                throw context.weirdStringException(text, Address.class, "not an IP address and a port");
            }
        }
    }
}
