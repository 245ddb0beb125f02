package com.stagecast.relay.edge.socket;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What some sockets have been sent of their room's {@link MessageBoard}. TCP loses nothing, so only changes are sent. */
final class ItemCursor {
    /** A socket that starts to play gets what its listener's last server may have died with, so that they need not all ask. */
    private static final long REPEAT_AT_START_NS = Timing.SECOND;

    private final int interests;
    private MessageBoard sent = MessageBoard.EMPTY;

    ItemCursor(int interests) {
        this.interests = interests;
    }

    /** The new messages, and then the manifests and values that have changed. A speaker's message brings its fence along. */
    List<RoomItem> advanceTo(MessageBoard board, long nowNs) {
        @SuppressWarnings("ReferenceEquality") // a board is replaced when it changes
        boolean isSame = board == sent;
        if (isSame) {
            return List.of();
        }
        List<RoomItem> items = new ArrayList<>();
        if ((interests & Interests.MESSAGES) != 0) {
            Set<MessageSender> senders = new HashSet<>();
            long from = Math.max(sent.end(), board.firstSince(nowNs - REPEAT_AT_START_NS));
            for (long place = from; place < board.end(); place++) {
                items.add(board.at(place));
                senders.add(board.at(place).sender().unnamed());
            }
            for (Manifest manifest : board.manifests()) {
                if (senders.contains(manifest.sender().unnamed()) || isNews(manifest)) {
                    items.add(manifest);
                }
            }
        }
        board.valuesFor(interests).stream().filter(this::isNews).forEach(items::add);
        sent = board;
        return items;
    }

    private boolean isNews(Manifest manifest) {
        return sent.manifests().stream()
                .noneMatch(former -> former.sender().equals(manifest.sender())
                        && former.last() == manifest.last()
                        && former.retained().equals(manifest.retained()));
    }

    private boolean isNews(RoomValue value) {
        return sent.values().stream()
                .noneMatch(
                        former -> former.interest() == value.interest() && Arrays.equals(former.data(), value.data()));
    }
}
