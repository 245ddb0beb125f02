package com.stagecast.relay.edge.session;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sessions that were opened over HTTP, under the secret names that their URLs end in. */
public final class Resources {
    private final Env env;
    private final String node;
    private final Map<String, Resource> byName = new HashMap<>();
    private final Map<Session, Resource> bySession = new HashMap<>();
    private final Map<String, StandingBy> standbys = new HashMap<>();

    /** The sockets that take messages from their sessions' standby. They stay when this node takes a session over. */
    private final Map<String, Client> standbysFollowers = new HashMap<>();

    /** This node's part as a session's standby, and what ends that. */
    public record StandingBy(long room, Session.Rtp rtp, Runnable end) {}

    /** One session, and the status socket that follows it if there is one. */
    public final class Resource {
        private final String name;
        private final Session session;
        private final String iceFragment;
        private @Nullable Client follower;

        private Resource(String name, Session session, String iceFragment) {
            this.iceFragment = iceFragment;
            this.name = name;
            this.session = session;
        }

        public String name() {
            return name;
        }

        public Session session() {
            return session;
        }

        /** The client's ICE user fragment, which it changes to ask for a restart. Empty if it has none. */
        public String iceFragment() {
            return iceFragment;
        }

        public void onSurvey() {
            if (follower != null) {
                follower.onSurvey();
            }
        }

        public void onChanged() {
            if (follower != null) {
                follower.onChanged();
            }
        }

        public void onEnded(@Nullable Reason reason, int retryMs) {
            byName.remove(name);
            bySession.remove(session);
            endStandbysFollower(name);
            if (follower != null) {
                follower.onEnded(reason, retryMs);
                follower = null;
            }
        }
    }

    public Resources(Env env, String node) {
        this.env = env;
        this.node = node;
    }

    public void standBy(String name, StandingBy part) {
        standbys.put(name, part);
    }

    /** Says whether this node stood by for the session. */
    boolean endStandby(String name) {
        StandingBy part = standbys.get(name);
        if (part != null) {
            part.end().run();
        }
        return part != null;
    }

    public void stopStandingBy(String name) {
        standbys.remove(name);
        if (standbysFollowers.containsKey(name)) {
            env.post(() -> endStandbysFollower(name)); // by then a takeover has made the session this node's
        }
    }

    private void endStandbysFollower(String name) {
        Client follower =
                byName.containsKey(name) || standbys.containsKey(name) ? null : standbysFollowers.remove(name);
        if (follower != null) {
            follower.onEnded(null, 0);
        }
    }

    /** Opens, for as long as this node stands by for the session or has taken it over, one that has no seat and no news. */
    public void followStandby(String name, Client follower) {
        StandingBy part = standbys.get(name);
        if (part == null || standbysFollowers.putIfAbsent(name, follower) != null) {
            follower.onEnded(Reason.WRONG_SERVER, 0);
            return;
        }
        follower.onOpened(
                new Session() {
                    @Override
                    public Status status() {
                        return Status.ofListener(part.room(), "", 0, false, Move.NO, 0, OptionalInt.empty());
                    }

                    @Override
                    public Rtp rtp() {
                        return part.rtp();
                    }

                    @Override
                    public void renew(Renewed done) {}

                    @Override
                    public void close() {
                        standbysFollowers.remove(name, follower);
                    }
                },
                "");
    }

    /** A session that is opened again, as a repeated RTP registration is, keeps its name. */
    public Resource add(Session session, String iceFragment) {
        Resource known = bySession.get(session);
        return known != null ? known : add(session, iceFragment, newName(session.standbys()));
    }

    public Resource add(Session session, String iceFragment, String name) {
        Resource resource = new Resource(name, session, iceFragment);
        byName.put(name, resource);
        bySession.put(session, resource);
        return resource;
    }

    /** The client of a session that this node takes over from another. It keeps its name once it is opened. */
    public Client inherit(String name, String iceFragment) {
        return new Client() {
            private @Nullable Resource resource;

            @Override
            public void onOpened(Session session, String answer) {
                resource = add(session, iceFragment, name);
            }

            @Override
            public void onEnded(@Nullable Reason reason, int retryMs) {
                if (resource != null) {
                    resource.onEnded(reason, retryMs);
                }
            }
        };
    }

    /** Empty if it has none. */
    public String nameOf(Session session) {
        Resource resource = bySession.get(session);
        return resource == null ? "" : resource.name;
    }

    /** Whether its client follows its status, and so moves when it is asked to. */
    public boolean isFollowed(Session session) {
        Resource resource = bySession.get(session);
        return resource != null && resource.follower != null;
    }

    public String newName() {
        return newName(List.of());
    }

    private String newName(List<String> itsStandbys) {
        byte[] secret = new byte[16];
        env.random().nextBytes(secret);
        return SessionName.of(node, itsStandbys, HexFormat.of().formatHex(secret));
    }

    public @Nullable Resource find(String name) {
        return byName.get(name);
    }

    /** Tells the client of the session's status and its end. The session outlives a follower that leaves. */
    public void follow(String name, Client follower) {
        Resource resource = byName.get(name);
        if (resource == null || resource.follower != null) {
            follower.onEnded(SessionName.firstServer(name).equals(node) ? null : Reason.WRONG_SERVER, 0);
            return;
        }
        resource.follower = follower;
        follower.onOpened(
                new Session() {
                    @Override
                    public Status status() {
                        return resource.session.status();
                    }

                    @Override
                    public void renew(Renewed done) {
                        resource.session.renew(done);
                    }

                    @Override
                    public void bindTo(long grant) {
                        resource.session.bindTo(grant);
                    }

                    @Override
                    public void sendMessage(
                            long grant, long number, OutgoingMessage message, Consumer<SendResult> onResult) {
                        resource.session.sendMessage(grant, number, message, onResult);
                    }

                    @Override
                    public Signals.@Nullable Answer signal(Signals signals) {
                        return resource.session.signal(signals);
                    }

                    @Override
                    public @Nullable Rtp rtp() {
                        return resource.session.rtp();
                    }

                    @Override
                    public List<String> standbys() {
                        return resource.session.standbys();
                    }

                    @Override
                    public void leave() {
                        resource.session.close();
                    }

                    @Override
                    public void close() {
                        resource.follower = null;
                    }
                },
                "");
    }
}
