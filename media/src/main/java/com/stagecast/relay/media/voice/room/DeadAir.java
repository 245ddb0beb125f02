package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;

/** Counts this server's listeners who hear nothing although somebody holds their room's floor. It needs no registry. */
public final class DeadAir {
    private static final long LOOK_EVERY_NS = Timing.SECOND;

    private final Audiences audiences;
    private final Peers peers;
    private final Catalog catalog;
    private final Counter inMainRooms;
    private final Counter withSpeakerLost;
    private final Counter withSpeakerSilent;
    private long lookAtNs;

    public DeadAir(Counters counters, Audiences audiences, Peers peers, Catalog catalog) {
        this.catalog = catalog;
        this.audiences = audiences;
        this.peers = peers;
        withSpeakerLost = counters.get("dead_air_listeners:speaker_lost");
        inMainRooms = counters.get("speaker_lost_main_room_listeners");
        withSpeakerSilent = counters.get("dead_air_listeners:speaker_silent");
    }

    public void step(long nowNs) {
        if (nowNs < lookAtNs) {
            return;
        }
        lookAtNs = nowNs + LOOK_EVERY_NS;
        int lost = 0;
        int lostInMainRooms = 0;
        int silent = 0;
        for (Long2IntMap.Entry room : Long2IntMaps.fastIterable(peers.listenersHere())) {
            Audience audience = audiences.find(room.getLongKey());
            if (audience != null) {
                SpeakerState speaker = audience.broadcast.speaker;
                boolean quiet = speaker == SpeakerState.CONNECTED && nowNs - audience.fedNs >= LOOK_EVERY_NS;
                audience.quietLooks = quiet ? audience.quietLooks + 1 : 0;
                if (speaker == SpeakerState.LOST) {
                    Room known = catalog.room(audience.room);
                    lost += room.getIntValue();
                    lostInMainRooms += known != null && known.isMain() ? room.getIntValue() : 0;
                }
                silent += audience.quietLooks * LOOK_EVERY_NS >= Census.SILENT_AFTER_NS ? room.getIntValue() : 0;
            }
        }
        withSpeakerLost.set(lost);
        inMainRooms.set(lostInMainRooms);
        withSpeakerSilent.set(silent);
    }
}
