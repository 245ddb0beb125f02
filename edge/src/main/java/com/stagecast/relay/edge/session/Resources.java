package com.stagecast.relay.edge.session;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sessions that were opened over HTTP, under the secret names that their URLs end in. */
public final class Resources {
    private final Env env;
    private final String node;
    private final Map<String, Resource> byName = new HashMap<>();
    private final Map<Session, Resource> bySession = new HashMap<>();
    private final Map<String, Runnable> standbys = new HashMap<>();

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

    /** Takes what ends this node's part as the session's standby. */
    public void standBy(String name, Runnable end) {
        standbys.put(name, end);
    }

    /** Says whether this node stood by for the session. */
    boolean endStandby(String name) {
        Runnable end = standbys.get(name);
        if (end != null) {
            end.run();
        }
        return end != null;
    }

    public void stopStandingBy(String name) {
        standbys.remove(name);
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
