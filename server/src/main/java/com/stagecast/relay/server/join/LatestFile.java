package com.stagecast.relay.server.join;

import com.stagecast.relay.api.wire.Enrolment;
import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest of the copies of one file that the registry's members show. A host that was down may still have an old one, so a
 * copy must be dated later than the one in use. An operator may also put back a file with an old date, so an older
 * copy is taken from the last member to give up the text in use.
 */
final class LatestFile {
    private final Map<URI, String> shown = new HashMap<>();
    private Enrolment.File latest = new Enrolment.File("", Long.MIN_VALUE);

    /** Returns whether the text has changed. */
    boolean offer(URI member, Enrolment.File copy) {
        String before = latest.text();
        boolean differs = !copy.text().equals(before);
        boolean hadIt = before.equals(shown.put(member, copy.text()));
        if (copy.changedMs() > latest.changedMs() || (hadIt && !shown.containsValue(before))) {
            latest = copy;
            return differs;
        }
        return false;
    }

    /** A member that has left the registry has no say any more. */
    void keepOnly(Collection<URI> members) {
        shown.keySet().retainAll(members);
    }

    String text() {
        return latest.text();
    }
}
