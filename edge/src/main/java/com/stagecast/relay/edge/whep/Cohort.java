package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.delivery.Wave;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The players of one room that have the same owner and the same standby, as one of those two servers sees them. They
 * share a timeline and a numbering, so what the servers tell each other does not grow with the audience.
 */
final class Cohort extends Wave implements Tempo {

    final long id;
    final long room;
    final Terms terms;
    final Numbering numbering;
    final Transmitter transmitter;

    private final Env env;
    private final VoiceServer voice;
    private final Schedule schedule;
    private final Packer packer;
    private final int clockName;
    private final StuckMark stuck = new StuckMark();
    private final Starts starts = new Starts();
    private final Set<Sealer> players = new LinkedHashSet<>();

    /** For the transmitter's thread. */
    private final Writer scratch = new Writer();

    /** The players, as that thread may read them. Null after a change. */
    private @Nullable List<Sealer> sealers;

    private Runnable beforeSend = () -> {};
    private Runnable onSent = () -> {};
    private Consumer<Writer> toOtherServer = _ -> {};
    private boolean hasJustTold;
    private int heldBack;
    private Timeline timeline;

    /** One packet behind the timeline while the transmitter has packets, since a stalled one may never send them. */
    private Timeline marked;

    private Sent sent = Sent.NOTHING;
    private int leastPacking = 1;
    private long sentAtLastLook;
    private boolean hasLeapt;

    private Predicate<Frame> skipped = _ -> false;
    private @Nullable Doubtful doubtful;
    private boolean awaitsTransmitter;

    /** How far a server has got, and how it packs. */
    record Mark(long index, int framesPerPacket, Timeline timeline) {
        static Mark read(Reader in, long nowNs) {
            return new Mark(in.varint(), Math.max(1, in.u8()), Timeline.read(in, nowNs));
        }
    }

    /**
     * What both servers know of a cohort from its start.
     *
     * @param id also gives the phase of its packets
     */
    record Terms(long id, long room, Wishes wishes) {
        static Terms read(Reader in) {
            return new Terms(in.u64(), in.varint(), Wishes.read(in));
        }

        Writer write(Writer out) {
            return wishes.write(out.u64(id).varint(room));
        }
    }

    Cohort(Env env, VoiceServer voice, Schedule schedule, Transmitter transmitter, Terms terms, Numbering numbering) {
        super(schedule, "");
        this.schedule = schedule;
        this.env = env;
        this.voice = voice;
        this.transmitter = transmitter;
        this.terms = terms;
        this.numbering = numbering;
        timeline = Timeline.startingAt(env.nowNs());
        marked = timeline;
        clockName =
                terms.wishes().takes() == Takes.ONE_STREAM ? 0 : env.random().nextInt();
        id = terms.id();
        room = terms.room();
        packer = new Packer(Math.floorMod(id, Packer.PHASES), terms.wishes().longestUs());
    }

    void aroundEachSend(Runnable before, Runnable after) {
        beforeSend = before;
        onSent = after;
    }

    void reachOtherServerBy(Consumer<Writer> sender) {
        toOtherServer = sender;
    }

    void add(Track track) {
        players.add(track.sealer);
        sealers = null;
    }

    /**
     * The owner calls it before it adds a player. If nobody is being sent to, the stream goes on from the newest frame. The
     * mark that leaves with the keys then names a frame, by which the standby stamps the rest of that take exactly alike.
     */
    void skipToNewestIfIdle() {
        if (players.isEmpty()) {
            List<Frame> frames = streamInTime(env.nowNs());
            if (!frames.isEmpty() && timeline.isBefore(frames.getLast())) {
                follow(timeline.then(frames.getLast()));
            }
            if (terms.wishes().beacons()) { // A wave that has been found empty waits for a frame.
                stop();
                start(Long.MAX_VALUE);
            }
        }
    }

    void remove(Track track) {
        players.remove(track.sealer);
        track.sealer.close();
        sealers = null;
    }

    /** It begins with the frames that came at the given time, except those that the other server's mark covers. */
    void start(long sinceNs) {
        schedule.start(this, sinceNs, env.nowNs());
        transmitter.courier().wakeServer();
    }

    void stop() {
        doubtful = null;
        schedule.stop(this);
    }

    /** Sends what it has and stops. Its mark then covers all that it may have sent. */
    void finish() {
        if (!awaitsTransmitter) {
            schedule.send(this, env.nowNs());
        }
        stop();
        marked = timeline;
    }

