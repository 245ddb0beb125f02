package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one wave has been sent of its room's {@link MessageBoard}. It asks for no datagram: what is due rides in the wave's next. */
final class BoardCursor {
    /** A wave that starts to play repeats what its listeners' last server may have died with, so that they need not all ask. */
    private static final long REPEAT_AT_START_NS = Timing.MAX_AGE_NS;

    /** While a sender has live messages. Every beacon of a silent room then carries its manifest. */
    private static final long LIVELY_EVERY_NS = Schedule.LULL_BEACON_NS - 10 * Timing.MS;

    private static final long ALL_EVERY_NS = Timing.SECOND;

    /** A value that has not changed is repeated only against loss. */
    private static final long VALUES_EVERY_NS = 3 * Timing.SECOND;

    private final int interests;
    private long next;
    private long startedNs = -1;
    private long edition;
    private long livelyAtNs;
    private long allAtNs;
    private long valuesAtNs;

    BoardCursor(int interests) {
        this.interests = interests;
    }

    /**
     * Null if nothing is due.
     *
     * @param waveStartedNs changes whenever the wave has not been playing
     * @param hasRoom false while audio is left out, or would be. The wave is then only told, once a second, what it misses
     */
    @Nullable
    Parcel due(MessageBoard board, long waveStartedNs, boolean hasRoom, boolean isBusy, long nowNs) {
        if (board.edition() == 0) {
            return null;
        }
        if (startedNs != waveStartedNs) {
            next = Math.max(next, board.firstSince(nowNs - REPEAT_AT_START_NS));
            startedNs = waveStartedNs;
            allAtNs = 0;
        }
        boolean wantsMessages = (interests & Interests.MESSAGES) != 0;
        next = wantsMessages ? Math.max(next, board.start()) : board.end();
        boolean isNews = hasRoom && board.edition() != edition;
        boolean isAllDue = isNews || nowNs >= allAtNs;
        boolean isLivelyDue = hasRoom && (nowNs >= livelyAtNs || next < board.end());
        if (!isAllDue && !isLivelyDue) {
            return null;
        }
        livelyAtNs = nowNs + LIVELY_EVERY_NS;
        allAtNs = isAllDue ? nowNs + ALL_EVERY_NS : allAtNs;
        List<RoomItem> items = new ArrayList<>();
        for (Manifest manifest : wantsMessages ? board.manifests() : List.<Manifest>of()) {
            if (isAllDue || manifest.first() <= manifest.last() || manifest.vouchedUntilNs() > nowNs) {
                items.add(manifest);
            }
        }
        if (isNews || (hasRoom && nowNs >= valuesAtNs)) {
            edition = board.edition();
            valuesAtNs = nowNs + VALUES_EVERY_NS;
            items.addAll(board.valuesFor(interests));
        }
        for (long place = next; hasRoom && place < board.end(); place++) {
            items.add(board.at(place));
        }
        return items.isEmpty()
                ? null
                : new Parcel(items, isBusy ? ItemSection.BUSY : hasRoom ? 0 : ItemSection.LINK_FULL);
    }

    void onSent(Parcel parcel) {
        next += parcel.messagesTaken();
    }
}
