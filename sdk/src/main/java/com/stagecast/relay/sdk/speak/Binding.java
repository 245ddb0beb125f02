package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.SpeakMessage;

/** The grant that a source may speak under. That goes on under the new grants which its holder gets when a cue is called off. */
final class Binding {
    /** A grant, or one of the constants of {@link SpeakerOptions}. */
    private long first;

    private long last;

    Binding(long grant) {
        first = grant;
        last = grant;
    }

    /** 0 if it is any, or the next and not yet known. */
    long grant() {
        return Math.max(0, first);
    }

    boolean isToNone() {
        return first == SpeakerOptions.NO_GRANT || first == SpeakerOptions.NO_GRANT_NOR_MIX;
    }

    boolean allows(long grant) {
        return first == SpeakerOptions.ANY_GRANT || (first <= grant && grant <= last);
    }

    void changeTo(long grant) {
        last = allows(grant) && grant != SpeakerOptions.ANY_GRANT ? Math.max(grant, last) : grant;
        first = grant;
    }

    /** Takes the participant's grant by the newest status, or 0. */
    void onGrant(long grant) {
        if (first == SpeakerOptions.NEXT_GRANT && grant != 0) {
            changeTo(grant);
        }
    }

    /** Takes any status, since a broker that has restarted may be the newer and yet not know. */
    void onStatus(SpeakMessage.Status status) {
        long heldSince = status.forecast() == null ? 0 : status.forecast().heldSince();
        if (heldSince != 0 && heldSince <= last) {
            last = Math.max(last, status.grant());
        }
    }
}