    /** The frames that either server can have by now, if the present speaker's reach the other at this age. */
    Predicate<Frame> framesSoFar(long othersAgeNs) {
        long nowNs = env.nowNs();
        List<Frame> frames = streamInTime(nowNs);
        long grant = frames.stream().mapToLong(Frame::grant).reduce(timeline.grant(), Math::max);
        long captureNs = frames.stream().mapToLong(Frame::captureNs).reduce(nowNs - othersAgeNs, Math::max);
        return frame -> frame.grant() <= grant && frame.captureNs() <= captureNs;
    }

    /** The players may lack whatever the other server sends from here on. */
    void doubtWhatFollows() {
        doubtful = new Doubtful(timeline);
    }

    void skip(Predicate<Frame> frames) {
        skipped = frames;
    }

    void packAtLeast(int frames) {
        leastPacking = frames;
    }

    Sent sent() {
        return sent;
    }

    /** See {@link Timeline#offset}. Empty before the first frame. */
    OptionalInt offset() {
        return timeline.grant() == 0 ? OptionalInt.empty() : OptionalInt.of(timeline.offset());
    }

    Session.Rtp rtp(String owner) {
        return new Session.Rtp(terms.wishes().takes(), captureNs -> timeline.timestampAt(captureNs), owner);
    }

    long ageNs() {
        return schedule.ageNs();
    }

    @Override
    protected int size() {
        return players.size();
    }

    @Override
    protected Tempo tempo() {
        return this;
    }

    @Override
    public int cycle() {
        return Math.max(leastPacking, voice.threadPace().cycle());
    }

    /** An Opus packet lasts 120 ms at most. */
    @Override
    public int kept() {
        return sheds() ? Math.min(Pace.MOST_FRAMES, voice.threadPace().kept()) : cycle();
    }

    @Override
    public long mostFrames(long frameNs, int frameBytes) {
        return terms.wishes().longestUs() * 1000 / frameNs;
    }

    @Override
    protected long patienceNs() {
        return terms.wishes().beacons() ? Schedule.LULL_BEACON_NS : Long.MAX_VALUE / 2;
    }

    @Override
    protected boolean hasFixedCuts() {
        return true;
    }

    @Override
    protected boolean endsBundle(FrameHead frame, int bundle, long nowNs) {
        return packer.endsBundle(frame, bundle, nowNs);
    }

    @Override
    protected long send(long from, long to, boolean chained, long promiseNs, long nowNs) {
        beforeSend.run();
        List<Frame> frames = schedule.backlog.frames(from, to);
        List<Packet> packets = new ArrayList<>();
        if (terms.wishes().takes() != Takes.ONE_STREAM) {
            packVoices(frames, packets, nowNs);
            frames.removeIf(frame -> TrackPackets.isOfVoice(frame) || TrackPackets.looksLikeOne(frame.payload()));
        }
        tellIfStuck(frames, nowNs);
        frames.removeIf(frame -> !timeline.isBefore(frame) || frame.hasExpired(nowNs + Packet.ON_ITS_WAY_OUT_NS));
        frames.removeIf(skipped);

        for (List<Frame> run : packer.runsOf(frames, sheds() ? Packer.UNCUT : schedule.bundle(this))) {
            marked = timeline;
            Packet packet = number(run);
            packets.add(
                    doubtful == null
                            ? packet
                            : doubtful.addTo(packet, streamInTime(nowNs), packer, schedule.bundle(this)));
            doubtful = null;
        }
        if (!packets.isEmpty()) {
            dispatch(packets);
        } else if (from == to && terms.wishes().beacons()) {
            pad(onSent);
        }
        return to;
    }

    /** They have no place on the timeline, which waits for the room's own stream. */
    private void packVoices(List<Frame> frames, List<Packet> packets, long nowNs) {
        List<Frame> voices = frames.stream()
                .filter(frame -> TrackPackets.isOfVoice(frame) && !frame.hasExpired(nowNs + Packet.ON_ITS_WAY_OUT_NS))
                .toList();
        for (List<Frame> run : TrackPackets.runsOf(voices)) {
            long expiresNs = run.stream().mapToLong(Frame::expiresNs).min().orElseThrow();
            byte[] payload = TrackPackets.payloadOf(run, clockName, nowNs);
            packets.add(new Packet(numbering.take(1), timeline, payload, run.size(), expiresNs));
        }
    }

    private List<Frame> streamInTime(long nowNs) {
        List<Frame> frames = schedule.backlog.inTime(nowNs);
        frames.removeIf(TrackPackets::isOfVoice);
        return frames;
    }

