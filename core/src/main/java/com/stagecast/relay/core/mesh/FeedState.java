package com.stagecast.relay.core.mesh;

/** Which way new entries of the catalog go over one link, in its present session. At first they go to the end that dialed. */
final class FeedState {
    /** Whether the other end wants ours. */
    boolean getsEntries;

    /** Whether we want the other end's. */
    boolean givesEntries;

    FeedState(boolean dialed) {
        getsEntries = !dialed;
        givesEntries = dialed;
    }
}
