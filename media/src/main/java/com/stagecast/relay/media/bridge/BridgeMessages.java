package com.stagecast.relay.media.bridge;

import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.message.SenderLog;
import com.stagecast.relay.media.stream.MessageSink;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Passes one lane's messages on to the cell, and keeps them for a subscriber that is new or has lost one. */
final class BridgeMessages implements MessageSink {
    private final Publisher voiceServers;
    private final Long2ObjectMap<RoomLog> byRoom = new Long2ObjectOpenHashMap<>();

    BridgeMessages(Publisher voiceServers) {
        this.voiceServers = voiceServers;
        voiceServers.messages().serve(this::log);
    }

    void onDemand(long room, boolean wanted) {
        if (wanted) {
            byRoom.put(room, new RoomLog());
        } else {
            byRoom.remove(room);
        }
    }

    @Override
    public @Nullable RoomLog log(long room) {
        return byRoom.get(room);
    }

    @Override
    public void onItem(long room, Lane lane, RoomItem item) {
        SenderLog log = item instanceof Manifest manifest ? byRoom.get(room).find(manifest.sender()) : null;
        if (log != null) {
            voiceServers.messages().publishManifest(room, log);
        } else {
            voiceServers.messages().publish(room, item);
        }
    }

    @Override
    public int seated(long room) {
        return voiceServers.seated(room);
    }

    @Override
    public boolean wantsCount(long room) {
        return voiceServers.wantsCount(room);
    }
}
