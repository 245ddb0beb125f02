package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.fence.Application;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/** The newest application of each speaker who has left without the floor, so that one which it replaced still stays out. */
final class Departed {
    private static final int MAX_KEPT = 10_000;

    private final SequencedMap<Speaker, Application> newest = new LinkedHashMap<>();

    private record Speaker(long room, String name) {}

    void keep(Microphone microphone) {
        if (microphone.application().isAfter(Application.NONE)) {
            newest.put(new Speaker(microphone.room, microphone.speaker), microphone.application());
            if (newest.size() > MAX_KEPT) {
                newest.pollFirstEntry();
            }
        }
    }

    Application take(long room, String speaker) {
        return Objects.requireNonNullElse(newest.remove(new Speaker(room, speaker)), Application.NONE);
    }
}
