package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.voice.admission.Gate;
import com.stagecast.relay.media.voice.admission.Vacancy;
import com.stagecast.relay.media.voice.delivery.Mirror;
import com.stagecast.relay.media.voice.delivery.Sender;
import com.stagecast.relay.media.voice.load.Links;
import com.stagecast.relay.media.voice.load.Outlook;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Strain;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One of a voice server's threads for listeners. It has a socket, handshakes, connections and waves of its own, and
 * shares nothing with the hub or the other shards but mail. The hub builds it, and may then use only its mailboxes,
 * the methods that send and its {@link #answer}.
 */
public final class Shard implements Machine {
    /** Requests that follow another this closely are read together. Waking this thread and the hub costs more than a ping. */
    private static final long LEAST_GATHER_NS = 2 * Timing.MS;

    /** A full shard, whose pings would wake it every time, waits up to half a frame. Frames and mail wake it sooner. */
    private static final long MOST_GATHER_NS = 10 * Timing.MS;

    private static final long GATHER_NS_A_LISTENER = 8_000;

    /** For frames and absences, which must not wait behind replies. */
    private final Mailbox audio;

    private final Mailbox replies;
    private final Env env;
    private final Sender sender;
    private final Mirror.Home mirrors;
    private final Gate gate;
    private final Connections connections;
    private final Machine reception;
    private final AtomicReference<@Nullable Question> question = new AtomicReference<>();
    private volatile Answer answer = new Answer(0, Report.EMPTY);
    private Outlook outlook = Outlook.CALM;
    private Vacancy vacancy = Vacancy.AT_START;
    private Report report = Report.EMPTY;
    private long stepAtNs;
    private long gatherUntilNs;
    private long hubSilentNs; // counted in steps, so a pause of the whole process adds nothing

    /** How a shard fares, and how many listeners it has. */
    public record Report(Strain strain, int seated, int joining, int unanswered, QueueState queue, Links links) {
        public static final Report EMPTY = new Report(Strain.NONE, 0, 0, 0, QueueState.EMPTY, new Links());
    }

    private record Question(int number, Outlook outlook, Vacancy vacancy) {}

    record Answer(int number, Report report) {}

    /**
     * What the hub needs in order to answer one thread's connections.
     *
     * @param reception for that thread: takes a datagram as if a client had sent it
     */
    public record Way(Mailbox replies, Mirror.@Nullable Home mirrors, BiConsumer<Address, Reader> reception) {}

    public Shard(Env env, Env hubEnv, Mesh mesh, int framesPerDatagram, Function<Way, Hub> hub) {
        this.env = env;
        audio = Mailbox.to(env);
        replies = Mailbox.to(env);
        Mailbox toHub = Mailbox.to(hubEnv);
        sender = new Sender(env, framesPerDatagram);
        mirrors = new Mirror.Home(env, sender, audio, replies);
        gate = new Gate(env, sender.pace, sender.headroom, () -> vacancy);
        Way way = new Way(replies, mirrors, this::receive);
        connections = new Connections(env, sender.pace, gate, hub.apply(way), toHub);
        reception = mesh.receptionOn(env, connections);
    }

    /** Tells it how the server fares, in place of any outlook that it has not yet taken. */
    void sendOutlook(int number, Outlook newOutlook, Vacancy newVacancy) {
        if (question.getAndSet(new Question(number, newOutlook, newVacancy)) == null) {
            env.postUnhurried(this::takeOutlook);
        }
    }

    /** To the last outlook that it has taken. The hub looks in its next step, so nobody is woken for it. */
    Answer answer() {
        return answer;
    }

    private void takeOutlook() {
        Question asked = Objects.requireNonNull(question.getAndSet(null));
        outlook = asked.outlook();
        vacancy = asked.vacancy();
        setHubSilentNs(0);
        answer = new Answer(asked.number(), report);
    }

    void sendAbsence(Consumer<Absences.Watcher> news) {
        audio.send(() -> news.accept(sender.wards));
    }

    void sendServers(List<String> names) {
        audio.send(() -> connections.setServers(names));
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        long gatherNs = Math.clamp(connections.seated() * GATHER_NS_A_LISTENER, LEAST_GATHER_NS, MOST_GATHER_NS);
        gatherUntilNs = env.nowNs() + gatherNs;
        env.gatherUntil(gatherUntilNs);
        sender.pace.share.onReceived();
        receive(from, datagram);
    }

    private void receive(Address from, Reader datagram) {
        reception.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs >= stepAtNs) {
            stepAtNs = Math.max(stepAtNs, nowNs - MOST_GATHER_NS) + Pace.STEP_NS;
            step(nowNs);
        }
        mirrors.onTick(nowNs);
        long dueNs = reception.onTick();
        if (sender.queue.sendSlice(connections.seated())) {
            return nowNs;
        }
        dueNs = Math.min(dueNs, mirrors.onAllSent(nowNs));
        if (!sender.queue.isEmpty()) {
            return nowNs;
        }
        // The step waits for the turn that ends the gathering.
        return connections.isEmpty() ? dueNs : Math.min(dueNs, Math.max(stepAtNs, gatherUntilNs));
    }

    private void setHubSilentNs(long ns) {
        hubSilentNs = ns;
        sender.setHearsHub(ns <= Shards.STALLED_AFTER_NS);
    }

    private void step(long nowNs) {
        setHubSilentNs(hubSilentNs + Pace.STEP_NS);
        int seated = connections.seated();
        int joining = connections.joining();
        Strain strain = sender.step(env.load(), seated - connections.held(), joining, outlook, nowNs);
        report = new Report(
                strain,
                seated,
                joining,
                connections.unanswered(),
                gate.state(),
                connections.links().plus(Report.EMPTY.links()));
        gate.step(nowNs);
        connections.step(nowNs);
    }
}