    /** The other server may have left it the mark of a source that never reached this one. */
    private void tellIfStuck(List<Frame> frames, long nowNs) {
        var mark = timeline.mark();
        if (!frames.isEmpty() && stuck.isToBeTold(mark, frames.getLast(), nowNs)) {
            voice.local().onStuck(room, mark);
        }
    }

    private Packet number(List<Frame> run) {
        Timeline place = starts.place(timeline, run.getFirst());
        if (!timeline.isContinuedBy(run.getFirst())) {
            tellOfStart(place);
        }
        long expiresNs = Long.MAX_VALUE;
        for (Frame frame : run) {
            timeline = starts.place(timeline, frame);
            expiresNs = Math.min(expiresNs, frame.expiresNs());
        }
        return new Packet(numbering.take(place.step()), place, Packer.payloadOf(run), run.size(), expiresNs);
    }

    /** A mark would come too late: it leaves after the packet, and this server may stop between the two. */
    private void tellOfStart(Timeline place) {
        Writer message = Message.STARTS.about(id);
        place.write(message, env.nowNs());
        toOtherServer.accept(message);
        hasJustTold = true;
    }

    private void dispatch(List<Packet> packets) {
        List<Sealer> all = sealers == null ? List.copyOf(players) : sealers;
        sealers = all;
        packets.forEach(packet -> sent = sent.and(packet));
        Dispatch dispatch = new Dispatch(transmitter.port(), scratch, packets, voice.pace());
        setAway();
        awaitsTransmitter = true;
        boolean followsMessage = hasJustTold; // which leaves at the end of this turn
        hasJustTold = false;
        handOver(() -> dispatch.sendTo(all), () -> onDispatched(dispatch), followsMessage);
    }

    /** The transmitter must get packets in the order of their indexes, so none passes one that waits for the next turn. */
    private void handOver(Runnable sending, Runnable done, boolean inNextTurn) {
        if (!inNextTurn && heldBack == 0) {
            transmitter.courier().carry(sending, done);
            return;
        }
        heldBack++;
        transmitter.courier().inNextTurn(() -> {
            heldBack--;
            transmitter.courier().carry(sending, done);
        });
    }

    private void onDispatched(Dispatch dispatch) {
        awaitsTransmitter = false;
        dispatch.count(env.counters());
        marked = timeline;
        onBack(env.nowNs());
        onSent.run();
    }

    /**
     * Shows the players an index that has leapt, in a packet without audio. From then on they refuse the other server's
     * packets. Returns when it left, which is {@code Long.MAX_VALUE} until it has.
     */
    LongSupplier showLeap(Runnable done) {
        hasLeapt = true;
        return pad(done);
    }

    private LongSupplier pad(Runnable done) {
        long index = numbering.take(1);
        // Before any frame to come.
        int timestamp = timeline.timestampAt(Math.max(timeline.captureNs(), env.nowNs() - Timing.MAX_AGE_NS));
        List<Sealer> all = List.copyOf(players);
        AtomicLong leftNs = new AtomicLong(Long.MAX_VALUE);
        Runnable pad = () -> {
            leftNs.set(transmitter.port().nowNs());
            all.forEach(each -> each.pad(transmitter.port(), scratch, index, timestamp));
        };
        handOver(pad, done, false);
        return leftNs::get;
    }

    /**
     * Shows the index again if it has ever leapt, and no audio has been sent since the last call. A player works out an index
     * from 16 bits and the last that it saw, so it cannot follow the sum of several leaps that it has missed.
     */
    void showLeapIfSilent() {
        hasLeapt |= numbering.passed() > numbering.used();
        if (hasLeapt && !terms.wishes().beacons() && !awaitsTransmitter && sent.index() == sentAtLastLook) {
            showLeap(onSent);
        }
        sentAtLastLook = sent.index();
    }

    /** The other server has placed a take. That holds here too, unless this one has begun the take already. */
    void onStart(Timeline start) {
        starts.add(start);
    }

    /** Goes over to the other server's clock, if that stamps the take which this one is in. */
    void keepTo(Timeline other) {
        timeline = timeline.keepingTo(other);
        marked = marked.keepingTo(other);
    }

    /** Carries on from where the other server got to, if that is further. */
    void follow(Mark other) {
        numbering.overtake(other.index());
        follow(other.timeline());
    }

    void follow(Timeline other) {
        timeline = timeline.later(other);
        marked = marked.later(other);
        starts.forgetUpTo(timeline);
    }

    Writer writeMark(Writer out, long index) {
        marked.write(out.varint(index).u8(Math.min(cycle(), Pace.MOST_FRAMES)), env.nowNs());
        return out;
    }
}
