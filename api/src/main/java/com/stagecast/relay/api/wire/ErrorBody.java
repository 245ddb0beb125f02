package com.stagecast.relay.api.wire;

import com.stagecast.relay.control.ops.Problem;

/** The body of every response that is not a success. */
public record ErrorBody(Problem error, String message, boolean retryable) {
    public ErrorBody(Problem error, String message) {
        this(error, message, error.isRetryable() || error == Problem.RATE_LIMITED);
    }

    public int status() {
        return switch (error) {
            case INVALID -> 400;
            case UNAUTHENTICATED -> 401;
            case FORBIDDEN -> 403;
            case NOT_FOUND -> 404;
            case ALREADY_EXISTS, GRANT_CHANGED, REVISION_CHANGED, CONFLICT, LIMIT_REACHED -> 409;
            case REQUEST_ID_REUSED, ANSWER_FORGOTTEN -> 422;
            case RATE_LIMITED -> 429;
            case OVERLOADED, UNAVAILABLE, BARRIER_PENDING -> 503;
        };
    }
}
