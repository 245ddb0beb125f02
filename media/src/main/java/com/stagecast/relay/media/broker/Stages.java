package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A broker's part in stages. It passes each voice to the room's mixers, and the live mixer's mix of the others back to each
 * voice. The mix for listeners comes in as any speaker's audio does.
 */
final class Stages {
    /** The other broker may not know of a mute yet, and go on passing that voice to the mixers. */
    private static final int MUTED_DB = Byte.MIN_VALUE;

    private final Env env;
    private final Catalog catalog;
    private final Microphones microphones;
    private final FrameBuffer copy = new FrameBuffer();
    private final Writer out = new Writer();

    Stages(Env env, Catalog catalog, Microphones microphones) {
        this.env = env;
        this.catalog = catalog;
        this.microphones = microphones;
    }

    /** The frame goes under the floor's grant, and a mixer puts it into no mix of another. That is what fences a voice. */
    void toMixers(Room room, Stage.Voice voice, long floorGrant, FrameBuffer frame) {
        if (!voice.muted()) {
            send(room, Names.STAGE, voice.id(), copy.set(frame).under(floorGrant));
        }
    }

    void toVoice(Room room, long id, FrameBuffer others) {
        for (Stage.Voice voice : room.stage().voices()) {
            if (voice.id() == id) {
                send(room, voice.participant(), id, others);
            }
        }
    }

    void onLeftOff(Connection from, LeftOff leftOff) {
        if (!from.microphone.speaker.equals(Names.STAGE)) {
            throw new MalformedException("only a mixer hands a mix over");
        }
        for (Connection each : from.microphone.connections) {
            if (!each.equals(from)) {
                each.session.send(env, leftOff.write(out));
            }
        }
    }

    void onClock(Connection connection, long readingUs) {
        Room room = catalog.room(connection.microphone.room);
        boolean isMixer = connection.microphone.speaker.equals(Names.STAGE);
        if (room == null || !(isMixer || room.stage().voice(connection.microphone.speaker) != null)) {
            return;
        }
        List<Cast.Voice> voices = (isMixer ? room.stage() : Stage.NONE)
                .voices().stream()
                        .map(voice -> new Cast.Voice(
                                voice.id(),
                                voice.participant(),
                                voice.muted() ? MUTED_DB : voice.gainDb(),
                                connections(room, voice.participant()).stream().anyMatch(this::hears),
                                ageMs(room, voice)))
                        .toList();
        connection.session.send(env, new Cast(readingUs, env.nowNs() / 1000, catalog.version(), voices).write(out));
    }

    private void send(Room room, String participant, long id, FrameBuffer frame) {
        frame.write(SpeakMessage.VOICE.start(out).varint(id));
        for (Connection each : connections(room, participant)) {
            if (hears(each)) {
                each.session.send(env, out);
            }
        }
    }

    /** A muted voice counts too, or a mute could make the other mixer the nearer, and the change would cost a gap. */
    private int ageMs(Room room, Stage.Voice voice) {
        Microphone microphone = microphones.find(room.id(), voice.participant());
        return microphone != null && microphone.callsMissed < Census.CHANCES ? microphone.usualAge.ms() : 0;
    }

    private boolean hears(Connection connection) {
        return connection.hears && env.nowNs() - connection.heardNs < 2 * SpeakMessage.Ping.REST_NS;
    }

    private List<Connection> connections(Room room, String participant) {
        Microphone microphone = microphones.find(room.id(), participant);
        return microphone == null ? List.of() : microphone.connections;
    }
}
