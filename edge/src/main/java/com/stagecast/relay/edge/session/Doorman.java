package com.stagecast.relay.edge.session;

import com.stagecast.relay.core.Suspects;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a host that shows bad speakers' tokens from taking the turns of others. Speakers stay out of the listeners' admission
 * queue, which stands still when the seats are gone. Call it on the voice server's thread.
 */
public final class Doorman {
    private static final int RETRY_MS = 1000;

    private final Env env;
    private final Suspects suspects = new Suspects();

    public Doorman(Env env) {
        this.env = env;
    }

    /** Either refuses the client, or has the opener ask for its session. */
    public void admit(InetSocketAddress remote, Client client, Consumer<Client> opener) {
        Address from = Address.of(remote);
        if (!suspects.admits(from, env.nowNs())) {
            env.counters().dropped("suspect_host").increment();
            client.onEnded(Reason.OVERLOADED, RETRY_MS);
            return;
        }
        opener.accept(new Client() {
            @Override
            public void onOpened(Session session, String answer) {
                suspects.onChecked(from, true);
                client.onOpened(session, answer);
            }

            @Override
            public void onSurvey() {
                client.onSurvey();
            }

            @Override
            public void onChanged() {
                client.onChanged();
            }

            @Override
            public void onEnded(@Nullable Reason reason, int retryMs) {
                if (reason == Reason.BAD_TOKEN) {
                    suspects.onChecked(from, false);
                }
                client.onEnded(reason, retryMs);
            }
        });
    }
}
