package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes RTP registrations outlive their node's process, of whose end an encoder learns nothing. Each is kept with its
 * newest receipt, and the next run shows that as a browser would, so it is judged as any speaker who comes back.
 */
public final class Registrations {
    private static final Set<Reason> PASSING = Set.of(Reason.UNAVAILABLE, Reason.OVERLOADED, Reason.NO_SUCH_ROOM);
    private static final long RESTORE_AGAIN_NS = 250 * Timing.MS;

    /** A caster is better on air without a working disk than kept waiting for it. */
    private static final long WAIT_FOR_DISK_NS = Timing.SECOND;

    private final Env env;
    private final RtpPort port;
    private final Resources resources;
    private final Timers timers;
    private final Ledger ledger;
    private final Map<Integer, Registration> bySsrc = new LinkedHashMap<>();

    public Registrations(Env env, RtpPort port, Resources resources, Timers timers, Ledger.Store store) {
        this.env = env;
        this.port = port;
        this.resources = resources;
        this.timers = timers;
        ledger = new Ledger(env, store, this::lines);
        for (Ledger.Line line : ledger.found()) {
            Registration registration = add(line.ssrc(), line.session(), line.speaker());
            registration.line = line;
            restore(registration, line);
        }
    }

    /** As {@link RtpPort#register}. */
    public void register(int ssrc, boolean twin, String token, Client client) {
        port.register(ssrc, twin, token, new Attempt(ssrc, twin, token, client));
    }

    private List<Ledger.Line> lines() {
        return bySsrc.values().stream()
                .map(each -> each.line)
                .filter(Objects::nonNull)
                .toList();
    }

    private Registration add(int ssrc, String name, String speaker) {
        Registration registration = new Registration(ssrc, name, speaker);
        bySsrc.put(ssrc, registration);
        resources.add(registration, "", name);
        timers.after(Renewal.SOONEST_MS * Timing.MS, registration::keepFresh);
        return registration;
    }

    private void restore(Registration registration, Ledger.Line line) {
        if (registration.ended || registration.live != null) {
            return;
        } else if (env.wallMs() - line.renewedMs() > RtpPort.FORGET_AFTER_NS / Timing.MS) {
            registration.end(null, 0);
            return;
        }
        port.restore(line.ssrc(), line.twin(), line.credential(), () -> registration.ended, new Client() {
            private boolean opened;

            @Override
            public void onOpened(Session session, String answer) {
                opened = true;
                registration.onLive(session, line.twin(), line.credential());
                registration.keep(() -> {});
            }

            @Override
            public void onEnded(@Nullable Reason reason, int retryMs) {
                if (!opened && reason != null && PASSING.contains(reason)) {
                    timers.after(RESTORE_AGAIN_NS, () -> restore(registration, line));
                } else if (opened || registration.live == null) {
                    registration.end(reason, retryMs);
                }
            }
        });
    }

    /** One request to register. */
    private final class Attempt implements Client {
        private final int ssrc;
        private final boolean twin;
        private final String token;
        private final Client client;
        private @Nullable Registration registration;
        private boolean answered;

        Attempt(int ssrc, boolean twin, String token, Client client) {
            this.ssrc = ssrc;
            this.twin = twin;
            this.token = token;
            this.client = client;
        }

        @Override
        public void onOpened(Session session, String answer) {
            String speaker = session.status().room() + "/" + session.status().participant();
            Registration former = bySsrc.get(ssrc);
            if (former != null && !former.speaker.equals(speaker)) { // it had yet to be restored
                former.end(Reason.REPLACED, 0);
            }
            Registration own = former == null || former.ended ? add(ssrc, resources.newName(), speaker) : former;
            registration = own;
            own.onLive(session, twin, token);
            own.keep(() -> answer(own));
            timers.after(WAIT_FOR_DISK_NS, () -> answer(own));
        }

        private void answer(Registration own) {
            if (!answered) {
                answered = true;
                if (own.ended) {
                    client.onEnded(Reason.UNAVAILABLE, 0);
                } else {
                    client.onOpened(own, "");
                }
            }
        }

        @Override
        public void onChanged() {
            client.onChanged();
        }

        @Override
        public void onEnded(@Nullable Reason reason, int retryMs) {
            answered = true;
            if (registration != null) {
                registration.end(reason, retryMs);
            }
            client.onEnded(reason, retryMs);
        }
    }

    private final class Registration implements Session {
        final int ssrc;
        final String name;
        final String speaker;
        Ledger.@Nullable Line line;

        /** Null until it has been restored. */
        @Nullable
        Session live;

        boolean ended;
        private boolean twin;
        private String token = "";

        Registration(int ssrc, String name, String speaker) {
            this.ssrc = ssrc;
            this.name = name;
            this.speaker = speaker;
        }

        void onLive(Session session, boolean isTwin, String shown) {
            if (ended) {
                session.close();
            } else {
                live = session;
                twin = isTwin;
                token = Credential.parse(shown).token();
            }
        }

        void keepFresh() {
            if (!ended) {
                keep(() -> {});
                timers.after(Renewal.SOONEST_MS * Timing.MS, this::keepFresh);
            }
        }

        void keep(Runnable then) {
            String vouchedFor = token;
            renew((receipt, pass) -> {
                if (vouchedFor.equals(token)) {
                    String credential = token + Credential.SEPARATOR + Credential.encode(receipt, pass);
                    line = new Ledger.Line(ssrc, twin, name, speaker, env.wallMs(), credential);
                    ledger.save(_ -> then.run());
                }
            });
        }

        void end(@Nullable Reason reason, int retryMs) {
            if (!ended) {
                ended = true;
                bySsrc.remove(ssrc, this);
                ledger.save(_ -> {});
                Objects.requireNonNull(resources.find(name)).onEnded(reason, retryMs);
            }
        }

        @Override
        public Status status() {
            return live == null ? Status.ofSpeaker(0, "", true, false, false, false, false, 0) : live.status();
        }

        @Override
        public void renew(Renewed done) {
            if (live != null) {
                live.renew(done);
            }
        }

        @Override
        public void close() {
            if (live != null) {
                live.close();
            }
            end(null, 0);
        }

        @Override
        public void closeForGood(Consumer<Boolean> done) {
            close();
            ledger.save(done);
        }
    }
}
