package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Track;
import java.util.ArrayList;
import java.util.List;

/** The last frame of each {@link Stream} that one server has sent or announced, in time or not. */
final class Seen {
    private final List<Mark> tracks = new ArrayList<>(0);
    private Mark floor = Mark.NONE;

    /** Until then, a hole in a track may be one of this server's datagrams that has not come. */
    long lossUntilNs;

    boolean isEmpty() {
        return floor.equals(Mark.NONE) && tracks.isEmpty();
    }

    /** Of the stream that has frames with this grant. */
    Mark last(long grant) {
        if (!Track.is(grant)) {
            return floor;
        }
        int at = indexOf(grant);
        return at < 0 ? Mark.NONE : tracks.get(at);
    }

    /** Says whether the frame is later than any of its stream so far. */
    boolean add(Mark place) {
        if (!place.isAfter(last(place.grant()))) {
            return false;
        }
        if (Track.is(place.grant())) {
            int at = indexOf(place.grant());
            if (at >= 0 || tracks.size() == Streams.MOST_TRACKS) {
                tracks.remove(Math.max(0, at));
            }
            tracks.add(place);
        } else {
            floor = place;
        }
        return true;
    }

    private int indexOf(long grant) {
        int at = tracks.size() - 1;
        while (at >= 0 && tracks.get(at).grant() != grant) {
            at--;
        }
        return at;
    }
}
