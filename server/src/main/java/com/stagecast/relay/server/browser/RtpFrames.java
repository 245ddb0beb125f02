package com.stagecast.relay.server.browser;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Passes on each frame of one WebRTC connection once, as a jitter buffer does, and notices when its standby has taken it over. */
final class RtpFrames implements WhepPlayer.Packets {
    /** By then a standby that plays has taken the seat. */
    private static final long MOVED_AFTER_NS = 2 * Timing.SECOND;

    private final Env env;
    private final ObjIntConsumer<byte[]> frames;
    private final Consumer<Address> onTakenOver;
    private @Nullable Address server;
    private @Nullable Integer timestamp;
    private long serverPlayedNs;

    private RtpFrames(Env env, ObjIntConsumer<byte[]> frames, Consumer<Address> onTakenOver) {
        this.env = env;
        this.frames = frames;
        this.onTakenOver = onTakenOver;
    }

    /** Starts a player from the answer to its offer. */
    static WhepPlayer play(
            Env env,
            WebListener.Setting setting,
            long id,
            String answer,
            ObjIntConsumer<byte[]> frames,
            Consumer<Address> onTakenOver) {
        RtpFrames buffer = new RtpFrames(env, frames, onTakenOver);
        WhepPlayer.Packets eachFrame = WhepPlayer.inFrames(buffer);
        try {
            WhepPlayer player = new WhepPlayer(
                    env, setting.stack().identity(), id, answer, (from, index, header, payload, accepted) -> {
                        setting.onPacket().run();
                        eachFrame.onPacket(from, index, header, payload, accepted);
                    });
            buffer.server = player.candidates().getFirst();
            return player;
        } catch (SdpException e) {
            throw new IllegalStateException("the server's answer is unreadable", e);
        }
    }

    @Override
    public void onPacket(Address from, long index, RtpHeader header, byte[] payload, boolean accepted) {
        // Only a run of packets from the standby is a move: one after a pause in speech may be a false alarm.
        if (from.equals(server) || timestamp == null || header.timestamp() - timestamp > Opus.ticksOf(200_000)) {
            serverPlayedNs = env.nowNs();
        } else if (env.nowNs() - serverPlayedNs >= MOVED_AFTER_NS) {
            server = from;
            serverPlayedNs = env.nowNs();
            onTakenOver.accept(from);
        }
        // Both servers may send a frame.
        if (accepted && (timestamp == null || header.timestamp() - timestamp > 0)) {
            timestamp = header.timestamp();
            frames.accept(payload, header.timestamp());
        }
    }
}
