package com.stagecast.relay.control.ops;

import java.util.function.Consumer;

/** Everything that can be asked of the registry, in process or over HTTPS. */
public interface Operations {
    /**
     * Never blocks, and always calls back later, exactly once.
     *
     * @param requestId names a write, which then applies once however often it is retried; empty for a read, or for a
     *     write that will not be retried
     */
    <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done);
}
