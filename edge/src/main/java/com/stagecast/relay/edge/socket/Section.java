package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one room on one HTTP thread. The voice server's thread calls it, and all the work is done on the other.
 *
 * <p>Time runs in slots of 20 ms, which speech advances, or a timer in its absence. Each socket is written to once in a
 * cycle of slots, with all that it is owed in one TLS record and one system call. Sockets take turns, so the load is even.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write reaches the pipeline, which closes the channel
final class Section {
    private static final long SLOT_NS = 20 * Timing.MS;

    /** How late a frame may be before its slot passes without it. */
    private static final long GRACE_NS = 15 * Timing.MS;

    /** A client asks its standby after 300 ms without a word, so a pause in speech must not look like that. */
    private static final long BEACON_AFTER_NS = 160 * Timing.MS;

    private static final String BEACON = BrowserSocket.message("beacon").toString();

    /** By then a client has heard from its own server again, or has taken the seat. */
    private static final long COVER_NS = 2 * Timing.SECOND;

    /** All that can be in time at once, if they are of the shortest kind, 2.5 ms. */
    private static final int MAX_WAITING_FRAMES = 160;

    private final Env env;
    private final EventLoop thread;
    private final Effort effort;
    private final Counter delivered;
    private final Counter writes;
    private final Counter stalled;
    private final Counter tooOld;
    private final Counter shed;
    private final BlockingQueue<Arrival> waiting = new ArrayBlockingQueue<>(MAX_WAITING_FRAMES);
    private final Reel reel = new Reel();
    private final List<Member> members = new ArrayList<>();
    private int cycle = 1;
    private int kept = 1;
    private int turns;
    private long mediaNs;
    private long quietAtNs;
    private boolean ticks;
    private volatile boolean fed = true;

    private record Arrival(Frame frame, long atNs, int cycle, int kept) {}

    /** One socket. */
    static final class Member {
        private final Channel channel;
        private final String behind;
        private @Nullable ChannelHandlerContext encoder;
        private int position;
        private int turn;
        private boolean seated;
        private boolean serverIsAbsent;
        private long coverEndNs = Long.MIN_VALUE;
        private long next;
        private long wroteNs;

        private Member(Channel channel, String behind) {
            this.channel = channel;
            this.behind = behind;
        }

        private boolean plays(long nowNs) {
            return seated || serverIsAbsent || nowNs < coverEndNs;
        }
    }

    Section(Sockets sockets, EventLoop thread, Effort effort, List<Frame> recent) {
        this.thread = thread;
        this.effort = effort;
        env = sockets.env;
        delivered = sockets.httpCounters.get("socket_deliveries_total");
        writes = sockets.httpCounters.get("socket_writes_total");
        stalled = sockets.httpCounters.dropped("socket_stalled");
        tooOld = sockets.httpCounters.dropped("socket_too_old");
        shed = sockets.httpCounters.dropped("socket_no_time");
        recent.forEach(frame -> reel.add(frame, env.nowNs()));
    }

    /** It gets nothing until it is seated or covered, or the server that it is behind is absent. */
    Member add(Channel channel, String behind) {
        Member member = new Member(channel, behind);
        thread.execute(() -> {
            member.encoder = channel.pipeline().context(WebSocketFrameEncoder.class);
            member.position = members.size();
            member.turn = turns++ & Integer.MAX_VALUE;
            members.add(member);
        });
        return member;
    }

    void remove(Member member) {
        thread.execute(() -> {
            Member last = members.removeLast();
            if (last != member) {
                last.position = member.position;
                members.set(last.position, last);
            }
        });
    }

    /** One that comes from another server is first sent all that is still in time. */
    void seat(Member member, boolean catchesUp) {
        thread.execute(() -> {
            start(member, catchesUp ? Long.MIN_VALUE : Long.MAX_VALUE);
            member.seated = true;
        });
    }

    void cover(Member member) {
        thread.execute(() -> {
            start(member, Long.MIN_VALUE);
            member.coverEndNs = env.nowNs() + COVER_NS;
        });
    }

    void onAbsent(String server, long owedSinceNs) {
        thread.execute(() -> behind(server).forEach(member -> {
            start(member, owedSinceNs);
            member.serverIsAbsent = true;
        }));
    }

    /** Those whom a restart has made it forget are covered until they have noticed. */
    void onPresent(String server, boolean restarted) {
        thread.execute(() -> behind(server).forEach(member -> {
            member.serverIsAbsent = false;
            member.coverEndNs = restarted ? env.nowNs() + COVER_NS : member.coverEndNs;
        }));
    }

