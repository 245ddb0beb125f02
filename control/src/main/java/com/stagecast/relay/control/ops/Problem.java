package com.stagecast.relay.control.ops;

import com.stagecast.relay.protocol.wire.Tagged;

/** Why a request failed.  */
public enum Problem implements Tagged {
    INVALID(0),
    UNAUTHENTICATED(1),
    FORBIDDEN(2),
    NOT_FOUND(3),
    ALREADY_EXISTS(4),
    /** The floor's grant is not the expected one. */
    GRANT_CHANGED(5),
    /** The request id was used for a different request. */
    REQUEST_ID_REUSED(6),
    /** The cluster could not work as asked, such as without a cell that is still in use. */
    CONFLICT(7),
    LIMIT_REACHED(8),
    OVERLOADED(9),
    /** No majority answered in time. */
    UNAVAILABLE(10),
    /** The floor change is committed, but the last holder cannot yet be shown to be silent. */
    BARRIER_PENDING(11),
    /** A write under this request id was applied or refused, but its answer is no longer kept. Only a read tells which. */
    ANSWER_FORGOTTEN(12),
    /** The revision of the stage, the recording or the drains is not the expected one. */
    REVISION_CHANGED(13),
    /** A message came too soon after others. This try sent nothing, and left its request id unused. */
    RATE_LIMITED(14);

    private final int tag;

    Problem(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    /** Whether the outcome is open, so that the caller should send the same request id again. */
    public boolean isRetryable() {
        return this == OVERLOADED || this == UNAVAILABLE || this == BARRIER_PENDING;
    }
}
