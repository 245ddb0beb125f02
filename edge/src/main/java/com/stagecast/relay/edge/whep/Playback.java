package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.media.roster.Reservation;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.media.voice.local.SeatEvents;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** WHEP on one voice server: the players that called it, and those that it stands by for. */
public final class Playback {

    private static final long TEND_INTERVAL_NS = 500 * Timing.MS;

    /** For each thread that sends. A new connection costs about 2.5 ms, so moves take a quarter of the cell's time at most. */
    private static final int MOVES_A_SECOND = 100;

    final Env env;
    final WebRtcPort port;
    final Timers timers;
    final Outbox outbox;
    final Resources resources;

    private final Node self;
    private final VoiceServer voice;
    private final Marks marks;
    private final Standby standby;
    private final Allowance moves;

    private final List<Transmitter> transmitters;
    private final Long2ObjectMap<Player> players = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<OwnedCohort> cohorts = new Long2ObjectOpenHashMap<>();
    private final Map<Placed, List<OwnedCohort>> byPlace = new HashMap<>();
    private long namePartnersAtNs;
    private int cohortsMade;
    private int lastTransmitter;

    /** A room's players who have the same standby, or none, and the same wishes can be in one cohort. */
    record Placed(long room, @Nullable Reservation standby, Wishes wishes) {}

    public Playback(
            NodeContext context,
            VoiceServer voice,
            WebRtcPort port,
            List<Transmitter> transmitters,
            Timers timers,
            Resources resources) {
        this.resources = resources;
        this.env = context.env();
        this.self = context.self();
        this.voice = voice;
        this.port = port;
        this.timers = timers;
        outbox = new Outbox(env, voice.mesh(), timers);

        this.transmitters = transmitters;
        moves = new Allowance(Timing.SECOND / MOVES_A_SECOND / transmitters.size(), Timing.SECOND);
        marks = new Marks(voice.mesh());
        standby = new Standby(this, self.name(), voice);
        voice.mesh().on(Topic.WEBRTC, this::onMessage);
    }

    /** Asks the voice server for a seat, and answers the offer once it has one. */
    public void play(Address from, String token, Description offer, Client client) {
        new Application(offer, client).submit(from, Credential.parse(token));
    }

    public long onTick(long nowNs) {
        long lookNs = standby.onTick(nowNs);
        if (nowNs >= namePartnersAtNs) {
            namePartners();
        }
        return Math.min(marks.onTick(nowNs), lookNs);
    }

    private void namePartners() {
        namePartnersAtNs = env.nowNs() + TEND_INTERVAL_NS;
        Set<String> partners = new TreeSet<>();
        for (OwnedCohort cohort : cohorts.values()) {
            Node other = cohort.standby;
            if (other != null && !partners.contains(other.name()) && cohort.hasStockPlayer(resources)) {
                partners.add(other.name());
            }
        }
        voice.setPartners(partners);
    }

    /** Whether a player may now be asked to connect again for a standby. The audio of now comes before the cover for a loss. */
    boolean tryAskToMove() {
        boolean asks = voice.peers().cellHasTime() && moves.trySpend(env.nowNs());
        env.counters().get("whep_asked_to_move_total").add(asks ? 1 : 0);
        return asks;
    }

    Transmitter nextTransmitter() {
        lastTransmitter = (lastTransmitter + 1) % transmitters.size();
        return transmitters.get(lastTransmitter);
    }

    void remove(Player player, OwnedCohort cohort) {
        players.remove(player.id());
        env.counters().get("whep_players").set(players.size());
        cohort.remove(player);
        if (cohort.players.isEmpty()) {
            forget(cohort);
        }
    }

    private void forget(OwnedCohort cohort) {
        cohort.close();
        cohorts.remove(cohort.stream.id, cohort);
        byPlace.computeIfPresent(cohort.placed, (_, alike) -> alike.remove(cohort) && alike.isEmpty() ? null : alike);
    }

    LocalListeners.Handle resume(byte[] pass, SeatEvents events) {
        return voice.local().resume(pass, events);
    }

    boolean owns(long cohort, long player) {
        return cohorts.containsKey(cohort) || players.containsKey(player);
    }

    /** Seats the players that this server has been sending to as their standby, whose former owner is now theirs. */
    void adopt(StandbyCohort taken) {
        taken.onAdopted();
        Cohort stream = taken.stream;
        Placed placed = new Placed(stream.room, null, stream.terms.wishes());
        OwnedCohort cohort = own(
                placed,
                voice.local().subscribe(stream.room, placed.wishes().takes()),
                stream,
                voice.mesh().catalog().node(taken.owner));
        for (Ward ward : List.copyOf(taken.wards)) {
            Ward.Estate estate = ward.comeOfAge();
            if (estate != null) {
                new Adoption(cohort, estate).enter();
            }
        }
        if (cohort.players.isEmpty()) {
            forget(cohort);
        } else {
            cohort.takenUnder(taken.claim, taken.link());
            namePartnersAtNs = 0; // before the former owner stops naming this server
        }
    }

    /** A server has said how far it has got with a cohort for which this one is no standby. */
    void onStaleMark(Link from, long id, Cohort.Mark mark) {
        OwnedCohort cohort = cohorts.get(id);
        if (cohort != null) {
            cohort.onStaleMark(from, mark);
        }
    }

    private void add(Player player, OwnedCohort cohort) {
        cohort.players.add(player);
        players.put(player.id(), player);
        env.counters().get("whep_players").set(players.size());
    }

