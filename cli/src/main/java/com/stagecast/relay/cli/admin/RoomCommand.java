package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.protocol.name.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "room", description = "Create, inspect and end rooms.")
public final class RoomCommand {
    @Command(description = "Open a room.")
    void create(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Option(
                            names = "--cells",
                            split = ",",
                            paramLabel = "CELL",
                            description = "Where listeners may sit (default: any cell).")
                    @Nullable
                    List<String> cells,
            @Option(
                            names = "--handoff",
                            defaultValue = "barrier",
                            paramLabel = "MODE",
                            description = "barrier (the default) or fast.")
                    RoomInfo.Handoff handoff,
            @Option(
                            names = "--region",
                            defaultValue = "",
                            paramLabel = "REGION",
                            description = "Where its speakers are.")
                    String region,
            @Option(
                            names = "--tier",
                            defaultValue = "standard",
                            paramLabel = "TIER",
                            description =
                                    "standard (the default), or main to protect it from other rooms' load from the start.")
                    Tier tier,
            @Option(names = "--record", description = "Record it from the start.") boolean record,
            @Option(
                            names = "--empty-timeout-s",
                            defaultValue = "0",
                            paramLabel = "S",
                            description = "End it when it has had no listener and no speaker for this long.")
                    int emptyTimeoutS,
            @Option(
                            names = "--max-listeners",
                            defaultValue = "0",
                            paramLabel = "N",
                            description = "Refuse listeners beyond this many.")
                    int maxListeners,
            @Option(
                            names = "--reactions",
                            split = ",",
                            paramLabel = "NAME",
                            description = "What listeners can react with (default: clap, heart, laugh, like and wow).")
                    @Nullable
                    List<String> reactions)
            throws IOException {
        api.run(new Write.CreateRoom(
                room,
                Objects.requireNonNullElse(cells, List.of()),
                handoff,
                region,
                tier,
                record,
                emptyTimeoutS,
                maxListeners,
                Objects.requireNonNullElse(reactions, List.of())));
    }

    @Command(description = "List every room.")
    void list(@Mixin Api api) throws IOException {
        List<RoomInfo> rooms = new ArrayList<>();
        String after = "";
        do {
            Read.RoomPage page = api.call(new Read.ListRooms(after, RequestChecks.MAX_PAGE));
            rooms.addAll(page.rooms());
            after = page.next();
        } while (!after.isEmpty());
        api.print(rooms);
    }

    @Command(description = "Show a room and its floor.")
    void show(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Read.GetRoom(room));
    }

    @Command(description = "End a room, and disconnect everybody in it.")
    void end(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Write.EndRoom(room));
    }

    @Command(description = "Set the cells where a room's listeners may sit; none means any.")
    void assign(
            @Mixin Api api,
            @Parameters(index = "0", paramLabel = "ROOM") String room,
            @Parameters(index = "1..*", paramLabel = "CELL") @Nullable List<String> cells)
            throws IOException {
        api.run(new Write.AssignCells(room, Objects.requireNonNullElse(cells, List.of())));
    }

    @Command(description = "Count a room's listeners, cell by cell.")
    void counts(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Read.GetCounts(room));
    }

    @Command(description = "Show what a room's listeners have got in the last minute, by their own reports.")
    void quality(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Read.GetQuality(room));
    }

    @Command(description = "List a room's listeners, with a line for each cell in which one has a seat.")
    void listeners(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        List<Read.Listener> listeners = new ArrayList<>();
        SortedSet<String> silentCells = new TreeSet<>();
        String after = "";
        do {
            Read.ListenerPage page = api.call(new Read.ListListeners(room, after, RequestChecks.MAX_LISTENER_PAGE));
            listeners.addAll(page.listeners());
            silentCells.addAll(page.silentCells());
            after = page.next();
        } while (!after.isEmpty());
        api.print(listeners);
        if (!silentCells.isEmpty()) {
            api.note(
                    "These cells did not answer, so their listeners may be missing: " + String.join(", ", silentCells));
        }
    }

    @Command(description = "Show a listener's newest assignment, and each of its seats.")
    void find(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "PARTICIPANT") String participant)
            throws IOException {
        api.run(new Read.GetAssignment(room, participant));
    }

    @Command(description = "Say why a listener cannot hear.")
    void why(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "PARTICIPANT") String participant)
            throws IOException {
        api.run(new Read.Diagnose(room, participant));
    }

    @Command(description = "Remove a participant, and void the tokens that they have for the room.")
    void remove(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "PARTICIPANT") String participant)
            throws IOException {
        api.run(new Write.RemoveParticipant(room, participant));
        api.note("Removed, whether present or not. Only a token dated over a minute from now admits them.");
    }

    @Command(description = "Show the totals of a room's reactions.")
    void reactions(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Read.GetReactions(room));
    }

    @Command(description = "List a room's raised hands, in the order in which they were raised.")
    void hands(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        List<Read.Hand> hands = new ArrayList<>();
        SortedSet<String> silentCells = new TreeSet<>();
        String after = "";
        do {
            Read.HandPage page = api.call(new Read.ListHands(room, after, RequestChecks.MAX_LISTENER_PAGE));
            hands.addAll(page.hands());
            silentCells.addAll(page.silentCells());
            after = page.next();
        } while (!after.isEmpty());
        api.print(hands);
        if (!silentCells.isEmpty()) {
            api.note("These cells did not answer, so their hands may be missing: " + String.join(", ", silentCells));
        }
    }

    @Command(name = "lower-hand", description = "Lower a participant's hand.")
    void lowerHand(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Parameters(paramLabel = "PARTICIPANT") String participant)
            throws IOException {
        api.run(new Write.LowerHands(room, Names.participant(participant)));
    }

    @Command(name = "lower-hands", description = "Lower all of a room's hands.")
    void lowerHands(@Mixin Api api, @Parameters(paramLabel = "ROOM") String room) throws IOException {
        api.run(new Write.LowerHands(room));
    }

    @Command(description = "Show who has come and gone since a cursor.")
    void presence(
            @Mixin Api api,
            @Parameters(paramLabel = "ROOM") String room,
            @Option(
                            names = "--cursor",
                            defaultValue = "",
                            paramLabel = "CURSOR",
                            description = "From the last call (default: now).")
                    String cursor)
            throws IOException {
        api.run(new Read.ListPresence(room, cursor));
    }
}
