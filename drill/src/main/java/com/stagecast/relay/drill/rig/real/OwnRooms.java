package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.rig.Admin;
import com.stagecast.relay.drill.rig.RoomSettings;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** Puts a prefix on a drill's rooms and request ids, so that it meets neither real rooms nor an earlier drill's. */
final class OwnRooms implements Admin {
    private static final int ENDED_AT_ONCE = 32;

    private final Admin admin;
    private final String prefix;
    private final Set<String> open = new LinkedHashSet<>();
    private boolean closed;

    OwnRooms(Admin admin, String prefix) {
        this.admin = admin;
        this.prefix = prefix;
    }

    String nameOf(String room) {
        return prefix + room;
    }

    /** The rooms that may exist. */
    Set<String> open() {
        return open;
    }

    /** Starts to end them all, and makes no more. */
    void endAll() {
        closed = true;
        Queue<String> left = new ArrayDeque<>(open);
        for (int i = 0; i < ENDED_AT_ONCE; i++) {
            endNext(left);
        }
    }

    private void endNext(Queue<String> left) {
        String room = left.poll();
        if (room != null) {
            endRoom("end-" + left.size(), room, _ -> endNext(left));
        }
    }

    @Override
    public void createRoom(String requestId, String room, RoomSettings settings, Consumer<Answer<Room>> done) {
        if (!closed) {
            open.add(room);
            admin.createRoom(prefix + requestId, nameOf(room), settings, done);
        }
    }

    @Override
    public void endRoom(String requestId, String room, Consumer<Answer<Room>> done) {
        admin.endRoom(prefix + requestId, nameOf(room), answer -> {
            if (!(answer instanceof Answer.Unknown)) {
                open.remove(room);
            }
            done.accept(answer);
        });
    }

    @Override
    public void assignCells(String requestId, String room, List<String> cells, Consumer<Answer<Room>> done) {
        admin.assignCells(prefix + requestId, nameOf(room), cells, done);
    }

    @Override
    public void grant(String requestId, String room, String speaker, Consumer<Answer<Room>> done) {
        admin.grant(prefix + requestId, nameOf(room), speaker, done);
    }

    @Override
    public void setStage(String requestId, String room, List<String> voices, Consumer<Answer<Room>> done) {
        admin.setStage(prefix + requestId, nameOf(room), voices, done);
    }

    @Override
    public void sendMessage(
            String requestId, String room, String topic, byte[] data, boolean retain, Consumer<Answer<Long>> done) {
        admin.sendMessage(prefix + requestId, nameOf(room), topic, data, retain, done);
    }

    @Override
    public void listHands(String room, Consumer<Answer<List<String>>> done) {
        admin.listHands(nameOf(room), done);
    }

    @Override
    public void lowerHand(String requestId, String room, String participant, Consumer<Answer<Boolean>> done) {
        admin.lowerHand(prefix + requestId, nameOf(room), participant, done);
    }

    @Override
    public void readRoom(String room, Consumer<Answer<Room>> done) {
        admin.readRoom(nameOf(room), done);
    }

    @Override
    public void readAssignment(String room, String participant, Consumer<Answer<Assignment>> done) {
        admin.readAssignment(nameOf(room), participant, done);
    }
}
