package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Assignment;
import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.directory.Tenure;
import com.stagecast.relay.control.lead.Duty;
import com.stagecast.relay.control.lead.Stewardship;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.control.uplink.Uplink;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat.At;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member of a cell's control group. It keeps a replica of the cell's {@link Directory}, and is the cell's way to
 * the registry. The member that leads commits the voice servers' claims and answers for the cell. Listeners never talk
 * to it, and audio never waits for it.
 */
public final class RoomServer implements Machine, CellRecords {
    private static final Duty VOICE_SERVERS = Duty.toEachNode(Role.VOICE);
    private static final long ERAS = 1L << 40;

    private final Env env;
    private final String cell;
    private final Mesh mesh;
    private final Uplink uplink;
    private final Directory directory;
    private final ReplicatedLog log;
    private final Committer committer;
    private final Desk desk;
    private final Upkeep upkeep;
    private final Stewardship stewardship;
    private final Lookout lookout;
    private final FormerHolders formerHolders;
    private final Map<String, List<At>> replaced = new LinkedHashMap<>();
    private final Map<String, List<At>> contested = new LinkedHashMap<>();
    private long roundAtNs;
    private long forgetAtNs;
    private boolean leads;

    public RoomServer(NodeContext context, ReplicatedLog.Opener opener) {
        env = context.env();
        cell = context.self().cell();
        mesh = new Mesh(context, Role.DIRECTORY);
        uplink = new Uplink(context, mesh, this);
        directory = new Directory(new Directory.Watcher() {
            @Override
            public void onPresence(long sequence, PresenceLog.Event event) {
                uplink.presence().record(sequence, event);
            }

            @Override
            public void onReplaced(Tenure loser, At winner) {
                tellReplaced(loser, winner);
            }

            @Override
            public void onContested(Tenure claimant, At bid) {
                contested
                        .computeIfAbsent(claimant.server(), _ -> new ArrayList<>())
                        .add(bid);
            }

            @Override
            public void onRestored(long nextSequence) {
                uplink.presence().skipTo(nextSequence);
            }
        });
        log = opener.open(directory);
        committer = new Committer(env, log);
        lookout = new Lookout(context, mesh, directory);
        stewardship = new Stewardship(context, mesh, log, List.of(VOICE_SERVERS, Duty.toEachNode(Role.REGISTRY)));
        desk = new Desk(
                env,
                directory,
                committer,
                lookout,
                () -> Headroom.of(context, mesh.catalog(), stewardship, directory.weight()));
        formerHolders = new FormerHolders(directory);
        upkeep = new Upkeep(
                directory, mesh.catalog(), committer, lookout, server -> stewardship.isCutOff(VOICE_SERVERS, server));
        mesh.on(Topic.DIRECTORY, this::onMessage);
        mesh.histories().claim(log::historyStart);
        mesh.on(Topic.FOUNDING, (from, _) -> {
            if (from.role() == Role.REGISTRY) {
                log.letFound();
            }
        });
    }

    public Catalog catalog() {
        return mesh.catalog();
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long now = env.nowNs();
        if (now >= roundAtNs) {
            roundAtNs = now + Upkeep.ROUND_NS;
            if (log.lacksFounder()) {
                mesh.links(Role.REGISTRY).forEach(member -> member.send(new Writer().choice(Topic.FOUNDING)));
            }
            mesh.feed().setAssignments(directory.weight());
            lookout.onRound();
            upkeep.onRound(log.isLeader(), now);
            desk.onRound();
            send(formerHolders.onRound(now, log.isLeader() && isCurrent()), DirectoryMessage.Moved::new);
            env.counters().get("directory_listed").set(directory.listedCount());
            env.counters().get("directory_assignments").set(directory.assignmentCount());
            env.counters().get("directory_servers").set(directory.tenures().size());
        }
        if (now >= forgetAtNs) {
            forgetAtNs = now + Directory.SWEEP_NS;
            uplink.presence().forget(catalog()::hasEnded);
        }
        if (log.isLeader() != leads) {
            leads = !leads;
            if (leads) {
                mesh.links(Role.VOICE).forEach(desk::announce); // They resend at once, not after their next heartbeat.
            }
        }
        replaced.keySet().forEach(server -> upkeep.onReplaced(server, now));
        send(replaced, DirectoryMessage.Replaced::new);
        send(contested, DirectoryMessage.Contested::new);
        long next = Math.min(Math.min(roundAtNs, upkeep.onTick(now)), stewardship.onTick(now));
        return Math.min(Math.min(next, committer.flush(now)), mesh.onTick());
    }

