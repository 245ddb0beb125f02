package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.QualityReport.Platform;
import com.stagecast.relay.protocol.listen.QualityReport.Transport;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Knows what a listener has got in the present period and the one before it, in case its server asks. It needs no timer. */
final class QualityMeter {
    private static final long PERIOD_NS = 5 * Timing.SECOND;
    private static final Totals NOTHING = new Totals(0, 0, 0, 0);

    private final Gate gate;
    private final ListenerEvents events;
    private final Consumer<Runnable> aside;
    private @Nullable SoundFigures answer;
    private Platform platform = Platform.JVM;
    private Predicate<Address> isTunnelled = server -> false;
    private Totals periodBefore = NOTHING;
    private Totals period = NOTHING;
    private long periodEndNs = Long.MIN_VALUE;
    private long gapBeforeNs;

    /** As they stood when a period began. */
    private record Totals(long played, long lost, long playedNs, long concealedNs) {}

    QualityMeter(Gate gate, ListenerEvents events, Consumer<Runnable> aside) {
        this.aside = aside;
        this.gate = gate;
        this.events = events;
    }

    void setHost(Platform itsPlatform, Predicate<Address> tunnels) {
        platform = itsPlatform;
        isTunnelled = tunnels;
    }

    void onTick(long nowNs) {
        if (nowNs >= periodEndNs) {
            Totals now = totals(gate.stats(0, 0), askForSound());
            periodBefore = periodEndNs == Long.MIN_VALUE ? now : period; // a player's totals go on from room to room
            period = now;
            periodEndNs = nowNs + PERIOD_NS;
            gapBeforeNs = gate.gaps.endPeriod();
        }
    }

    QualityReport report(Line server, long nowNs) {
        ListenerStats frames = gate.stats(0, 0);
        SoundFigures sound = askForSound();
        Totals now = totals(frames, sound);
        long played = now.played - periodBefore.played;
        long playedNs = now.playedNs - periodBefore.playedNs;
        int lost = permille(now.lost - periodBefore.lost, played);
        boolean hasPlayed = (sound == null ? played : playedNs) > 0;
        return new QualityReport(
                platform,
                isTunnelled.test(server.address) ? Transport.TUNNEL : Transport.UDP,
                ms(Math.max(gapBeforeNs, gate.gaps.longestOfPeriodNs(nowNs))),
                lost,
                sound == null ? lost : permille(now.concealedNs - periodBefore.concealedNs, playedNs),
                hasPlayed ? Math.max(1, ms(sound == null ? frames.ageNs() : sound.delayNs())) : 0,
                ms(gate.gaps.firstAudioNs(nowNs)),
                ms(server.rttNs()));
    }

    private @Nullable SoundFigures askForSound() {
        aside.accept(() -> answer = events.sound());
        return answer;
    }

    private static Totals totals(ListenerStats frames, @Nullable SoundFigures sound) {
        return sound == null
                ? new Totals(frames.played(), frames.lost(), 0, 0)
                : new Totals(frames.played(), frames.lost(), sound.playedNs(), sound.concealedNs());
    }

    private static int permille(long bad, long good) {
        return bad <= 0 ? 0 : (int) Math.ceil(1000.0 * bad / (bad + Math.max(0, good)));
    }

    private static int ms(long ns) {
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, ns + Timing.MS - 1) / Timing.MS);
    }
}
