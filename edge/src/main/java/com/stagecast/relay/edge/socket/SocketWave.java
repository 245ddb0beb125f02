package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.session.Courier;
import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.voice.delivery.MemberWave;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomItem;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A wave of WebSockets that share an HTTP thread. That thread writes their copies, so no socket can hold up the rest of the server. */
final class SocketWave extends MemberWave<SocketPlayback> {
    /** The form of those who have asked for the places of twins' frames. Its low byte is their interests. */
    static final int WITH_PLACES = 1 << 8;

    /** The form of those who get their audio by WebRTC. */
    static final int NO_AUDIO = 1 << 9;

    private static final int INTERESTS = 0xff;

    private static final byte[] BEACON =
            Framing.text(BrowserSocket.message("beacon").toString());

    private final Env env;
    private final Tempo tempo;
    private final Courier courier;
    private final Supplier<MessageBoard> board;
    private final @Nullable ItemCursor cursor;
    private final Counter delivered;
    private final Counter writes;
    private final Counter stalled;
    private final Counter tooOld;

    /** The members, as the other thread may read them. Null after a change. */
    private @Nullable List<SocketOutput> outputs;

    SocketWave(
            Sockets sockets,
            Courier courier,
            Schedule schedule,
            Supplier<MessageBoard> board,
            int form,
            String behind) {
        super(schedule, form, behind);
        this.courier = courier;
        this.board = board;
        cursor = (form & INTERESTS) == 0 ? null : new ItemCursor(form & INTERESTS);
        env = sockets.env;
        tempo = sockets.voice.threadPace();
        delivered = sockets.httpCounters.get("socket_deliveries_total");
        writes = sockets.httpCounters.get("socket_writes_total");
        stalled = sockets.httpCounters.dropped("socket_stalled");
        tooOld = sockets.httpCounters.dropped("socket_too_old");
    }

    @Override
    protected Tempo tempo() {
        return tempo;
    }

    /** A client asks its standby after 300 ms without a word, so a pause in speech must not look like that. */
    @Override
    protected long patienceNs() {
        return Schedule.LULL_BEACON_NS;
    }

    @Override
    protected long send(long from, long to, boolean chained, long promiseNs, long nowNs) {
        List<RoomItem> items = cursor == null ? List.of() : cursor.advanceTo(board.get(), nowNs);
        if (!hasAudio() && items.isEmpty()) {
            return to;
        }
        if (outputs == null) {
            outputs = members.stream().map(member -> member.output).toList();
        }
        setAway();
        courier.carry(
                from < to && hasAudio() ? audio(outputs, from, to, items) : beacon(outputs, items),
                () -> onBack(env.nowNs()));
        return to;
    }

    @Override
    protected void sendTo(SocketPlayback member, long from, long to, long nowNs) {
        if (hasAudio()) {
            courier.tell(audio(List.of(member.output), from, to, List.of()));
        }
    }

    @Override
    protected void add(SocketPlayback member) {
        super.add(member);
        outputs = null;
    }

    @Override
    protected void remove(SocketPlayback member) {
        super.remove(member);
        outputs = null;
    }

    private boolean hasAudio() {
        return (form & NO_AUDIO) == 0;
    }

    /** A server without a feed sends only the statuses, so its listeners leave for a standby that has one. */
    private Runnable beacon(List<SocketOutput> sockets, List<RoomItem> items) {
        byte[] message = hasAudio() && schedule.isFeedAlive() ? BEACON : SocketOutput.NOTHING;
        return () -> {
            byte[] framedItems = ItemTexts.framed(items);
            sockets.forEach(socket -> socket.write(Pen.ofThisThread(), message, framedItems));
        };
    }

    private Runnable audio(List<SocketOutput> sockets, long from, long to, List<RoomItem> items) {
        Bundle bundle = new Bundle(schedule.backlog.frames(from, to), (form & WITH_PLACES) != 0);
        return () -> write(sockets, bundle, ItemTexts.framed(items), to - from);
    }

    /** On the HTTP thread. */
    private void write(List<SocketOutput> sockets, Bundle bundle, byte[] framedItems, long owed) {
        Pen pen = Pen.ofThisThread();
        long written = 0;
        long frames = 0;
        for (SocketOutput socket : sockets) {
            if (socket.write(pen, bundle.bytes(env.nowNs()), framedItems)) {
                written++;
                frames += bundle.size();
            }
        }
        writes.add(written);
        delivered.add(frames);
        tooOld.add(written * owed - frames);
        stalled.add((sockets.size() - written) * owed);
    }
}
