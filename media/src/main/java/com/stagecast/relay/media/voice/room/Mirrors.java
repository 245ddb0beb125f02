package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.media.voice.delivery.Mirror;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The hub's record of one room's mirrors: one in each shard that has a listener of the room. */
final class Mirrors {
    private final List<Use> uses = new ArrayList<>(0);

    private static final class Use {
        final Mirror.Home shard;
        final Mirror mirror;
        int listeners;

        Use(Mirror.Home shard, Mirror mirror) {
            this.shard = shard;
            this.mirror = mirror;
        }
    }

    Mirror acquire(Mirror.Home shard, Broadcast original, Random random) {
        Use use = find(shard);
        if (use == null) {
            use = new Use(shard, new Mirror(shard, original, random));
            uses.add(use);
        }
        use.listeners++;
        return use.mirror;
    }

    void release(Mirror.Home shard) {
        Use use = Objects.requireNonNull(find(shard));
        if (--use.listeners == 0) {
            uses.remove(use);
            use.mirror.sendClose();
        }
    }

    void onFrame(FrameBuffer lasting, long nowNs) {
        for (int i = 0; i < uses.size(); i++) {
            Use use = uses.get(i);
            use.shard.sendFrame(use.mirror, lasting, nowNs);
        }
    }

    void onFramesHeld(long nowNs) {
        for (int i = 0; i < uses.size(); i++) {
            uses.get(i).mirror.sendFramesHeld(nowNs);
        }
    }

    void onBoard(MessageBoard board) {
        for (int i = 0; i < uses.size(); i++) {
            uses.get(i).mirror.sendBoard(board);
        }
    }

    void onStatus(boolean isFeedAlive, SpeakerState speaker) {
        for (int i = 0; i < uses.size(); i++) {
            uses.get(i).mirror.sendStatus(isFeedAlive, speaker);
        }
    }

    private @Nullable Use find(Mirror.Home shard) {
        for (Use use : uses) {
            if (use.shard.equals(shard)) {
                return use;
            }
        }
        return null;
    }
}
