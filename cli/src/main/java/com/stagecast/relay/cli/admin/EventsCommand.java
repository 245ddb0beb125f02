package com.stagecast.relay.cli.admin;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.StandardOutput;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RequestChecks;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "events", description = "Print room and floor events.")
public final class EventsCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Mixin
    private final Api api = new Api();

    @Option(names = "--room", description = "Only this room's.")
    private String room = "";

    @Option(names = "--after", paramLabel = "ID", description = "Only those after this event.")
    private long after;

    @Option(names = "--follow", description = "Go on printing new ones.")
    private boolean follow;

    @Option(names = "--reactions", description = "The totals of reactions too.")
    private boolean reactions;

    @Override
    public Integer call() throws IOException {
        while (true) {
            Read.EventPage page = api.call(new Read.ListEvents(
                    room, after, RequestChecks.MAX_PAGE, reactions ? Read.ListEvents.ALL : Read.ListEvents.MIXES));
            if (page.missed()) {
                api.note(
                        page.next() < after
                                ? "There has been no event " + after + "."
                                : "Some events after " + after + " are no longer kept.");
            }
            if (!page.events().isEmpty()) {
                api.print(page.events());
            }
            if (page.next() == after) {
                if (!follow) {
                    return 0;
                }
                if (StandardOutput.closesWithin(POLL_INTERVAL)) {
                    throw new Failure(StandardOutput.BROKEN);
                }
            }
            after = page.next();
        }
    }
}
