package com.stagecast.relay.server.node;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.edge.http.AnyOrigin;
import com.stagecast.relay.edge.http.Refusals;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Does for the room page what an application's backend would: it gives each visitor a token of their own, and grants
 * the floor to whoever asks and was not removed. A speaker's token is the invitation to that one room. It needs the
 * cluster's token key.
 */
final class DemoBackend implements AutoCloseable {
    /** The page ends each name with a tag: four characters for the browser, and two for the tab. */
    private static final Pattern TAG = Pattern.compile(" (#[0-9a-z]{4})[0-9a-z]{2}$");

    private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
    private final ClusterDir dir;
    private final Tokens tokens;
    private final MachineLoop loop;
    private final CatalogFeed feed;
    private final Catalog catalog;
    private @Nullable ApiClient api;

    /** The mesh is the voice server's, which runs on that loop. */
    DemoBackend(ClusterDir dir, Tokens tokens, MachineLoop loop, Mesh mesh, Routes routes) {
        this.dir = dir;
        this.tokens = tokens;
        this.loop = loop;
        feed = mesh.feed();
        catalog = mesh.catalog();
        routes.add("GET", "/demo", _ -> Response.empty(204).now());
        add(new AnyOrigin(routes), "/demo/tokens", this::admit);
        add(new AnyOrigin(routes), "/demo/floor", this::moveFloor);
    }

    @Override
    public synchronized void close() {
        calls.shutdownNow();
        if (api != null) {
            api.close();
        }
    }

    private void add(AnyOrigin routes, String path, BiFunction<Claims, Request, Response> action) {
        routes.addPreflight(path, "*/*");
        routes.add("POST", path, request -> CompletableFuture.supplyAsync(() -> authorise(request, action), calls));
    }

    private Response authorise(Request request, BiFunction<Claims, Request, Response> action) {
        try {
            String token = Objects.requireNonNullElse(request.bearer(), "");
            return action.apply(tokens.verify(token, System.currentTimeMillis()), request);
        } catch (Tokens.BadTokenException e) {
            return Refusals.of(Reason.BAD_TOKEN, 0);
        } catch (IllegalArgumentException e) {
            return Response.text(400, Objects.toString(e.getMessage()));
        }
    }

    /** The visitor's token has the invitation's dates, so only an invitation from after a removal undoes that. */
    private Response admit(Claims invitation, Request request) {
        String name = Names.participant(Objects.requireNonNullElse(request.query("name"), ""));
        if (invitation.access() == Claims.Access.ADMIN) {
            return Refusals.of(Reason.WRONG_ROLE, 0);
        }
        Claims visitor = new Claims(
                name, invitation.room(), invitation.access(), invitation.issuedAtMs(), invitation.expiresAtMs());
        return refusalOf(visitor).orElseGet(() -> Response.text(200, mint(visitor)));
    }

    private Optional<Response> refusalOf(Claims visitor) {
        return whyBarred(visitor)
                .flatMap(reason -> reason == Reason.NO_SUCH_ROOM ? openRoom(visitor) : Optional.of(reason))
                .map(reason -> Refusals.of(reason, 0));
    }

    /** Goes by this node's catalog, as a join does, and so needs no registry. */
    private Optional<Reason> whyBarred(Claims visitor) {
        if (visitor.isExpired(System.currentTimeMillis())) {
            return Optional.of(Reason.TOKEN_EXPIRED);
        }
        CompletableFuture<Optional<Reason>> verdict = new CompletableFuture<>();
        loop.post(() -> feed.whenCurrent(
                isCurrent -> verdict.complete(isCurrent ? judge(visitor) : Optional.of(Reason.UNAVAILABLE))));
        return verdict.join();
    }

    private Optional<Reason> judge(Claims visitor) {
        Room room = catalog.room(visitor.room());
        if (room == null) {
            return Optional.of(Reason.NO_SUCH_ROOM);
        }
        boolean isRemoved = catalog.removedParticipants(room.id()).stream()
                .map(RemovedParticipant::participant)
                .filter(removed -> browserOf(removed).equals(browserOf(visitor.participant())))
                .anyMatch(removed -> catalog.isRemoved(room.id(), removed, visitor.issuedAtMs()));
        return isRemoved ? Optional.of(Reason.REMOVED) : Optional.empty();
    }

    private static String browserOf(String participant) {
        Matcher tag = TAG.matcher(participant);
        return tag.find() ? tag.group(1) : participant;
    }

