package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Calls a member of the registry that may be of another build, in the API's JSON. */
record GuestApi(Build.Life member) implements Operations {
    @Override
    public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
        Endpoint endpoint = Endpoints.of(request);
        Endpoint.Encoded encoded = endpoint.encode(request);
        member.call(
                requestId,
                endpoint.method() + " " + endpoint.path(),
                encoded.target(),
                encoded.body(),
                response -> done.accept(decode(endpoint, response)));
    }

    @SuppressWarnings("unchecked") // an endpoint ties a request to its answer's class
    private static <A> Answer<A> decode(Endpoint endpoint, Build.Response response) {
        try {
            if (response.isSuccess()) {
                return new Answer.Ok<>((A) Json.MAPPER.readValue(response.body(), endpoint.answer()));
            }
            ErrorBody error = Json.MAPPER.readValue(response.body(), ErrorBody.class);
            return new Answer.Failed<>(error.error(), error.message());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
