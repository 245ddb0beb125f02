package com.stagecast.relay.drill.bench;

import com.stagecast.relay.server.config.VoiceTuning;

/**
 * How the measured server of a {@link Trial} is set up, and what goes on around it.
 *
 * @param threads how many serve its listeners, or {@link VoiceTuning#AUTO}
 * @param neighbours how many {@link Neighbours} its cell has
 * @param stolenHost the machine whose stolen time it suffers while it is measured, from 1, or 0 for none
 */
public record ServerPlan(int threads, int neighbours, int stolenHost) {
    static final ServerPlan ALONE = new ServerPlan(VoiceTuning.AUTO, 0, 0);
}
