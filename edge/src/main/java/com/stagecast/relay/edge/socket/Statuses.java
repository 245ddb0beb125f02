package com.stagecast.relay.edge.socket;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes the status that each socket gets every second, on the voice server's thread. It is streamed, since a tree costs more. */
final class Statuses {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int USUAL_CHARS = 384;

    /** The client's last reading of its own clock, and ours when that arrived. */
    record Question(String asked, long heardNs) {}

    private Statuses() {}

    /** A listener is told of the other machines only when they are news to it, or when it must move. {@code withMessages} is the session of a WebRTC listener that wants those. */
    static String write(
            Sockets sockets,
            Session.Status status,
            Question question,
            boolean mustMove,
            boolean machinesAreNews,
            @Nullable Session withMessages) {
        Room room = sockets.voice.mesh().catalog().room(status.room());
        Floor floor = room == null ? Floor.FREE : floorFor(status, room);
        StringWriter text = new StringWriter(USUAL_CHARS);
        try (JsonGenerator json = JSON.createGenerator(text)) {
            json.writeStartObject();
            json.writeStringField("type", "status");
            json.writeStringField("asked", question.asked());
            json.writeNumberField("heardMs", question.heardNs() / 1e6);
            json.writeNumberField("sentMs", sockets.env.nowNs() / 1e6);
            json.writeStringField("server", sockets.self.name());
            json.writeStringField("room", room == null ? "" : room.name());
            json.writeStringField("participant", status.participant());
            json.writeStringField(
                    "speaker",
                    room != null && floor.pending() ? heardInHandOff(sockets, status, room) : floor.speaker());
            json.writeStringField(
                    "speakerState",
                    sockets.voice.local().speaker(status.room()).name().toLowerCase(Locale.ROOT));
            json.writeNumberField("ageMs", status.ageNs() / 1e6);
            json.writeBooleanField("standby", status.hasStandby());
            json.writeBooleanField("move", mustMove);
            if (status.move() == Session.Move.NOW) {
                json.writeBooleanField("paced", true);
            }
            json.writeNumberField("grant", floor.pending() ? 0 : floor.grant());
            json.writeBooleanField("yielding", status.yielding());
            json.writeBooleanField("onAir", status.onAir());
            json.writeBooleanField("late", status.late());
            json.writeNumberField("slackMs", sockets.statusQueue.longestWaitNs() / Timing.MS);
            if (room != null && !room.stage().isEmpty()) {
                writeStage(room.stage(), sockets.voice.local().talking(room.id()), json);
            }
            if (floor.pending()) {
                json.writeObjectFieldStart("handOff");
                json.writeNumberField("grant", floor.grant());
                json.writeStringField("speaker", floor.speaker());
                if (room != null && room.notice().isCued()) {
                    json.writeNumberField(
                            "inMs",
                            room.notice()
                                            .untilCueNs(
                                                    sockets.voice.mesh().clock().nowMs())
                                    / Timing.MS);
                }
                json.writeEndObject();
            }
            if (status.packets() > 0) {
                json.writeNumberField("packets", status.packets());
            }
            if (status.rtpOffset().isPresent()) {
                json.writeNumberField("rtpOffset", status.rtpOffset().getAsInt());
            }
            if (withMessages != null) {
                writeForMessages(sockets, withMessages, json);
            }
            if (status.speaks()) {
                json.writeBooleanField("ready", status.ready());
                json.writeNumberField("boundTo", status.boundTo());
                json.writeStringField("machine", sockets.self.machine());
            }
            if (status.speaks() || mustMove || machinesAreNews) {
                json.writeArrayFieldStart("otherMachines");
                for (String url : sockets.otherMachines.urls()) {
                    json.writeString(url);
                }
                json.writeEndArray();
            }
            json.writeEndObject();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return text.toString();
    }

    private static void writeForMessages(Sockets sockets, Session session, JsonGenerator json) throws IOException {
        Session.Rtp rtp = session.rtp();
        if (rtp != null) { // A message's capture time is dated earlier by the skew, as a frame's is.
            json.writeNumberField("rtpNow", rtp.timestampAt().applyAsInt(sockets.env.nowNs() + Timing.WALL_SKEW_NS));
        }
        for (String name : session.standbys()) {
            Node standby = sockets.voice.mesh().catalog().node(name);
            json.writeStringField("standbyUrl", standby == null ? null : sockets.signposts.urlOf(standby));
        }
    }

    /** The holder keeps the floor through a cue. */
    private static String heardInHandOff(Sockets sockets, Session.Status status, Room room) {
        String holder =
                room.notice().isCued() ? sockets.voice.mesh().feed().floors().leaver(room.id()) : "";
        boolean isOwnVoice =
                holder.equals(Names.STAGE) && status.speaks() && room.stage().voice(status.participant()) != null;
        return isOwnVoice ? status.participant() : holder;
    }

    /** The source of a voice is told of the floor as if it held it alone, under its own grant. */
    private static Floor floorFor(Session.Status status, Room room) {
        Stage.Voice voice = status.speaks() ? room.stageWithFloor().voice(status.participant()) : null;
        Floor floor = room.floor();
        return voice == null
                ? floor
                : new Floor(voice.grant(), voice.participant(), floor.pending() && floor.grant() == voice.grant());
    }

    private static void writeStage(Stage stage, List<String> talking, JsonGenerator json) throws IOException {
        json.writeArrayFieldStart("stage");
        for (Stage.Voice voice : stage.voices()) {
            json.writeStartObject();
            json.writeStringField("participant", voice.participant());
            json.writeBooleanField("muted", voice.muted());
            json.writeBooleanField("talking", talking.contains(voice.participant()));
            json.writeEndObject();
        }
        json.writeEndArray();
    }
}
