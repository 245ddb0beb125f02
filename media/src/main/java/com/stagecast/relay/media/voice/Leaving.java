package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Map;

/**
 * The drain of a voice server that has been told to stop. It needs no registry, and leaves no record there, so the server takes
 * listeners again when it next starts. Use it on that server's thread.
 */
public final class Leaving {
    public static final long LOOK_EVERY_NS = 100 * Timing.MS;

    /** Counts the speakers and monitors that have a WebSocket here, and so can be asked to move. */
    public static final String SPEAKER_SOCKETS_GAUGE = "speaker_sockets";

    /** Those who would miss it: its listeners, those whose own server may be leaving too, and speakers. */
    private static final List<String> DEPENDANTS =
            List.of("joining", "listeners", "standbys", "whep_standing_by", Vitals.ON_AIR_GAUGE, SPEAKER_SOCKETS_GAUGE);

    private final NodeContext context;
    private final VoiceServer voice;
    private int looksUnfed;

    /** Begins the drain. */
    public Leaving(NodeContext context, VoiceServer voice) {
        this.context = context;
        this.voice = voice;
        voice.mesh().leave(voice.mesh().clock().nowMs() + Node.LEAVES_WITHIN_MS);
    }

    /** Whether the process can end now at no cost: nobody depends on it, or it has no audio to give. Ask every {@link #LOOK_EVERY_NS}. */
    public boolean isOver() {
        Map<String, Long> counters = context.env().counters().snapshot();
        // Its own report is stale after a stall too, but only until its next turn.
        looksUnfed = voice.peers().isLive(context.self().name()) ? 0 : looksUnfed + 1;
        return looksUnfed * LOOK_EVERY_NS >= Timing.SECOND
                || DEPENDANTS.stream().allMatch(gauge -> counters.getOrDefault(gauge, 0L) == 0);
    }
}
