package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Suspects;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.function.Consumer;

/** Checks the token and the pass in each speaker's hello, a bounded number at a time, and refuses those that fail. */
final class Authentication {
    private static final int MAX_CHECKING = 256;

    private final NodeContext context;
    private final Env env;
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Lease lease;
    private final Statuses statuses;
    private final LongTokens longTokens;
    private final Admitter admitter;
    private final Suspects forgers = new Suspects();
    private int checking;

    /** Takes a speaker whose hello has passed. */
    interface Admitter {
        void connect(Session session, SpeakMessage.Hello hello, long room, Claims claims, boolean sureOfRoom);
    }

    Authentication(
            NodeContext context, Mesh mesh, Lease lease, Statuses statuses, LongTokens longTokens, Admitter admitter) {
        this.context = context;
        this.env = context.env();
        this.catalog = mesh.catalog();
        this.feed = mesh.feed();
        this.lease = lease;
        this.statuses = statuses;
        this.longTokens = longTokens;
        this.admitter = admitter;
    }

    void onHello(Acceptor.Hello opened, Consumer<Boolean> onChecked) {
        SpeakMessage.Hello hello = SpeakMessage.Hello.read(new Reader(opened.body()));
        if (hello.tokenBytes() == 0) {
            check(opened.session(), hello, onChecked);
        } else if (hello.tokenBytes() <= SpeakMessage.MAX_TOKEN_BYTES) {
            onChecked.accept(true); // its turn in the queue must not last for as long as a stranger likes
            awaitToken(opened.session(), hello);
        } else {
            onChecked.accept(false);
            statuses.refuse(opened.session(), Reason.BAD_TOKEN);
        }
    }

    private void awaitToken(Session session, SpeakMessage.Hello hello) {
        if (forgers.admits(session.peer(), env.nowNs())) {
            longTokens.await(
                    session,
                    hello,
                    whole -> check(session, whole, passed -> forgers.onChecked(session.peer(), passed)));
        } else {
            statuses.refuse(session, Reason.OVERLOADED);
        }
    }

    private void check(Session session, SpeakMessage.Hello hello, Consumer<Boolean> onChecked) {
        if (checking >= MAX_CHECKING) { // its speaker calls again
            statuses.refuse(session, Reason.OVERLOADED);
            onChecked.accept(true); // or its turn in the queue would never end
            return;
        }
        long wallMs = env.wallMs();
        checking++;
        env.offload(() -> SpeakerCheck.of(context, hello, wallMs), SpeakerCheck.FAILED, check -> {
            onChecked.accept(check.bearer().claims() != null);
            feed.whenCurrent(isCurrent -> judge(session, hello, isCurrent ? check : SpeakerCheck.UNJUDGED));
        });
    }

    private void judge(Session session, SpeakMessage.Hello hello, SpeakerCheck check) {
        checking--;
        // The registry acknowledges a name's next room only once every lease that lacks the last one's end is over.
        boolean isSureOfRoom = check.isSureOfRoom() || lease.isHeld(env.nowNs());
        switch (check.judge(catalog)) {
            case Bearer.Refused(Reason reason) -> {
                // Cut off, this broker may know the name from an ended room, and a removal from that one.
                boolean inDoubt = reason == Reason.REMOVED && !isSureOfRoom;
                statuses.refuse(session, inDoubt ? Reason.UNAVAILABLE : reason);
            }
            case Bearer.Admitted(long room, Claims claims) ->
                admitter.connect(session, hello, room, dated(room, claims), isSureOfRoom);
        }
    }

    /** With no lease, or no word of the registry, this broker may lack a removal that the token came after, so then the token's own date stands. */
    private Claims dated(long room, Claims claims) {
        boolean isInformed = lease.isHeld(env.nowNs()) && catalog.isUpToDate();
        long datedMs = isInformed ? catalog.admitsFromMs(room, claims.participant()) : claims.issuedAtMs();
        return new Claims(claims.participant(), claims.room(), claims.access(), datedMs, claims.expiresAtMs());
    }
}
