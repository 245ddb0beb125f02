package com.stagecast.relay.drill.rig.real;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.rig.Scale;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * One line of JSON from a drill to the standard input of a node that it started, which is the only way to reach that
 * node's faults.
 *
 * @param nodes how many nodes the cluster file now has
 * @param room if not null, asks for a {@link Reply} with this order's id
 */
record Order(
        long id,
        Scale scale,
        int nodes,
        Conditions conditions,
        @Nullable String room) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** One line from the node's standard output. With id 0 it was not asked for, and has only the counters. */
    record Reply(long id, Status status) {}

    static String write(Object message) {
        try {
            return JSON.writeValueAsString(message);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> T read(String line, Class<T> type) throws JsonProcessingException {
        return JSON.readValue(line, type);
    }
}