    private OwnedCohort own(Placed placed, LocalListeners.Handle audio, Cohort stream, @Nullable Node itsStandby) {
        OwnedCohort cohort = new OwnedCohort(env, voice, timers, audio, marks, placed, stream, itsStandby);
        cohorts.put(stream.id, cohort);
        // At a time of its own, so that a server which is back is not asked about every player at once.
        timers.after(Math.floorMod(stream.id, TEND_INTERVAL_NS), () -> tend(cohort));
        return cohort;
    }

    private void tend(OwnedCohort cohort) {
        if (!cohort.players.isEmpty()) {
            cohort.stream.showLeapIfSilent();
            cohort.tend();
            timers.after(TEND_INTERVAL_NS, () -> tend(cohort));
        }
    }

    private OwnedCohort cohortFor(long room, Description offer) {
        Placed placed = new Placed(room, voice.standbys().reserve(room), Wishes.of(offer));
        List<OwnedCohort> alike = byPlace.computeIfAbsent(placed, _ -> new ArrayList<>());
        for (OwnedCohort cohort : alike) {
            if (cohort.hasPlace()) {
                return cohort;
            }
        }
        // Cohorts get their phases in turn, so that each frame has its share of the packets.
        cohortsMade = (cohortsMade + 1) % Packer.PHASES;
        long id = env.random().nextLong(Long.MAX_VALUE / Packer.PHASES) * Packer.PHASES + cohortsMade;
        LocalListeners.Subscription audio =
                voice.local().subscribe(room, placed.wishes().takes());
        Cohort stream = new Cohort(
                env,
                voice,
                audio.schedule(),
                nextTransmitter(),
                new Cohort.Terms(id, room, placed.wishes()),
                Numbering.ofOwner());
        OwnedCohort cohort = own(
                placed,
                audio,
                stream,
                placed.standby() == null ? null : placed.standby().server());
        alike.add(cohort);
        return cohort;
    }

    private void onMessage(Link from, Reader in) {
        if (from.role() != Role.VOICE) {
            throw new MalformedException("only a voice server can be a standby");
        }
        Message kind = in.choice(Message.values());
        long id = in.u64();
        switch (kind) {
            case EXPECT, KEYS, ENDED, MARKS -> standby.onMessage(from, kind, id, in);
            case SEEN -> {
                Player player = players.get(id);
                if (player != null && player.isBackedBy(from.node())) {
                    player.onSeenByStandby(in.u64(), in.list(Reader::address));
                }
            }
            case RECEIVED -> {
                Message received = in.choice(Message.values());
                outbox.onReceived(id, received);
                Player player = players.get(id);
                if (player != null && received == Message.KEYS) {
                    player.onStandbyHasKeys();
                }
            }
            case DROPPED -> {
                from.send(Message.RECEIVED.about(id).choice(kind));
                Player player = players.get(id);
                if (player != null && player.isBackedBy(from.node())) {
                    player.onDroppedByStandby();
                }
            }
            case PASSED_ON -> {
                Player player = players.get(id);
                if (player != null && player.isBackedBy(from.node())) {
                    player.onPacket(new Reader(in.raw(in.remaining())));
                }
            }
            case TAKEN -> {
                OwnedCohort cohort = cohorts.get(id);
                long claim = in.u64();
                if (cohort != null && cohort.isClaim(claim)) {
                    cohorts.remove(id);
                    cohort.onTaken(claim);
                }
            }
            case STARTS -> {
                OwnedCohort cohort = cohorts.get(id);
                Timeline start = Timeline.read(in, env.nowNs());
                if (cohort == null) {
                    standby.onOwnersStart(id, start);
                } else {
                    cohort.onStandbysStart(start);
                }
            }
            case REPORT -> {
                OwnedCohort cohort = cohorts.get(id);
                if (cohort != null) {
                    cohort.onReport(in);
                }
            }
        }
    }

    private final class Adoption implements SeatEvents {
        private final OwnedCohort cohort;
        private final Player player;

        Adoption(OwnedCohort cohort, Ward.Estate estate) {
            this.cohort = cohort;
            LocalListeners.Handle seat = resume(estate.pass(), this);
            player = new Player(
                    Playback.this, cohort, new Player.Admission(seat, cohort.stream.room, "", estate.pass()), estate);
        }

        void enter() {
            add(player, cohort);
            player.carryOn();
        }

        @Override
        public void onSeated(long room, String participant, byte[] pass) {
            env.counters().get("whep_adopted_total").increment();
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {
            player.onSeatEnded(reason);
        }
    }

    private final class Application implements SeatEvents {
        private final Client client;

        /** Up to 64 KiB of the client's choosing, which must not last as long as its seat does. */
        private @Nullable Description unanswered;

        private LocalListeners.Handle seat = () -> {};
        private @Nullable Player player;

        Application(Description offer, Client client) {
            unanswered = offer;
            this.client = client;
        }

        void submit(Address from, Credential credential) {
            seat = voice.local().seat(from, credential.token(), credential.receipt(), this);
        }

        @Override
        public void onSeated(long room, String participant, byte[] pass) {
            voice.threadPace().onJoin();
            Player.Admission admission = new Player.Admission(seat, room, participant, pass);
            Description offer = Objects.requireNonNull(unanswered);
            unanswered = null;
            OwnedCohort cohort = cohortFor(admission.room(), offer);
            player = new Player(Playback.this, cohort, admission, offer, client);
            add(player, cohort);
            player.start(offer, self);
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {
            if (player == null) {

                client.onEnded(reason, retryMs);
            } else {
                player.onSeatEnded(reason);
            }
        }

        @Override
        public void onSurvey() {
            client.onSurvey();
        }

        @Override
        public void onMove(boolean leaveCell) {
            if (player != null) {
                player.onMove();
            }
        }
    }
}
