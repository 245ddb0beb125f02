package com.stagecast.relay.edge.session;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Carries a request about a session to every server of this cell that its name lists. Around a takeover neither server
 * knows which of them has the player, so both are always asked.
 */
public final class SessionRequests {
    private static final long ASK_AGAIN_NS = 250 * Timing.MS;
    private static final long ANSWER_WITHIN_NS = 2 * Timing.SECOND;

    /** A server that wakes later than this has lost the player's consent, and sends it nothing. */
    private static final long DELETE_FOR_NS = 30 * Timing.SECOND;

    private static final int MOST_OPEN = 16_384;

    private final Env env;
    private final Node self;
    private final Mesh mesh;
    private final Resources resources;
    private final Timers timers;
    private final Map<Long, Inquiry> open = new HashMap<>();

    /** Where two servers differ, the later of these is the answer. */
    public enum Outcome implements Tagged {
        NO_SUCH_SESSION(0),
        DONE(1),

        /** It has ended, but the node's disk fails, so a restart may bring it back. */
        NOT_SAVED(2),

        /** A server that may hold it has not answered. */
        UNSURE(3);

        private final int tag;

        Outcome(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** The ICE fragment is the client's, and is empty unless a session was looked up and found. */
    public record Answer(Outcome outcome, String iceFragment) {
        private Answer(Outcome outcome) {
            this(outcome, "");
        }
    }

    private enum Kind implements Tagged {
        LOOK_UP(0),
        DELETE(1),
        ANSWER(2);

        private final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public SessionRequests(Env env, Node self, Mesh mesh, Resources resources, Timers timers) {
        this.env = env;
        this.self = self;
        this.mesh = mesh;
        this.resources = resources;
        this.timers = timers;
        mesh.on(Topic.SESSIONS, this::onMessage);
    }

    public void lookUp(String name, Consumer<Answer> done) {
        new Inquiry(Kind.LOOK_UP, name, done).begin();
    }

    /** After {@link Outcome#DONE} no server sends the session any audio. */
    public void delete(String name, Consumer<Answer> done) {
        new Inquiry(Kind.DELETE, name, done).begin();
    }

    private void serve(Kind kind, String name, Consumer<Answer> done) {
        Resources.Resource resource = resources.find(name);
        if (resource == null) {
            boolean stoodBy = kind == Kind.DELETE && resources.endStandby(name);
            done.accept(new Answer(stoodBy ? Outcome.DONE : Outcome.NO_SUCH_SESSION));
        } else if (kind == Kind.DELETE) {
            resource.session().closeForGood(saved -> done.accept(new Answer(saved ? Outcome.DONE : Outcome.NOT_SAVED)));
        } else {
            done.accept(new Answer(Outcome.DONE, resource.iceFragment()));
        }
    }

    private void onMessage(Link from, Reader in) {
        if (from.role() != Role.VOICE) {
            throw new MalformedException("only voice servers hold sessions");
        }
        Kind kind = in.choice(Kind.values());
        long id = in.u64();
        Inquiry inquiry = open.get(id);
        if (kind != Kind.ANSWER) {
            serve(
                    kind,
                    in.text(),
                    answer -> from.send(
                            message(Kind.ANSWER, id).choice(answer.outcome()).text(answer.iceFragment())));
        } else if (inquiry != null) {
            inquiry.onAnswer(from.node(), new Answer(in.choice(Outcome.values()), in.text()));
        }
    }

    private static Writer message(Kind kind, long id) {
        return new Writer().choice(Topic.SESSIONS).choice(kind).u64(id);
    }

    /** A node that has just started may not know its neighbours yet. */
    private boolean mayBeInThisCell(String server) {
        Node node = mesh.catalog().node(server);
        return server.equals(self.name())
                || (node == null
                        ? !mesh.catalog().hasCaughtUp()
                        : node.has(Role.VOICE) && node.cell().equals(self.cell()));
    }

    private final class Inquiry {
        private final long id = env.random().nextLong();
        private final long begunNs = env.nowNs();
        private final Kind kind;
        private final String name;
        private final Set<String> awaited;
        private Consumer<Answer> done;
        private Answer soFar = new Answer(Outcome.NO_SUCH_SESSION);

        Inquiry(Kind kind, String name, Consumer<Answer> done) {
            this.kind = kind;
            this.name = name;
            this.done = done;
            awaited = new LinkedHashSet<>(SessionName.servers(name));
        }

        void begin() {
            awaited.removeIf(server -> !mayBeInThisCell(server));
            open.put(id, this);
            if (awaited.contains(self.name())) {
                serve(kind, name, answer -> onAnswer(self.name(), answer));
            }
            ask();
        }

        void onAnswer(String server, Answer answer) {
            if (awaited.remove(server)) {
                soFar = answer.outcome().compareTo(soFar.outcome()) > 0 ? answer : soFar;
                finishIfKnown();
            }
        }

        private boolean finishIfKnown() {
            boolean known = awaited.isEmpty() || (kind == Kind.LOOK_UP && soFar.outcome() == Outcome.DONE);
            if (known) {
                open.remove(id);
                answer(soFar);
            }
            return known;
        }

        /** Only a name that has proved genuine is pursued after its caller has been answered. */
        private void ask() {
            if (finishIfKnown()) {
                return;
            }
            for (String server : awaited) {
                Link link = mesh.link(server, Role.VOICE);
                if (link != null) {
                    link.send(message(kind, id).text(name));
                }
            }
            long waitedNs = env.nowNs() - begunNs;
            boolean goesOn = open.size() <= MOST_OPEN
                    && waitedNs < (soFar.outcome() == Outcome.DONE ? DELETE_FOR_NS : ANSWER_WITHIN_NS);
            if (!goesOn || waitedNs >= ANSWER_WITHIN_NS) {
                answer(new Answer(Outcome.UNSURE));
            }
            if (goesOn) {
                timers.after(ASK_AGAIN_NS, this::ask);
            } else {
                open.remove(id);
            }
        }

        private void answer(Answer answer) {
            Consumer<Answer> once = done;
            done = _ -> {};
            once.accept(answer);
        }
    }
}
