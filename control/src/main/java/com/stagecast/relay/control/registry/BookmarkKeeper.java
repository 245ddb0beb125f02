package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Puts brokers' {@link FiledBookmark}s in the log, and tells them what it has. They ask until that is what they sent. */
final class BookmarkKeeper {
    private final RegistryState state;
    private final Proposer proposer;
    private final BooleanSupplier leadsWithWholeLog;

    BookmarkKeeper(RegistryState state, Proposer proposer, BooleanSupplier leadsWithWholeLog) {
        this.state = state;
        this.proposer = proposer;
        this.leadsWithWholeLog = leadsWithWholeLog;
    }

    void onMessage(Link from, Reader in) {
        Node broker = state.catalog().node(from.node());
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers file bookmarks");
        }
        List<FiledBookmark> sent = FiledBookmark.readMessage(in);
        if (broker != null && leadsWithWholeLog.getAsBoolean()) {
            sent.stream()
                    .filter(each -> state.bookmarks().lacks(broker.lane(), each))
                    .forEach(each -> proposer.propose(new Command.File(broker.lane(), each)));
            FiledBookmark.send(sent.stream().map(each -> state.bookmarks().of(broker.lane(), each.room())), from::send);
        }
    }
}
