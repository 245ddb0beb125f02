package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Assignment;
import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.directory.Tenure;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Where the leader answers its cell's voice servers. It drops what it cannot take, since they ask again. */
final class Desk {
    /** How many notices go out again when the oldest has stood from one heartbeat to the next. */
    private static final int REMINDERS = 200;

    private final Env env;
    private final Directory directory;
    private final Committer committer;
    private final Lookout lookout;
    private final LongSupplier mostWeight;
    private final Set<Request> submitted = new HashSet<>();
    private final Map<String, List<Seat.At>> oldestNotices = new HashMap<>();
    private final Map<Request, DirectoryMessage.Batch> early = new HashMap<>(); // overtook the one before
    private final Writer out = new Writer();

    /** A batch, or with number 0 an opening under a nonce. */
    private record Request(String server, long tenureOrNonce, long number) {
        static Request near(Link server, DirectoryMessage.Batch batch, int distance) {
            return new Request(server.node(), batch.tenure(), batch.number() + distance);
        }
    }

    Desk(Env env, Directory directory, Committer committer, Lookout lookout, LongSupplier mostWeight) {
        this.lookout = lookout;
        this.mostWeight = mostWeight;
        this.env = env;
        this.directory = directory;
        this.committer = committer;
    }

    void onMessage(Link server, DirectoryMessage message) {
        switch (message) {
            case DirectoryMessage.Heartbeat _ -> onHeartbeat(server);
            case DirectoryMessage.Open(long nonce) -> onOpen(server, nonce);
            case DirectoryMessage.Batch batch -> onBatch(server, batch);
            case DirectoryMessage.Covers(List<Seat.At> seats) ->
                tell(server, seats.stream().filter(this::isUnheld).toList(), DirectoryMessage.Unheld::new);
            default -> throw new MalformedException("not a message for a directory");
        }
    }

    /** Forgets what was kept for servers that may have gone. Those that have not will send it again. */
    void onRound() {
        early.clear();
        oldestNotices.keySet().removeIf(server -> directory.tenure(server) == null);
    }

    void tell(Link server, List<Seat.At> seats, Function<List<Seat.At>, DirectoryMessage> message) {
        DirectoryMessage.inParts(seats).forEach(part -> send(server, message.apply(part)));
    }

    void announce(Link server) {
        Tenure tenure = directory.tenure(server.node());
        send(server, new DirectoryMessage.Leading(tenure == null ? 0 : tenure.id(), lookout.recordedNs() / 1000));
    }

    private void onHeartbeat(Link server) {
        if (!committer.isStalled()) { // A server that is not answered sends its newcomers elsewhere.
            announce(server);
        }
        Tenure tenure = directory.tenure(server.node());
        List<Seat.At> oldest = tenure == null ? List.of() : tenure.replaced(1);
        if (tenure == null || oldest.isEmpty()) {
            oldestNotices.remove(server.node());
        } else if (oldest.equals(oldestNotices.put(server.node(), oldest))) {
            tell(server, tenure.replaced(REMINDERS), DirectoryMessage.Replaced::new);
        }
    }

    private boolean isUnheld(Seat.At covered) {
        Assignment found =
                directory.assignment(covered.seat().room(), covered.seat().participant());
        return found == null || found.holders().isEmpty() || found.settled() != covered.generation();
    }

    private void onOpen(Link server, long nonce) {
        submit(new Request(server.node(), nonce, 0), new Command.Open(server.node(), nonce), () -> {
            Tenure tenure = directory.tenure(server.node());
            if (tenure != null && tenure.nonce() == nonce) {
                send(server, new DirectoryMessage.Opened(nonce, tenure.id()));
            }
        });
    }

    private void onBatch(Link server, DirectoryMessage.Batch batch) {
        if (!batch.seats().stream().allMatch(Desk::isWellFormed)) {
            throw new MalformedException("a batch holds an impossible seat");
        }
        Tenure tenure = tenureOf(server, batch);
        if (tenure != null && batch.number() <= tenure.lastBatch()) {
            answer(server, batch);
        } else if (tenure != null && batch.number() > tenure.lastBatch() + DirectoryMessage.WINDOW) {
            env.counters().dropped("batch_beyond_window").increment();
        } else if (tenure != null
                && batch.number() > tenure.lastBatch() + 1
                && !submitted.contains(Request.near(server, batch, -1))) {
            early.put(Request.near(server, batch, 0), batch);
        } else {
            for (var next = batch; next != null; next = early.remove(Request.near(server, next, 1))) {
                submit(server, next);
            }
        }
    }

    private void submit(Link server, DirectoryMessage.Batch batch) {
        Command.Stakes stakes = new Command.Stakes(server.node(), batch.tenure(), batch.number(), batch.seats());
        submit(
                Request.near(server, batch, 0),
                directory.weight() < mostWeight.getAsLong() ? stakes : new Command.WhileFull(stakes),
                () -> answer(server, batch));
    }

    /** It checks only what keeps the state and the answers within their bounds. */
    private static boolean isWellFormed(Seat.Stake asked) {
        return asked.highest() < Receipt.GENERATION_LIMIT
                && asked.seat().participant().length() <= Names.MAX_BYTES;
    }

    /** Says nothing of a batch that went in ahead of one that the log lost. It was not applied, and will come again. */
    private void answer(Link server, DirectoryMessage.Batch batch) {
        Tenure tenure = tenureOf(server, batch);
        if (tenure == null) {
            send(server, new DirectoryMessage.Expired(batch.tenure()));
        } else if (batch.number() <= tenure.lastBatch()) {
            List<Long> verdicts = batch.seats().stream().map(directory::verdict).toList();
            send(server, new DirectoryMessage.Committed(batch.tenure(), batch.number(), verdicts));
        }
    }

    private @Nullable Tenure tenureOf(Link server, DirectoryMessage.Batch batch) {
        Tenure tenure = directory.tenure(server.node());
        return tenure != null && tenure.id() == batch.tenure() ? tenure : null;
    }

    private void submit(Request request, Command command, Runnable onApplied) {
        if (submitted.add(request)) {
            committer.submit(command, applied -> {
                submitted.remove(request);
                if (applied) {
                    onApplied.run();
                }
            });
        }
    }

    private void send(Link server, DirectoryMessage message) {
        if (message.write(out).length() > Datagram.MAX_MESSAGE_BYTES) {
            env.counters().dropped("oversize_answer").increment(); // only to a batch that broke its own limit
        } else {
            server.send(out);
        }
    }
}
