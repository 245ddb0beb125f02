package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.stream.Forms;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.name.Names;
import java.util.function.LongConsumer;

/** Which stages need a mix beside their tracks, as far as one broker knows. For the broker's thread. */
public final class MixDemand {
    private final Publisher bridges;
    private final Microphones microphones;
    private LongConsumer watcher = _ -> {};
    private Runnable poller = () -> {};

    MixDemand(Publisher bridges, Microphones microphones) {
        this.bridges = bridges;
        this.microphones = microphones;
        bridges.onNewForm(this::onRisen);
    }

    /** Calls back with a room in which somebody may have begun to need one stream. It need not have a stage. Nobody is told when a need ends, so {@code poll} runs at each roll call. */
    public void watch(LongConsumer hearer, Runnable poll) {
        poller = poll;
        watcher = hearer;
    }

    /** A main room's mix is ready before anybody asks, and a voice that takes no tracks needs the mix of the others. */
    public boolean needsMix(Room room) {
        return !room.stage().isEmpty()
                && (room.isMain()
                        || (bridges.forms(room.id()) & Forms.MIX) != 0
                        || room.stage().voices().stream().anyMatch(voice -> hears(room, voice.participant())));
    }

    /** Whether a mixer is connected, and so must be passed each voice's frames. */
    boolean isMixed(Room room) {
        return hears(room, Names.STAGE);
    }

    /** Stricter: whether one has lately been heard. A mixer that crashes leaves its connection behind. */
    public boolean hasMixer(Room room, long nowNs) {
        Microphone stage = microphones.find(room.id(), Names.STAGE);
        return stage != null
                && stage.connections.stream().anyMatch(each -> nowNs - each.heardNs < SpeakerState.LOST_AFTER_NS);
    }

    void onRollCall() {
        poller.run();
    }

    void onRisen(long room) {
        watcher.accept(room);
    }

    private boolean hears(Room room, String participant) {
        Microphone microphone = microphones.find(room.id(), participant);
        return microphone != null && microphone.connections.stream().anyMatch(each -> each.hears);
    }
}
