package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.message.SenderLog;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One room's messages and values on a voice server's hub. Both lanes fill one log, from which each new {@link MessageBoard} is made. */
public final class AudienceMessages {
    private static final long TEND_EVERY_NS = Timing.SECOND;

    /** A lane's count is passed over after it has missed two renewals. */
    private static final long COUNT_LASTS_NS = 2500 * Timing.MS;

    /** Each lane repeats its totals every second. This is a little less, so that the same lane is not passed over for being early. */
    private static final long REACTIONS_EVERY_NS = 900 * Timing.MS;

    final RoomLog log = new RoomLog();

    private final Consumer<MessageBoard> onBoard;
    private final Runnable onStale;
    private final List<Consumer<RoomItem>> watchers = new ArrayList<>(0);
    private final List<MessageBoard.Arrival> recent = new ArrayList<>(0);
    private final Map<Integer, RoomValue> values = new TreeMap<>();
    private final int[] counts = new int[Lane.values().length];
    private final long[] countsLastUntilNs = new long[Lane.values().length];
    private MessageBoard board = MessageBoard.EMPTY;
    private ReactionTotals reactions = ReactionTotals.NONE;
    private long reactionsAtNs;
    private long end;
    private long edition;
    private long tendAtNs;
    private int wantCount;
    private boolean isStale;

    /** @param onStale has {@link #publish} called before the thread sends anything */
    AudienceMessages(Consumer<MessageBoard> onBoard, Runnable onStale) {
        this.onBoard = onBoard;
        this.onStale = onStale;
    }

    public MessageBoard board() {
        return board;
    }

    /** Calls back with each new message, in the order of arrival, each renewed manifest and each changed value. */
    public void watch(Consumer<RoomItem> watcher) {
        watchers.add(watcher);
    }

    public void unwatch(Consumer<RoomItem> watcher) {
        watchers.remove(watcher);
    }

    /** Counts one more listener with these {@link Interests}, until {@link #unask}. */
    public void ask(int interests) {
        wantCount += (interests & Interests.LISTENER_COUNT) != 0 ? 1 : 0;
    }

    public void unask(int interests) {
        wantCount -= (interests & Interests.LISTENER_COUNT) != 0 ? 1 : 0;
    }

    /** Replaces one of the relay's own values. Each change is sent to every listener who asks, so set it about once a second. */
    public void set(RoomValue value) {
        RoomValue before = values.put(value.interest(), value);
        if (before == null || !Arrays.equals(before.data(), value.data())) {
            edition++;
            tell(value);
        }
    }

    boolean wantsCount() {
        return wantCount > 0;
    }

    void onItem(Lane lane, RoomItem item, long nowNs) {
        switch (item) {
            case RoomMessage message -> {
                recent.add(new MessageBoard.Arrival(message, nowNs));
                end++;
                tell(message);
            }
            case Manifest manifest ->
                tell(Objects.requireNonNull(log.find(manifest.sender())).manifest(nowNs));
            case RoomValue value -> {
                counts[lane.ordinal()] = value.listeners();
                countsLastUntilNs[lane.ordinal()] = nowNs + COUNT_LASTS_NS;
                if (!values.containsKey(Interests.LISTENER_COUNT)) {
                    takeCount(nowNs);
                }
            }
        }
    }

    void onReactions(ReactionTotals ofLane, long nowNs) {
        reactions = reactions.max(ofLane);
        if (nowNs >= reactionsAtNs) {
            reactionsAtNs = nowNs + REACTIONS_EVERY_NS;
            set(new RoomValue(Interests.REACTIONS, reactions.write(new Writer()).toBytes()));
        }
    }

    void tend(long nowNs) {
        if (nowNs >= tendAtNs) {
            tendAtNs = nowNs + TEND_EVERY_NS;
            takeCount(nowNs);
            if (!log.isEmpty()) {
                log.expire(nowNs);
                markStale();
            }
        }
    }

    void publish(long nowNs) {
        isStale = false;
        recent.subList(0, (int) recent.stream()
                        .takeWhile(each -> nowNs - each.atNs() >= RoomMessage.LIFE_NS)
                        .count())
                .clear();
        List<RoomMessage> retained = new ArrayList<>();
        List<Manifest> manifests = new ArrayList<>();
        for (SenderLog each : log.senders()) {
            if (each.hasManifest()) {
                manifests.add(each.manifest(nowNs));
                each.messages().stream().filter(each::retains).forEach(retained::add);
            }
        }
        edition += sendersOf(manifests).equals(sendersOf(board.manifests())) ? 0 : 1;
        board = new MessageBoard(List.copyOf(recent), end, retained, manifests, List.copyOf(values.values()), edition);
        onBoard.accept(board);
    }

    private static List<MessageSender> sendersOf(List<Manifest> manifests) {
        return manifests.stream().map(Manifest::sender).toList();
    }

    /** A lane that has lost a bridge or a broker counts too few, so the higher wins. Whoever is told listens too. */
    private void takeCount(long nowNs) {
        int most = 0;
        for (int lane = 0; lane < counts.length; lane++) {
            most = nowNs < countsLastUntilNs[lane] ? Math.max(most, Math.max(1, counts[lane])) : most;
        }
        if (most > 0) {
            set(RoomValue.ofListeners(most));
        } else if (!values.isEmpty() && values.remove(Interests.LISTENER_COUNT) != null) {
            markStale();
        }
    }

    private void tell(RoomItem item) {
        markStale();
        // Backwards, since a watcher may remove itself.
        for (int i = watchers.size() - 1; i >= 0; i = Math.min(i, watchers.size()) - 1) {
            watchers.get(i).accept(item);
        }
    }

    private void markStale() {
        if (!isStale) {
            isStale = true;
            onStale.run();
        }
    }
}
