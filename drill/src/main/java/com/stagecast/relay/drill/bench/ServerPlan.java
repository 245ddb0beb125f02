package com.stagecast.relay.drill.bench;

import com.stagecast.relay.server.config.VoiceTuning;

/**
 * How the measured server of a {@link Trial} is set up, and what goes on around it.
 *
 * @param threads how many serve its listeners, or {@link VoiceTuning#AUTO}
 * @param neighbours how many {@link Neighbours} its cell has
 */
public record ServerPlan(int threads, int neighbours) {
    static final ServerPlan ALONE = new ServerPlan(VoiceTuning.AUTO, 0);
}
