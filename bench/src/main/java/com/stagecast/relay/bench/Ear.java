package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.Seating;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks every frame that one listener plays. */
final class Ear implements ListenerEvents {
    private final Tally tally;
    private final int room;
    private boolean onMeasuredServer;
    private int lastNumber = -1;
    private int played;
    private long playedNs;
    private long worstGapNs;
    private @Nullable Victims victims;
    private boolean wantsMessages;
    private int messages;
    private int missed;
    private long reactions;
    private Runnable reaction = () -> {};

    Ear(Tally tally, int room) {
        this.tally = tally;
        this.room = room;
    }

    int played() {
        return played;
    }

    void forget() {
        played = 0;
        worstGapNs = 0;
    }

    boolean isOnMeasuredServer() {
        return onMeasuredServer;
    }

    /** The longest wait for a frame since the window opened, even if it has not ended. */
    long worstGapNs() {
        return Math.max(worstGapNs, tally.untilNs - Math.max(playedNs, tally.fromNs));
    }

    /** Counts it among the victims, if it sits on the measured server. */
    void watch(Victims all) {
        if (onMeasuredServer) {
            victims = all;
            all.add();
        }
    }

    boolean isWatched() {
        return victims != null;
    }

    void onSent(Address to) {
        if (victims != null) {
            victims.onSent(to);
        }
    }

    @Override
    public void onSeated(Seating seating) {
        boolean was = onMeasuredServer;
        onMeasuredServer = seating.server().equals(Testbed.SERVER);
        if (victims != null && was && !onMeasuredServer) {
            victims.onMoved();
        }
    }

    void askForMessages() {
        wantsMessages = true;
    }

    void reactWith(Runnable how) {
        reaction = how;
    }

    void react() {
        reaction.run();
    }

    long messages() {
        return messages;
    }

    long reactions() {
        return reactions;
    }

    @Override
    public boolean wantsMessages() {
        return wantsMessages;
    }

    @Override
    public void onMessage(RoomMessage message) {
        tally.wrong += Arrays.equals(message.data(), MessagesBench.data(missed + messages++)) ? 0 : 1;
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        missed += (int) count;
    }

    @Override
    public boolean wantsReactions() {
        return wantsMessages;
    }

    @Override
    public void onReactions(Map<String, Long> totals) {
        reactions = totals.getOrDefault(MessagesBench.REACTION, 0L);
    }

    @Override
    public void onFrame(Frame frame) {
        check(ByteBuffer.wrap(frame.payload()));
    }

    /** A peer's listener is seated on the server that it calls, whereas the SDK says where it was seated. */
    void onCalling(boolean measuredServer) {
        onMeasuredServer = measuredServer;
    }

    void onPayload(byte[] payload) {
        check(ByteBuffer.wrap(payload));
    }

    private void check(ByteBuffer payload) {
        if (!Payload.isIntact(payload, room) || Payload.number(payload) <= lastNumber) {
            tally.wrong++;
            return;
        }
        tally.hearing += lastNumber < 0 ? 1 : 0;
        lastNumber = Payload.number(payload);
        long nowNs = System.nanoTime();
        if (nowNs >= tally.fromNs && playedNs < tally.untilNs) {
            worstGapNs = Math.max(worstGapNs, nowNs - Math.max(playedNs, tally.fromNs));
        }
        playedNs = nowNs;
        if (tally.isInWindow(Payload.dueNs(payload))) {
            played++;
            if (onMeasuredServer) {
                tally.record(nowNs - Payload.dueNs(payload));
            }
        }
    }
}