    @Override
    public boolean isLeader() {
        return log.isLeader();
    }

    @Override
    public boolean isCurrent() {
        return stewardship.oversees(VOICE_SERVERS) && lookout.isCurrent();
    }

    @Override
    public List<String> unaccounted() {
        return lookout.unaccounted();
    }

    @Override
    public void catchUp(Runnable done) {
        Command command =
                directory.era() == 0 ? new Command.NameEra(env.random().nextLong(1, ERAS)) : new Command.Read();
        committer.submitForReader(command, done);
    }

    @Override
    public long era() {
        return directory.era();
    }

    @Override
    public long count(long room) {
        return directory.listedCount(room);
    }

    @Override
    public Collection<Long> rooms() {
        return directory.rooms();
    }

    @Override
    public List<Server> servers() {
        return directory.listenersByServer().entrySet().stream()
                .map(each -> new Server(
                        each.getKey(), each.getValue(), lookout.vitals(each.getKey()), lookout.hears(each.getKey())))
                .toList();
    }

    @Override
    public List<String> members() {
        return catalog().nodes(Role.DIRECTORY, cell).stream()
                .map(Node::name)
                .filter(name -> !log.fellows().lacks(name))
                .toList();
    }

    @Override
    public List<Seat> listeners(long room, String after, int limit) {
        return directory.page(room, after, limit).entrySet().stream()
                .map(each -> seat(each.getKey(), each.getValue()))
                .toList();
    }

    @Override
    public @Nullable Seat assignment(long room, String participant) {
        Assignment found = directory.assignment(room, participant);
        return found == null ? null : seat(participant, found);
    }

    @Override
    public void mark(List<At> marks, Consumer<List<Standing>> done) {
        List<At> raised = marks.stream()
                .filter(mark -> mark.generation() > 0 && mark.generation() < Receipt.GENERATION_LIMIT)
                .toList();
        committer.submitForReader(
                raised.isEmpty() ? new Command.Read() : new Command.Mark(raised),
                () -> done.accept(marks.stream()
                        .flatMap(mark -> Stream.ofNullable(standing(mark)))
                        .toList()));
    }

    private void tellReplaced(Tenure loser, At winner) {
        replaced.computeIfAbsent(loser.server(), _ -> new ArrayList<>()).add(winner);
    }

    private @Nullable Assignment assignmentOf(At seat) {
        return directory.assignment(seat.seat().room(), seat.seat().participant());
    }

    private @Nullable Standing standing(At mark) {
        String participant = mark.seat().participant();
        Assignment found = assignmentOf(mark);
        if (found != null) {
            return new Standing(participant, found.isListed(), found.generation(), found.mark());
        }
        return directory.forgottenMark() == 0 ? null : Standing.forgotten(participant, directory.forgottenMark());
    }

    private static Seat seat(String participant, Assignment assignment) {
        return new Seat(participant, assignment.generation(), assignment.server());
    }

    private void onMessage(Link from, Reader in) {
        DirectoryMessage message = DirectoryMessage.read(in);
        boolean isWitness = from.role() == Role.BRIDGE || from.role() == Role.REGISTRY;
        if (isWitness && message instanceof DirectoryMessage.Sighting sighting) {
            lookout.onSighting(from, sighting);
            return;
        } else if (from.role() != Role.VOICE) {
            throw new MalformedException("only voice servers claim seats");
        }
        upkeep.onHeard(from.node());
        if (message instanceof DirectoryMessage.Heartbeat heartbeat) {
            lookout.onHeartbeat(from, heartbeat);
        }
        if (log.isLeader()) {
            desk.onMessage(from, message);
        }
    }

    private void send(Map<String, List<At>> notices, Function<List<At>, DirectoryMessage> message) {
        notices.forEach((server, seats) -> {
            Link link = mesh.link(server, Role.VOICE);
            if (link != null && log.isLeader()) {
                desk.tell(link, seats, message);
            }
        });
        notices.clear();
    }
}
