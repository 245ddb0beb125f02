package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.voice.admission.Vacancy;
import com.stagecast.relay.media.voice.load.Outlook;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The hub's side of its shards: it sends them what concerns all, and keeps their last reports. There may be none. */
public final class Shards implements Absences.Watcher {
    private final List<Shard> all = new ArrayList<>();
    private final List<Shard.Report> reports = new ArrayList<>();

    public Shards(List<Env.Branch> threads, Function<Env, Shard> constructor) {
        for (Env.Branch thread : threads) {
            Shard shard = constructor.apply(thread.env());
            all.add(shard);
            reports.add(Shard.Report.EMPTY);
            thread.start().accept(shard);
        }
    }

    /** The worst strain of any, and the listeners of all. */
    public Shard.Report total() {
        Shard.Report total = Shard.Report.EMPTY;
        for (Shard.Report each : reports) {
            total = new Shard.Report(
                    total.strain().worst(each.strain()),
                    total.seated() + each.seated(),
                    total.joining() + each.joining(),
                    total.queue().plus(each.queue()));
        }
        return total;
    }

    /** Runs a task once every shard has shown that it is at work. One that stands still holds it up. */
    public void afterAll(Runnable task) {
        if (all.isEmpty()) {
            task.run();
            return;
        }
        int[] left = {all.size()};
        all.forEach(shard -> shard.sendEcho(() -> {
            if (--left[0] == 0) {
                task.run();
            }
        }));
    }

    public void sendOutlook(Outlook outlook, Vacancy vacancy) {
        for (int i = 0; i < all.size(); i++) {
            int index = i;
            all.get(i).sendOutlook(outlook, vacancy, report -> reports.set(index, report));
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
