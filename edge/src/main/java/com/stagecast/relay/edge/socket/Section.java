package com.stagecast.relay.edge.socket;

import com.stagecast.relay.host.http.Shortcut;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one room on one HTTP thread. The voice server's thread calls it, and all the work is done on the other.
 *
 * <p>Time runs in slots of 20 ms, which speech advances, or a timer in its absence. Each socket is written to once in a
 * cycle of slots, with all that it is owed in one TLS record and one system call. Sockets take turns, so the load is even.
 */
@SuppressWarnings("FutureReturnValueIgnored") // the timer ends by itself
final class Section {
    private static final long SLOT_NS = 20 * Timing.MS;

    /** How late a frame may be before its slot passes without it. */
    private static final long GRACE_NS = 15 * Timing.MS;

    /** A client asks its standby after 300 ms without a word, so a pause in speech must not look like that. */
    private static final long BEACON_AFTER_NS = 160 * Timing.MS;

    private static final byte[] BEACON =
            Framing.text(BrowserSocket.message("beacon").toString());
    private static final byte[] NOTHING = {};

    /** By then a client has heard from its own server again, or has taken the seat. */
    static final long COVER_NS = 2 * Timing.SECOND;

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
    private final Set<Member> members = new HashSet<>();

    /** Those of them who play, or did at the last pass. */
    private final List<Member> playing = new ArrayList<>();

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
        private static final AtomicReferenceFieldUpdater<Member, byte[]> STATUS =
                AtomicReferenceFieldUpdater.newUpdater(Member.class, byte[].class, "status");

        private final Shortcut line;
        private final String behind;
        private final boolean withPlaces;
        private volatile byte @Nullable [] status;
        private int turn;
        private boolean listed;
        private boolean seated;
        private boolean serverIsAbsent;
        private long coverEndNs = Long.MIN_VALUE;
        private long next;
        private long wroteNs;

        private Member(Channel channel, String behind, boolean withPlaces) {
            this.withPlaces = withPlaces;
            line = new Shortcut(channel);
            this.behind = behind;
        }

        /** Has a status leave with the next audio or beacon, in place of any that waits. Any thread may call it. */
        void enclose(byte @Nullable [] framed) {
            status = framed;
        }

        private boolean write(byte[] framed) {
            return Pen.ofThisThread().write(line, status == null ? null : STATUS.getAndSet(this, null), framed);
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
    Member add(Channel channel, String behind, boolean withPlaces) {
        Member member = new Member(channel, behind, withPlaces);
        thread.execute(() -> members.add(member));
        return member;
    }

    void remove(Member member) {
        thread.execute(() -> {
            members.remove(member);
            member.seated = false;
            member.serverIsAbsent = false;
            member.coverEndNs = Long.MIN_VALUE;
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
            if (restarted) {
                start(member, Long.MIN_VALUE);
                member.coverEndNs = env.nowNs() + COVER_NS;
            }
            member.serverIsAbsent = false;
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
        if (!member.listed) {
            member.listed = true;
            member.turn = turns++ & Integer.MAX_VALUE;
            playing.add(member);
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
        int stay = 0;
        for (int i = 0; i < playing.size(); i++) {
            Member member = playing.get(i);
            if (!member.plays(begunNs)) {
                member.listed = false;
                continue;
            }
            if (stay++ < i) {
                playing.set(stay - 1, member);
            }
            if ((slot + member.turn) % cycle + slots >= cycle) {
                serve(member, env.nowNs());
            }
        }
        playing.subList(stay, playing.size()).clear();
        effort.onPass(dueNs, begunNs);
        return stay > 0;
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
            member.write(fed ? BEACON : NOTHING);
        }
    }

    private void send(Member member, long nowNs) {
        long owed = reel.end() - member.next;
        Reel.Bundle bundle = reel.from(member.next, member.withPlaces, nowNs);
        if (!member.write(bundle.bytes())) {
            stalled.add(owed);
        } else {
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
