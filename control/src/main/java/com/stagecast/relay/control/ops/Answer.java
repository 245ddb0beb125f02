package com.stagecast.relay.control.ops;

/** How a {@link Request} ended. */
public sealed interface Answer<A> {
    /** It took effect, and a majority of the registry has it on disk. */
    record Ok<A>(A value) implements Answer<A> {}

    /** It did not take effect, unless the problem {@link Problem#isRetryable() is retryable}, when it may have. */
    record Failed<A>(Problem problem, String message) implements Answer<A> {}
}