    /** A speaker's invitation opens its room, unless that has ended since the invitation was made. */
    private Optional<Reason> openRoom(Claims invitation) {
        long after = -1;
        for (long next = 0; next > after; ) {
            after = next;
            Read.ListEvents read = new Read.ListEvents(invitation.room(), after, RequestChecks.MAX_PAGE);
            if (!(api().call(read) instanceof Answer.Ok<Read.EventPage> page)) {
                return Optional.of(Reason.UNAVAILABLE);
            } else if (page.value().events().stream()
                    .anyMatch(each -> each.type() == Event.Type.ROOM_ENDED && each.atMs() >= invitation.issuedAtMs())) {
                return Optional.of(Reason.ROOM_ENDED);
            }
            next = page.value().next();
        }
        if (invitation.access() != Claims.Access.SPEAKER) {
            return Optional.of(Reason.NO_SUCH_ROOM);
        }
        return api().call(new Write.CreateRoom(invitation.room())) instanceof Answer.Failed<?> failed
                        && failed.problem() != Problem.ALREADY_EXISTS
                ? Optional.of(Reason.UNAVAILABLE)
                : Optional.empty();
    }

    /** Whoever holds the floor may give it back, even with a token that has expired since. */
    private Response moveFloor(Claims visitor, Request request) {
        String release = request.query("release");
        if (visitor.access() != Claims.Access.SPEAKER) {
            return Refusals.of(Reason.WRONG_ROLE, 0);
        } else if (release != null) {
            return respond(release(visitor, Long.parseLong(release)));
        }
        return refusalOf(visitor)
                .or(() -> answerWithoutGrant(visitor))
                .orElseGet(() -> respond(grant(visitor, request.query("turn"))));
    }

    private Optional<Response> answerWithoutGrant(Claims visitor) {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(catalog.room(visitor.room())), loop::post)
                .join()
                .map(room -> answerWithoutGrant(room, visitor.participant()));
    }

    /** A grant would end a stage for all its voices, or cut short the cue of the very visitor who asks. */
    private static @Nullable Response answerWithoutGrant(Room room, String participant) {
        Stage stage = room.stageWithFloor();
        Stage.Voice voice = stage.voice(participant);
        if (voice != null) {
            return Response.text(200, Long.toString(voice.grant()));
        } else if (!stage.isEmpty()) {
            return Response.text(409, "stage_on_air: a stage has the floor");
        }
        boolean isCued = room.notice().isCued() && room.floor().speaker().equals(participant);
        return isCued ? Response.text(200, Long.toString(room.floor().grant())) : null;
    }

    private static Response respond(Answer<RoomInfo> answer) {
        return switch (answer) {
            case Answer.Ok<RoomInfo> ok ->
                Response.text(200, Long.toString(ok.value().floor().grant()));
            case Answer.Failed<RoomInfo> failed ->
                failed.problem().isRetryable()
                        ? Refusals.of(Reason.UNAVAILABLE, 0)
                        : Response.text(409, failed.message());
        };
    }

    /** A turn is granted once, however often the page has to ask. */
    private Answer<RoomInfo> grant(Claims visitor, @Nullable String turn) {
        CompletableFuture<Answer<RoomInfo>> answer = new CompletableFuture<>();
        Write.GrantFloor write = new Write.GrantFloor(visitor.room(), visitor.participant());
        api().call(turn == null ? "" : "room-page " + turn, write, answer::complete);
        return answer.join();
    }

    /** Ends only the visitor's own grant. That is 0 from a page that never learnt whether it got one. */
    private Answer<RoomInfo> release(Claims visitor, long grant) {
        Answer<RoomInfo> now = api().call(new Read.GetRoom(visitor.room()));
        if (now instanceof Answer.Ok<RoomInfo> ok) {
            Floor floor = ok.value().floor();
            if (floor.speaker().equals(visitor.participant()) && (grant == 0 || grant == floor.grant())) {
                return ok.value().cueAtMs() == 0
                        ? api().call(new Write.RevokeFloor(visitor.room(), floor.grant()))
                        : callOffCue(ok.value());
            }
        }
        return now;
    }

    /** A cued visitor does not hold the floor yet, so it stays with whoever does. */
    private Answer<RoomInfo> callOffCue(RoomInfo room) {
        Answer<Read.Overview> answer = api().call(new Read.GetOverview(room.name(), 0, 1));
        if (!(answer instanceof Answer.Ok<Read.Overview> ok)
                || ok.value().rooms().isEmpty()) {
            return new Answer.Failed<>(Problem.UNAVAILABLE, "the room's holder is not known");
        }
        Read.Holder holder = ok.value().rooms().getFirst().holder();
        long grant = room.floor().grant();
        if (!holder.stage().isEmpty()) {
            return api().call(new Write.SetStage(room.name(), holder.stage(), grant));
        }
        // The cue may have come due meanwhile.
        return holder.speaker().isEmpty()
                        || holder.speaker().equals(room.floor().speaker())
                ? api().call(new Write.RevokeFloor(room.name(), grant))
                : api().call(new Write.GrantFloor(room.name(), holder.speaker(), grant));
    }

    private synchronized ApiClient api() {
        try {
            if (api == null) {
                api = new ApiClient(dir.apiUrls(), this::adminToken, dir.authorityFile());
            }
            return api;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String adminToken() {
        long nowMs = System.currentTimeMillis();
        return mint(new Claims("room-page", "", Claims.Access.ADMIN, nowMs, nowMs + 60_000));
    }

    private String mint(Claims claims) {
        try {
            return dir.minter().mint(claims);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
