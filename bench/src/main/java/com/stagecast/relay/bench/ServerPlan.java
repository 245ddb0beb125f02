package com.stagecast.relay.bench;

import com.stagecast.relay.server.config.VoiceTuning;

/**
 * How the measured server of a {@link Trial} is set up, and what goes on around it.
 *
 * @param threads how many serve its listeners, or {@link VoiceTuning#AUTO}
 * @param neighbours how many {@link Neighbours} its cell has
 * @param stolenHost the machine whose stolen time it suffers while it is measured, from 1, or 0 for none
 * @param warmsUp whether listeners wait until it has warmed up, as they would before a show
 * @param beside how many apps are seated before a rush
 * @param stalling how many WebSockets stop reading after it
 * @param messages whether it is sent messages and reactions, in turns with audio alone
 */
public record ServerPlan(
        int threads, int neighbours, int stolenHost, boolean warmsUp, int beside, int stalling, boolean messages) {
    static final ServerPlan ALONE = new ServerPlan(VoiceTuning.AUTO, 0, 0, false, 0, 0, false);
}
