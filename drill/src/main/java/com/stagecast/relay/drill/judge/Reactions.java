package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.ReactionCheck;
import com.stagecast.relay.drill.record.ReactionTally;
import com.stagecast.relay.drill.scenario.Key;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Holds the totals that listeners saw against the reactions that all of them sent. */
final class Reactions {
    private final Evidence evidence;
    private long sent;
    /** The sum of each room's and name's highest total. */
    private double counted;

    Reactions(Evidence evidence) {
        this.evidence = evidence;
        evidence.tally.reactionsByRoom.values().forEach(byName -> {
            for (int name = 0; name < byName.size(); name++) {
                judge(ReactionCheck.NAMES.get(name), byName.get(name));
            }
        });
    }

    /** For the report's details. */
    Map<String, Double> figures() {
        return sent == 0
                ? Map.of()
                : new TreeMap<>(Map.of("reactions_sent", (double) sent, "reactions_counted", counted));
    }

    private void judge(String name, ReactionTally reactions) {
        sent += sumUpTo(reactions.sent, Long.MAX_VALUE);
        counted += reactions.highest.values().stream()
                .mapToDouble(Finding::value)
                .max()
                .orElse(0);
        for (Finding seen : reactions.highest.values()) {
            long most = sumUpTo(reactions.sent, seen.atNs() + evidence.clockErrorNs);
            if (seen.value() > most) {
                evidence.tally.count(Key.WRONG_TOTALS, seen.atNs(), describe(seen, name, most));
            }
        }
        for (Finding seen : reactions.lowestAtEnd.values()) {
            long byNs = seen.atNs() - ReactionCheck.COUNTED_WITHIN_NS - ReactionTally.TICK_NS;
            long least = sumUpTo(reactions.sent, byNs) - sumUpTo(reactions.unsure, byNs);
            if (least > 0 && evidence.programme.faultyNs(byNs, seen.atNs()) == 0) {
                String what = describe(seen, name, least);
                evidence.tally.measure(Key.DELIVERED_REACTIONS, Math.min(1, seen.value() / least), seen.atNs(), what);
                if (seen.value() < least && reactions.firstMoveNs > seen.atNs() && !lostVoiceServer(seen.atNs())) {
                    evidence.tally.count(Key.WRONG_TOTALS, seen.atNs(), what + ", though no voice server had failed");
                }
            }
        }
    }

    /** A voice server takes its last counts with it. */
    private boolean lostVoiceServer(long byNs) {
        return evidence.incidents.stream()
                .filter(incident -> incident.startNs() <= byNs)
                .anyMatch(incident -> !incident.failedCells().isEmpty()
                        || incident.victims().stream().anyMatch(node -> node.contains("-voice-")));
    }

    private static String describe(Finding seen, String name, long sent) {
        return "%s had a total of %.0f for %s, of %d sent".formatted(seen.what(), seen.value(), name, sent);
    }

    private static long sumUpTo(NavigableMap<Long, Long> byTick, long timeNs) {
        return byTick.headMap(ReactionTally.tickAt(timeNs), true).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
