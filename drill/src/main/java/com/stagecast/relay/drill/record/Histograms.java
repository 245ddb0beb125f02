package com.stagecast.relay.drill.record;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;

/** Histograms of durations, in nanoseconds. They round up, so never in the relay's favour. */
public final class Histograms {
    private static final long FINEST_NS = 16_384;

    private Histograms() {}

    public static Histogram withDigits(int significantDigits) {
        Histogram histogram = new Histogram(FINEST_NS, 1_000_000_000, significantDigits);
        histogram.setAutoResize(true);
        return histogram;
    }

    public static double millisAt(Histogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1e6;
    }

    static SimpleModule json() {
        return new SimpleModule()
                .addSerializer(Histogram.class, new JsonSerializer<>() {
                    @Override
                    public void serialize(Histogram value, JsonGenerator out, SerializerProvider unused)
                            throws IOException {
                        ByteBuffer bytes = ByteBuffer.allocate(value.getNeededByteBufferCapacity());
                        out.writeBinary(bytes.array(), 0, value.encodeIntoByteBuffer(bytes));
                    }
                })
                .addDeserializer(Histogram.class, new JsonDeserializer<>() {
                    @Override
                    public Histogram deserialize(JsonParser in, DeserializationContext unused) throws IOException {
                        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(in.getBinaryValue()), 0);
                    }
                });
    }
}
