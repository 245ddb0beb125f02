package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/** Tells the cells which floor holders are here, and the registry of every speaker and of the servers that bridges hear. */
final class CensusTaker {
    /** Holders are named in every call. The other speakers take turns, about this many at a time. */
    private static final int WAITING_PER_CALL = 1000;

    private final Mesh mesh;
    private final Airtime airtime;
    private final Microphones microphones;
    private final Set<String> nodes = new LinkedHashSet<>();
    private long calls;
    private long calledNs;

    CensusTaker(Mesh mesh, Airtime airtime, Microphones microphones) {
        this.mesh = mesh;
        this.airtime = airtime;
        this.microphones = microphones;
    }

    void onMessage(Link from, Reader in) {
        if (from.role() != Role.BRIDGE) {
            throw new MalformedException("only a bridge calls its cell's roll");
        }
        Census.read(in, new Census.Hearer() {
            @Override
            public void onCall(Census.Part part) {}

            @Override
            public void onNode(String name) {
                Node node = mesh.catalog().node(name);
                if (node != null && node.cell().equals(from.cell())) {
                    nodes.add(name);
                }
            }

            @Override
            public void onSpeaker(long room, String participant, boolean silent, int kbitPerS, int wait) {
                throw new MalformedException("a bridge has no speakers");
            }
        });
    }

    void call(long nowNs, int connections, LongConsumer holderIsHere) {
        int longestWait = 1 + connections / WAITING_PER_CALL;
        Census roll = new Census(mesh.links(Role.REGISTRY), ++calls, longestWait);
        nodes.forEach(roll::node);
        nodes.clear();
        microphones.forEach(microphone -> {
            Room room = mesh.catalog().room(microphone.room);
            if (room == null) {
                return;
            }
            boolean holds = microphone.speaker.equals(airtime.speakerOf(room));
            // A muted encoder's frames are far enough apart for its edge to pass for idle between them.
            boolean spoke = microphone.highest() != microphone.highestAtRoll;
            microphone.highestAtRoll = microphone.highest();
            int kbitPerS = microphone.weigh();
            boolean attended = microphone.isAttended(nowNs);
            microphone.spokeNs = spoke ? nowNs : microphone.spokeNs;
            microphone.rollsToWait--;
            if (!spoke && !attended && !microphone.wasAttendedSince(calledNs)) {
                microphone.rollsToWait = 0;
                return;
            }
            if (holds && attended) {
                holderIsHere.accept(microphone.room);
            }
            if (holds || microphone.rollsToWait <= 0) {
                microphone.rollsToWait = holds ? 1 : longestWait;
                boolean silent = holds && microphone.spokeNs <= nowNs - Census.SILENT_AFTER_NS;
                roll.speaker(microphone.room, microphone.speaker, silent, kbitPerS, microphone.rollsToWait);
            }
        });
        roll.finish();
        calledNs = nowNs;
    }
}