    /** Of each {@code cycle} frames in a row, the last {@code kept} are to be sent. */
    void onFrame(Frame frame, int cycle, int kept) {
        if (waiting.offer(new Arrival(frame, env.nowNs(), cycle, kept))) {
            thread.execute(this::takeFrames);
        } else {
            shed.increment();
        }
    }

    /** A server without a feed sends no beacons, so its listeners leave for a standby that has one. */
    void setFed(boolean isFed) {
        fed = isFed;
    }

    void close() {
        thread.execute(reel::release);
    }

    private List<Member> behind(String server) {
        return members.stream().filter(member -> member.behind.equals(server)).toList();
    }

    private void start(Member member, long owedSinceNs) {
        long nowNs = env.nowNs();
        if (!member.plays(nowNs)) {
            member.next = Math.max(member.next, reel.firstSince(owedSinceNs));
            member.wroteNs = nowNs;
            if (member.next < reel.end()) {
                send(member, nowNs);
            }
        }
        if (!ticks) {
            ticks = true;
            quietAtNs = nowNs + SLOT_NS + GRACE_NS;
            awaitQuiet();
        }
    }

    /** Frames that have had to wait share one pass, so a thread that is behind catches up. */
    private void takeFrames() {
        Arrival first = waiting.peek();
        long spokenNs = 0;
        for (Arrival arrival = waiting.poll(); arrival != null; arrival = waiting.poll()) {
            reel.add(arrival.frame(), arrival.atNs());
            spokenNs += arrival.frame().durationUs() * 1000L;
            cycle = arrival.cycle();
            kept = arrival.kept();
            quietAtNs = arrival.atNs() + SLOT_NS + GRACE_NS;
        }
        if (first != null && ticks) {
            advance(spokenNs, first.atNs());
        }
    }

    private void awaitQuiet() {
        thread.schedule(this::onTimer, quietAtNs - env.nowNs(), TimeUnit.NANOSECONDS);
    }

    private void onTimer() {
        long nowNs = env.nowNs();
        if (nowNs >= quietAtNs && waiting.isEmpty()) {
            quietAtNs = nowNs + SLOT_NS;
            ticks = advance(SLOT_NS, nowNs);
        } else if (nowNs >= quietAtNs) {
            takeFrames();
        }
        if (ticks) {
            awaitQuiet();
        }
    }

    /** Serves those whose turn comes in this stretch, and says whether anybody is being played to. */
    private boolean advance(long byNs, long dueNs) {
        long begunNs = env.nowNs();
        long slot = mediaNs / SLOT_NS;
        mediaNs += byNs;
        long slots = mediaNs / SLOT_NS - slot;
        boolean anyPlays = false;
        for (Member member : members) {
            if (member.plays(begunNs)) {
                anyPlays = true;
                if (cycle == 1 || (slot + member.turn) % cycle + slots >= cycle) {
                    serve(member, env.nowNs());
                }
            }
        }
        effort.onPass(dueNs, begunNs);
        return anyPlays;
    }

    private void serve(Member member, long nowNs) {
        if (member.next < reel.end()) {
            long skipped = Math.min(cycle - kept, Math.max(0, reel.end() - member.next - kept));
            if (skipped > 0) {
                member.next += skipped;
                shed.add(skipped);
            }
            send(member, nowNs);
        } else if (nowNs - member.wroteNs + (cycle - 1) * SLOT_NS >= BEACON_AFTER_NS) {
            member.wroteNs = nowNs;
            if (fed) {
                Backlog.offerWithNext(member.channel, new TextWebSocketFrame(BEACON));
            }
            member.channel.flush(); // a status may be waiting too
        }
    }

    private void send(Member member, long nowNs) {
        long owed = reel.end() - member.next;
        if (member.encoder == null || !member.channel.isWritable()) {
            stalled.add(owed);
            member.channel.flush();
        } else {
            Reel.Bundle bundle = reel.from(member.next, nowNs);
            // From the encoder's place on, since the bytes are framed already.
            member.encoder.writeAndFlush(bundle.bytes().retainedDuplicate(), member.channel.voidPromise());
            delivered.add(bundle.frames());
            writes.increment();
            if (bundle.frames() < owed && member.seated) {
                tooOld.add(owed - bundle.frames());
            }
        }
        member.next = reel.end();
        member.wroteNs = nowNs;
    }
}
