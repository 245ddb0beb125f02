package com.stagecast.relay.control.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.core.catalog.Places;
import com.stagecast.relay.core.catalog.ReactionNames;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The limits on requests that hold whatever the registry's state. They keep each command but a message within one datagram. */
public final class RequestChecks {
    public static final int MAX_PAGE = 1000;
    public static final int MAX_LISTENER_PAGE = 200;
    public static final int MAX_WEIGHT = 1_000_000;

    /** With the longest names of a room and its speaker, this still fits a catalog entry. */
    public static final int MAX_CELL_LIST_BYTES = 750;

    /** What a capped room keeps of that for its quotas: enough for three cells with the longest names. */
    public static final int QUOTA_BYTES = 160;

    private static final int MAX_OVERVIEW_PAGE = 50;

    private static final int MAX_EMPTY_TIMEOUT_S = (int) Duration.ofDays(30).toSeconds();
    private static final int MAX_LISTENERS = 100_000_000;
    private static final int MAX_OFFSET = 10_000;
    private static final int MAX_URL_LENGTH = 512;
    private static final long MAX_DRAIN_MS = Duration.ofDays(1).toMillis();
    private static final Pattern REQUEST_ID = Pattern.compile("[ -~]{0,128}");
    private static final Pattern WEBHOOK_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,39}");

    private RequestChecks() {}

    /** Returns the request with its names in their stored form, or throws {@link RefusedException}. */
    public static Request<?> checked(String requestId, Request<?> request) {
        try {
            require(REQUEST_ID.matcher(requestId).matches(), "a request id has at most 128 printable ASCII characters");
            return switch (request) {
                case Read<?> read -> checked(read);
                case Write<?> write -> checked(write);
            };
        } catch (IllegalArgumentException e) {
            throw new RefusedException(Problem.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private static Read<?> checked(Read<?> read) {
        return switch (read) {
            case Read.GetRoom r -> new Read.GetRoom(Names.room(r.room()));
            case Read.ListRooms r -> new Read.ListRooms(roomOrNone(r.after()), limit(r.limit(), MAX_PAGE));
            case Read.GetOverview r -> {
                require(r.offset() >= 0 && r.offset() <= MAX_OFFSET, "an offset is from 0 to " + MAX_OFFSET);
                require(r.search().length() <= Names.MAX_BYTES, "a search is no longer than a name");
                String search = Normalizer.normalize(r.search(), Normalizer.Form.NFC);
                yield new Read.GetOverview(search, r.offset(), limit(r.limit(), MAX_OVERVIEW_PAGE));
            }
            case Read.ListSpeakers r ->
                new Read.ListSpeakers(
                        Names.room(r.room()),
                        r.after().isEmpty() ? "" : Names.participant(r.after()),
                        limit(r.limit(), MAX_PAGE));
            case Read.ListRetained r -> new Read.ListRetained(Names.room(r.room()));
            case Read.GetCounts r -> new Read.GetCounts(Names.room(r.room()));
            case Read.GetQuality r -> new Read.GetQuality(Names.room(r.room()));
            case Read.GetAssignment r ->
                new Read.GetAssignment(Names.room(r.room()), Names.participant(r.participant()));
            case Read.Diagnose r -> new Read.Diagnose(Names.room(r.room()), Names.participant(r.participant()));
            case Read.ListListeners r ->
                new Read.ListListeners(
                        Names.room(r.room()),
                        r.after().isEmpty() ? "" : Names.participant(r.after()),
                        limit(r.limit(), MAX_LISTENER_PAGE));
            case Read.ListEvents r -> {
                require(r.after() >= 0, "an event's id cannot be negative");
                require(
                        r.also().matches("|(mixes|reactions)(,(mixes|reactions))?"),
                        "also takes only \"mixes\", \"reactions\", or both with a comma between");
                yield new Read.ListEvents(roomOrNone(r.room()), r.after(), limit(r.limit(), MAX_PAGE), r.also());
            }
            case Read.ListRecordings r -> {
                require(r.before() >= 0, "a recording's id cannot be negative");
                yield new Read.ListRecordings(roomOrNone(r.room()), r.before(), limit(r.limit(), MAX_PAGE));
            }
            case Read.GetReactions r -> new Read.GetReactions(Names.room(r.room()));
            case Read.ListHands r ->
                new Read.ListHands(Names.room(r.room()), r.after(), limit(r.limit(), MAX_LISTENER_PAGE));
            case Read.ListHandEvents r -> new Read.ListHandEvents(Names.room(r.room()), r.cursor());
            case Read.ListPresence r -> new Read.ListPresence(Names.room(r.room()), r.cursor());
            case Read.GetCluster _, Read.ListWebhooks _ -> read;
        };
    }

    private static Write<?> checked(Write<?> write) {
        return switch (write) {
            case Write.CreateRoom w ->
                new Write.CreateRoom(
                        Names.room(w.room()),
                        cells(w.cells(), w.maxListeners() == 0 ? 0 : QUOTA_BYTES),
                        w.handoff(),
                        Places.region(w.region()),
                        w.tier(),
                        w.record(),
                        upTo(MAX_EMPTY_TIMEOUT_S, w.emptyTimeoutS(), "empty_timeout_s"),
                        upTo(MAX_LISTENERS, w.maxListeners(), "max_listeners"),
                        reactions(w.reactions(), w.cells()));
            case Write.EndRoom w -> {
                require(w.expectedId() >= Write.EndRoom.ANY_ID, "a room's id cannot be negative");
                yield new Write.EndRoom(Names.room(w.room()), w.expectedId());
            }
            case Write.StartRecording w ->
                new Write.StartRecording(Names.room(w.room()), revision(w.expectedRevision()));
            case Write.StopRecording w -> new Write.StopRecording(Names.room(w.room()), revision(w.expectedRevision()));
            case Write.AssignCells w -> new Write.AssignCells(Names.room(w.room()), cells(w.cells(), 0));
            case Write.GrantFloor w -> {
                require(
                        w.cueMs() >= 0 && w.cueMs() <= Notice.MAX_CUE_MS,
                        "a cue is from 0 to " + Notice.MAX_CUE_MS + " ms ahead");
                yield new Write.GrantFloor(
                        Names.room(w.room()),
                        person(w.speaker()),
                        grant(w.expectedGrant()),
                        w.cueMs(),
                        revision(w.expectedRevision()));
            }
            case Write.SetStage w ->
                new Write.SetStage(
                        Names.room(w.room()),
                        voices(w.voices()),
                        grant(w.expectedGrant()),
                        revision(w.expectedRevision()));
            case Write.RevokeFloor w ->
                new Write.RevokeFloor(Names.room(w.room()), grant(w.expectedGrant()), revision(w.expectedRevision()));
            case Write.RemoveParticipant w ->
                new Write.RemoveParticipant(Names.room(w.room()), person(w.participant()));
            case Write.SendMessage w -> message(w);
            case Write.LowerHands w ->
                new Write.LowerHands(Names.room(w.room()), w.participant().isEmpty() ? "" : person(w.participant()));
            case Write.PutNode w -> new Write.PutNode(node(w.node()));
            case Write.RemoveNode w -> new Write.RemoveNode(Names.node(w.name()));
            case Write.PutCell w -> {
                require(w.weight() >= 0 && w.weight() <= MAX_WEIGHT, "a weight is from 0 to " + MAX_WEIGHT);
                yield new Write.PutCell(Names.cell(w.name()), w.weight());
            }
            case Write.RemoveCell w -> new Write.RemoveCell(Names.cell(w.name()));
            case Write.Drain w -> {
                require(w.withinMs() >= 0 && w.withinMs() <= MAX_DRAIN_MS, "a drain takes from 0 to 24 hours");
                yield new Write.Drain(
                        w.target(),
                        target(w.target(), w.name()),
                        w.withinMs(),
                        w.force(),
                        revision(w.expectedRevision()));
            }
            case Write.CancelDrain w ->
                new Write.CancelDrain(w.target(), target(w.target(), w.name()), revision(w.expectedRevision()));
            case Write.PutWebhook w -> new Write.PutWebhook(webhook(w.name()), url(w.url()));
            case Write.FoundCluster w -> w;
            case Write.RaiseLevel w -> {
                require(w.level() >= Levels.FIRST, "levels start at " + Levels.FIRST);
                yield new Write.RaiseLevel(w.cell().isEmpty() ? "" : Names.cell(w.cell()), w.level());
            }
            case Write.FenceBroker w -> new Write.FenceBroker(Names.node(w.name()));
            case Write.RetireTokenKey w -> {
                require(
                        w.thumbprint().matches("[A-Za-z0-9_-]{43}"),
                        "a key's thumbprint is its SHA-256 by RFC 7638, in 43 characters of base64url");
                yield w;
            }
            case Write.RemoveWebhook w -> new Write.RemoveWebhook(webhook(w.name()));
        };
    }

    private static Write.SendMessage message(Write.SendMessage given) {
        require(given.text().isEmpty() || given.binary().length == 0, "a message has text or binary, and not both");
        require(UTF_8.newEncoder().canEncode(given.text()), "a message's text is broken Unicode");
        require(given.captureAtMs() >= 0, "capture_at_ms cannot be negative");
        byte[] data = given.data();
        RoomMessage.check(given.topic(), data);
        return new Write.SendMessage(
                Names.room(given.room()), given.topic(), "", data, given.captureAtMs(), given.retain());
    }

    private static String person(String name) {
        require(
                !name.equals(Names.STAGE),
                "the name " + Names.STAGE
                        + " is reserved. Set the room's stage to give it the floor, or revoke the floor to end it");
        return Names.participant(name);
    }

    private static List<StageVoice> voices(List<StageVoice> given) {
        require(!given.isEmpty(), "a stage needs a voice; to end it, revoke the floor");
        require(
                given.size() <= Stage.MAX_VOICES,
                given.size() + " voices are too many; a stage has at most " + Stage.MAX_VOICES);
        List<StageVoice> voices = given.stream()
                .map(voice -> new StageVoice(person(voice.participant()), voice.gainDb(), voice.muted()))
                .toList();
        require(
                voices.stream().map(StageVoice::participant).distinct().count() == voices.size(),
                "a participant is named twice");
        require(
                voices.stream()
                        .allMatch(voice ->
                                voice.gainDb() >= StageVoice.MIN_GAIN_DB && voice.gainDb() <= StageVoice.MAX_GAIN_DB),
                "a gain is from " + StageVoice.MIN_GAIN_DB + " to " + StageVoice.MAX_GAIN_DB + " dB");
        return voices;
    }

    private static Node node(Node node) {
        Names.node(node.name());
        Places.check(node);
        require(!node.roles().isEmpty(), "a node needs a role");
        require(node.roles().stream().distinct().count() == node.roles().size(), "a role is named twice");
        require(
                !node.has(Role.RECORDER) || node.roles().size() == 1,
                "a recorder has no other role; give it a node of its own");
        if (node.has(Role.VOICE) || node.has(Role.BRIDGE) || node.has(Role.DIRECTORY) || node.has(Role.RECORDER)) {
            Names.cell(node.cell());
        } else {
            require(
                    node.cell().isEmpty(),
                    "only a voice server, a bridge, a recorder or a directory member has a cell");
        }
        require(
                !Joined.isName(node.name()) || node.roles().equals(List.of(Role.VOICE)),
                "only a voice server can have the name of one that joined");
        require(node.seats() >= 0 && node.drainByMs() >= 0, "seats and deadlines cannot be negative");
        require(node.seats() > 0 || !node.has(Role.VOICE), "a voice server needs seats");
        int port = node.address().port();
        require(port > 0 && port <= 0xffff - 7, "a node's first port is from 1 to 65528, since it takes eight");
        require(
                node.hasSoundAddresses(),
                "other_addresses takes one address, in the other IP family and with the same port");
        require(
                node.hasSoundPrivateAddress(),
                "private_address takes an IP address, with no port, in the family of the address");
        return node;
    }

    private static List<String> cells(List<String> cells, int keptBytes) {
        List<String> names = cells.stream().map(Names::cell).distinct().toList();
        require(
                names.stream().mapToInt(name -> name.length() + 1).sum() <= MAX_CELL_LIST_BYTES - keptBytes,
                "a room's cells take more than " + (MAX_CELL_LIST_BYTES - keptBytes)
                        + " characters; name none to allow all");
        return names;
    }

    /** They share the command's space with the room's cells. */
    private static List<String> reactions(List<String> given, List<String> cells) {
        List<String> names = given.stream().map(Names::reaction).toList();
        require(names.size() <= ReactionNames.MOST, "a room has at most " + ReactionNames.MOST + " reactions");
        require(names.stream().distinct().count() == names.size(), "a reaction is named twice");
        require(
                names.isEmpty()
                        || Stream.concat(names.stream(), cells.stream())
                                        .mapToInt(name -> name.getBytes(StandardCharsets.UTF_8).length + 1)
                                        .sum()
                                <= MAX_CELL_LIST_BYTES,
                "a room's reactions and cells take more than " + MAX_CELL_LIST_BYTES + " bytes together");
        return names;
    }

    private static String url(String text) {
        require(
                text.length() <= MAX_URL_LENGTH && text.matches("[!-~]*"),
                "a webhook's URL has at most " + MAX_URL_LENGTH + " ASCII characters");
        require(text.matches("https?://.*"), text + " is not a URL such as https://host/path");
        URI url = URI.create(text);
        require(
                url.getHost() != null && url.getUserInfo() == null && url.getPort() <= 0xffff,
                "a webhook's URL is http or https, with a host and no user");
        return text;
    }

    private static String webhook(String name) {
        require(WEBHOOK_NAME.matcher(name).matches(), "a webhook's name is 1 to 40 letters, digits, '.', '_' or '-'");
        return name;
    }

    private static String target(Write.Target target, String name) {
        return target == Write.Target.NODE ? Names.node(name) : Names.cell(name);
    }

    private static String roomOrNone(String name) {
        return name.isEmpty() ? "" : Names.room(name);
    }

    private static long grant(long expected) {
        require(expected >= Write.ANY_GRANT, "a grant cannot be negative");
        return expected;
    }

    private static long revision(long expected) {
        require(expected >= Write.ANY_REVISION, "a revision cannot be negative");
        return expected;
    }

    private static int upTo(int max, int value, String field) {
        require(value >= 0 && value <= max, field + " is from 1 to " + max + ", or 0 for no limit");
        return value;
    }

    private static int limit(int limit, int max) {
        require(limit >= 1 && limit <= max, "the limit is from 1 to " + max);
        return limit;
    }

    private static void require(boolean holds, String cause) {
        if (!holds) {
            throw new IllegalArgumentException(cause);
        }
    }
}
