package com.stagecast.relay.control.ops;

/** Why a request failed. These are stored, so the list grows only at its end. */
public enum Problem {
    INVALID,
    UNAUTHENTICATED,
    FORBIDDEN,
    NOT_FOUND,
    ALREADY_EXISTS,
    /** The floor's grant is not the expected one. */
    GRANT_CHANGED,
    /** The request id was used for a different request. */
    REQUEST_ID_REUSED,
    /** The cluster could not work as asked, such as without a cell that is still in use. */
    CONFLICT,
    LIMIT_REACHED,
    OVERLOADED,
    /** No majority answered in time. */
    UNAVAILABLE,
    /** The floor change is committed, but the last holder cannot yet be shown to be silent. */
    BARRIER_PENDING,
    /** A write under this request id was applied or refused, but its answer is no longer kept. Only a read tells which. */
    ANSWER_FORGOTTEN,
    /** The revision of the stage, the recording or the drains is not the expected one. */
    REVISION_CHANGED;

    /** Whether the outcome is open, so that the caller should send the same request id again. */
    public boolean isRetryable() {
        return this == OVERLOADED || this == UNAVAILABLE || this == BARRIER_PENDING;
    }
}
