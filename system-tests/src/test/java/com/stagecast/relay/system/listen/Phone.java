package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.SoundFigures;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A listener on a link of its own. It fails the test at once if a frame is played twice, out of order or late. */
final class Phone implements ListenerEvents {
    final SimProcess process;
    final ListenerMachine machine;
    final List<Cause> causes = new ArrayList<>();
    final List<ListenerState> states = new ArrayList<>();
    final List<SpeakerState> speakers = new ArrayList<>();

    /** Each message's number, or minus a count of missed ones, as they were told. */
    final List<Long> told = new ArrayList<>();

    final List<RoomMessage> messages = new ArrayList<>();
    final List<Integer> counts = new ArrayList<>();

    long uplinkNs;
    long downlinkNs;
    long jitterNs;
    double loss;
    double burstPackets = 1;
    boolean offline;
    Consumer<Frame> onPlay = _ -> {};
    /** How much too young frames may look, in a test of clocks that break the fault model. */
    long hiddenSkewNs;

    Supplier<SoundFigures> sound = () -> null;
    Supplier<FrameUse> frameUse = () -> FrameUse.KEPT;

    long played;
    long missed;
    long moves;
    long sent;
    long received;
    long receivedAudio;
    long receivedBytes;
    long lastReceivedNs;
    long worstAgeNs;

    private final Show show;
    private final boolean[] inBurst = new boolean[2];
    private final Queue<Spoken> unheard = new ArrayDeque<>();
    private long lastNumber = -1;
    private long lastCaptureNs;
    private long lastPlayedNs;
    private long gapNs;

    private record Spoken(long number, long atNs) {}

    Phone(Show show, String token, ListenerOptions options, long rttMs) {
        this(show, show.cluster.relay(), token, options, rttMs);
    }

    Phone(Show show, Relay relay, String token, ListenerOptions options, long rttMs) {
        this.show = show;
        uplinkNs = rttMs * Timing.MS / 2;
        downlinkNs = uplinkNs;
        process = show.cluster.client();
        show.byAddress.put(process.address(), this);
        machine = process.run(new ListenerMachine(process, relay, token, options, this));
    }

    void startCounting() {
        played = missed = moves = sent = received = receivedAudio = receivedBytes = worstAgeNs = gapNs = 0;
        states.clear();
        causes.clear();
    }

    /** Changes its address without telling the SDK. */
    void rebind() {
        show.byAddress.remove(process.address());
        process.moveTo(show.cluster.freshAddress());
        show.byAddress.put(process.address(), this);
    }

    /** Runs the show until it plays its first frame, and returns how long that took. */
    long awaitFirstFrameMs() {
        long sinceNs = show.world.nowNs();
        assertThat(show.world.runUntil(() -> played > 0, 10 * Timing.SECOND))
                .as("it hears, after %s", causes)
                .isTrue();
        return (show.world.nowNs() - sinceNs) / Timing.MS;
    }

    void leave() {
        process.post(machine::leave);
    }

    /** The longest time between played frames, less the caster's silence. A wait that has not ended counts too. */
    long gapMs() {
        long openNs = unheard.isEmpty() ? 0 : show.world.nowNs() - unheard.element().atNs - downlinkNs;
        return Math.max(gapNs, openNs) / Timing.MS;
    }

    void onSpoken(long number, long nowNs) {
        if (lastNumber >= 0) {
            unheard.add(new Spoken(number, nowNs));
        }
    }

    @Override
    public void onFrame(Frame frame) {
        ByteBuffer payload = ByteBuffer.wrap(frame.payload());
        long number = payload.getLong();
        long captureNs = payload.getLong();
        long nowNs = show.world.nowNs();
        assertThat(number).as("the frame played after %d", lastNumber).isGreaterThan(lastNumber);
        assertThat(nowNs - captureNs).as("the age of a played frame").isLessThan(Timing.MAX_AGE_NS + hiddenSkewNs);
        if (lastNumber >= 0) {
            missed += number - lastNumber - 1;
            long silenceNs = captureNs - lastCaptureNs - (number - lastNumber) * frame.durationUs() * 1000L;
            gapNs = Math.max(gapNs, nowNs - lastPlayedNs - Math.max(0, silenceNs));
        }
        unheard.removeIf(spoken -> spoken.number <= number);
        worstAgeNs = Math.max(worstAgeNs, nowNs - captureNs);
        lastNumber = number;
        lastCaptureNs = captureNs;
        lastPlayedNs = nowNs;
        played++;
        onPlay.accept(frame);
    }

    @Override
    public void onState(ListenerState state, Cause cause) {
        states.add(state);
        causes.add(cause);
    }

    @Override
    public SoundFigures sound() {
        return sound.get();
    }

    @Override
    public FrameUse frameUse() {
        return frameUse.get();
    }

    @Override
    public boolean wantsMessages() {
        return (show.interests & Interests.MESSAGES) != 0;
    }

    @Override
    public void onMessage(RoomMessage message) {
        told.add(message.number());
        messages.add(message);
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        told.add(-count);
    }

    @Override
    public boolean wantsListenerCount() {
        return (show.interests & Interests.LISTENER_COUNT) != 0;
    }

    @Override
    public void onListenerCount(int listeners) {
        counts.add(listeners);
    }

    @Override
    public void onSeated(Seating seating) {
        moves++;
    }

    @Override
    public void onSpeaker(SpeakerState speaker) {
        speakers.add(speaker);
    }

    void carry(boolean up, byte[] datagram, LongConsumer arriveAfterNs) {
        if (up) {
            sent++;
        } else {
            received++;
            receivedAudio += datagram[0] == Datagram.AUDIO ? 1 : 0;
            receivedBytes += datagram.length;
            lastReceivedNs = show.world.nowNs();
        }
        if (!offline && !loses(up ? 0 : 1)) {
            long jitter = jitterNs == 0 ? 0 : show.world.random().nextLong(jitterNs);
            arriveAfterNs.accept((up ? uplinkNs : downlinkNs) + jitter);
        }
    }

    /** Two states, with the given share of datagrams in the bad one and the given mean stay there. */
    private boolean loses(int direction) {
        if (loss == 0) {
            return false;
        }
        double toBad = loss / burstPackets / (1 - loss);
        double draw = show.world.random().nextDouble();
        inBurst[direction] = inBurst[direction] ? draw >= 1 / burstPackets : draw < toBad;
        return inBurst[direction];
    }
}
