package com.stagecast.relay.control.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.control.registry.SeatSweep.Held;
import com.stagecast.relay.control.registry.SeatSweep.Pair;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Ends the older seat of a participant who listens in two cells. The leader finds such seats by sweeping the cells' lists
 * at its own pace, so no join waits for it, and nothing goes into its log.
 *
 * <p>No cell is believed about another's listeners. The one with the newer seat must show the participant's token, with which it
 * could as well have joined the other cell. The token goes no further, or a cell would get anybody's by listing their name.
 */
final class SecondDevices {
    /** Longer than any lease, so both devices were there: neither seat is of one that has moved, or given its join up. */
    private static final long PATIENCE_NS = 10 * Timing.SECOND;

    private static final long PAGE_EVERY_NS = 50 * Timing.MS;
    private static final long REST_NS = 2 * Timing.SECOND;

    /** The rest are found once these have ended. */
    private static final int MAX_PAIRS = 8192;

    private static final int MAX_PROVING = 16;
    private static final int MAX_TOKEN_BYTES = 4096;

    private final Env env;
    private final Tokens tokens;
    private final Catalog catalog;
    private final Cells cells;
    private final SequencedSet<Pair> overdue = new LinkedHashSet<>();

    private SeatSweep sweep = new SeatSweep(List.of());
    private Map<Pair, Long> sinceNs = new HashMap<>();
    private Map<Pair, Long> inLastSweepSinceNs = Map.of();
    private boolean awaitsPages;
    private int proving;
    private long pageAtNs;
    private long proveAtNs;

    SecondDevices(Env env, Tokens tokens, Catalog catalog, Cells cells) {
        this.env = env;
        this.tokens = tokens;
        this.catalog = catalog;
        this.cells = cells;
    }

    /** For the leader. Returns when to call again. */
    long onTick(long nowNs) {
        if (!awaitsPages && nowNs >= pageAtNs) {
            askForPages(nowNs);
        }
        if (!overdue.isEmpty() && nowNs >= proveAtNs) {
            proveAtNs = nowNs + PAGE_EVERY_NS;
            for (int left = MAX_PROVING - proving; left > 0 && !overdue.isEmpty(); left--) {
                prove(overdue.removeFirst());
            }
        }
        return Math.min(awaitsPages ? Long.MAX_VALUE : pageAtNs, overdue.isEmpty() ? Long.MAX_VALUE : proveAtNs);
    }

    /** What it saw when it last led says nothing of the time between. */
    void reset() {
        sinceNs.clear();
        inLastSweepSinceNs = Map.of();
        overdue.clear();
    }

    private void askForPages(long nowNs) {
        if (sweep.isOver()) {
            sweep = new SeatSweep(catalog.cells().stream().map(Cell::name).toList());
            inLastSweepSinceNs = sinceNs;
            sinceNs = new HashMap<>();
        }
        if (sweep.isOver()) {
            pageAtNs = nowNs + REST_NS;
            return;
        }
        awaitsPages = true;
        cells.askFurther(sweep.questions(), replies -> {
            awaitsPages = false;
            sweep.onPages(replies.byCell(), this::onFound);
            pageAtNs = sweep.isOver() ? env.nowNs() + REST_NS : nowNs + PAGE_EVERY_NS;
        });
    }

    private void onFound(Pair pair) {
        long firstSeenNs = inLastSweepSinceNs.getOrDefault(pair, env.nowNs());
        if (sinceNs.size() < MAX_PAIRS) {
            sinceNs.put(pair, firstSeenNs);
        }
        if (env.nowNs() - firstSeenNs >= PATIENCE_NS && overdue.size() < MAX_PAIRS) {
            overdue.add(pair);
        }
    }

    private void prove(Pair pair) {
        proving++;
        fetchToken(pair.newer(), new Writer(), token -> {
            long wallMs = env.wallMs();
            env.offload(() -> Bearer.signedByBackend(tokens, token, wallMs), Bearer.NOBODY, bearer -> {
                proving--;
                if (admits(bearer, pair.older().seat().seat())) {
                    env.counters().get("second_devices_total:replaced").increment();
                    cells.askFurther(
                            Map.of(
                                    pair.older().cell(),
                                    new Question.Replace(pair.older().seat())),
                            _ -> {});
                } else {
                    env.counters().get("second_devices_total:unproved").increment();
                }
            });
        });
    }

    private void fetchToken(Held held, Writer soFar, Consumer<String> done) {
        cells.askFurther(Map.of(held.cell(), new Question.Token(held.seat(), soFar.length())), replies -> {
            byte[] piece = replies.byCell().getOrDefault(held.cell(), new byte[0]);
            soFar.raw(piece);
            if (piece.length == DirectoryMessage.TOKEN_PIECE_BYTES && soFar.length() < MAX_TOKEN_BYTES) {
                fetchToken(held, soFar, done);
            } else {
                done.accept(new String(soFar.toBytes(), UTF_8));
            }
        });
    }

    private boolean admits(Bearer bearer, Seat seat) {
        return bearer.judge(catalog, Claims.Access.LISTENER) instanceof Bearer.Admitted(long room, Claims claims)
                && seat.equals(new Seat(room, claims.participant()));
    }
}
