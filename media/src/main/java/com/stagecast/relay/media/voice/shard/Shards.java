package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.voice.admission.Vacancy;
import com.stagecast.relay.media.voice.load.Outlook;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The hub's side of its shards: it sends them what concerns all, and reads their last reports. There may be none. */
public final class Shards implements Absences.Watcher {
    /** On a busy machine some thread is often a little late, and that must start no failover. */
    static final long STALLED_AFTER_NS = 80 * Timing.MS;

    private final List<Shard> all = new ArrayList<>();
    private int asked;

    public Shards(List<Env.Branch> threads, Function<Env, Shard> constructor) {
        for (Env.Branch thread : threads) {
            Shard shard = constructor.apply(thread.env());
            all.add(shard);
            thread.start().accept(shard);
        }
    }

    /** The worst strain of any, and the listeners of all. */
    public Shard.Report total() {
        Shard.Report total = Shard.Report.EMPTY;
        for (Shard shard : all) {
            Shard.Report each = shard.answer().report();
            total = new Shard.Report(
                    total.strain().worst(each.strain()),
                    total.seated() + each.seated(),
                    total.joining() + each.joining(),
                    total.unanswered() + each.unanswered(),
                    total.queue().plus(each.queue()),
                    total.links().plus(each.links()));
        }
        return total;
    }

    /** Whether one has stopped taking the audio that it is sent. */
    public boolean isAnyStalled() {
        return longestSilenceNs() > STALLED_AFTER_NS;
    }

    /** For how long the slowest may have sent nothing. It is counted in steps, so a pause of the hub adds nothing. */
    public long longestSilenceNs() {
        int unanswered = 0;
        for (Shard shard : all) {
            unanswered = Math.max(unanswered, asked - shard.answer().number());
        }
        return unanswered * Pace.STEP_NS;
    }

    public void sendOutlook(Outlook outlook, Vacancy vacancy) {
        asked++;
        for (Shard shard : all) {
            shard.sendOutlook(asked, outlook, vacancy);
        }
    }

    public void sendServers(List<String> names) {
        all.forEach(shard -> shard.sendServers(names));
    }

    @Override
    public void onAbsent(String server, long owedSinceNs) {
        all.forEach(shard -> shard.sendAbsence(wards -> wards.onAbsent(server, owedSinceNs)));
    }

    @Override
    public void onPresent(String server, boolean restarted) {
        all.forEach(shard -> shard.sendAbsence(wards -> wards.onPresent(server, restarted)));
    }
}
