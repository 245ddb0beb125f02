package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Saves a listener's {@link Resumption}, and starts a listener from an earlier one's. */
final class Resumer {
    private final Env env;
    private final Trust trust;
    private final String token;
    private final Succession succession;
    private final Lines lines;
    private final Search search;
    private @Nullable Resumption restored; // until the first join
    private List<Address> servers = List.of();
    private long rttNs;

    Resumer(Env env, Trust trust, String token, Succession succession, Lines lines, Search search) {
        this.env = env;
        this.trust = trust;
        this.token = token;
        this.succession = succession;
        this.lines = lines;
        this.search = search;
    }

    void restore(String text) {
        Resumption saved = Resumption.restore(text, token, env.wallMs());
        if (saved != null && !saved.room().equals(TokenRoom.of(token))) {
            search.startBeside(saved);
            return;
        }
        if (!text.isEmpty()) {
            succession.begin(env.nowNs()); // even a damaged one says that there was a listener before
        }
        if (saved != null) {
            restored = saved;
            search.resume(saved);
        }
    }

    /** The saved fences would silence another room of the same name, so they wait until a receipt shows which this is. */
    void onWelcome(Reply.Welcome welcome) {
        Reply.Joined joined = welcome.joined();
        if (restored == null || joined == null) {
            return;
        }
        Receipt saved = restored.receipt();
        if (Receipt.read(new Reader(joined.receipt())).room() == saved.room() && trust.accepts(saved.signer())) {
            succession.inherit(restored.fences());
        }
        restored = null;
    }

    /** Keeps the servers' addresses for after their lines have gone. */
    void noteServers() {
        Line server = lines.server();
        if (server != null) {
            servers = lines.bestAddresses();
            rttNs = Math.min(server.rttNs(), server.clock.bestRttNs());
        }
    }

    /** Before the first join it is the one that was restored, so that an application which saves it then loses nothing. */
    String save() {
        Credentials credentials = search.credentials;
        if (!credentials.hasJoined()) {
            return restored == null ? "" : restored.toText();
        }
        Receipt receipt;
        try {
            receipt = Receipt.read(new Reader(credentials.receipt()));
        } catch (MalformedException serversFault) {
            return "";
        }
        noteServers();
        return new Resumption(
                        credentials.token(),
                        env.wallMs(),
                        receipt,
                        credentials.ticket(),
                        rttNs,
                        servers,
                        search.learnedDoors(),
                        succession.fences())
                .toText();
    }
}
