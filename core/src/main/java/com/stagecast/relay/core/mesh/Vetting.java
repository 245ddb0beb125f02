package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Holds open links to keys and denials that have changed since their handshakes. A link to a node that is no longer trusted is cut.
 * One from before the cluster key in use is asked for a proof under that key, so that it outlives the old one without
 * a new handshake, which would interrupt its frames.
 */
final class Vetting {
    private static final String PURPOSE = "link proof";

    private final Env env;
    private final String self;
    private final Role role;
    private final Keyring keyring;
    private final Supplier<List<Node>> clusterFile;
    private final Writer out = new Writer();

    private enum Kind implements Tagged {
        ASK(0),
        PROOF(1),
        LIFTED(2);

        private final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    Vetting(NodeContext context, Role role) {
        this.role = role;
        env = context.env();
        self = context.self().name();
        keyring = context.keys();
        clusterFile = context::seeds;
    }

    /** Whether the link may go on. It is called again and again, which repeats a question that was lost. */
    boolean passes(Link link) {
        KeySet keys = keyring.current();
        Credential peer = link.credential();
        if (peer == null
                || (link.vettedSerial() == keys.serial() && !keyring.denyList().deniesNode(link.node()))) {
            return true;
        }
        if (!isTrusted(peer)) {
            env.counters().get("links_revoked_total").increment();
            return false;
        }
        if (keys.used().identity().trust().accepts(peer.certificate())) {
            link.vetted(keys.serial());
        } else {
            link.send(out.clear()
                    .choice(Topic.KEYS)
                    .choice(Kind.ASK)
                    .raw(keys.used().clusterKey()));
        }
        return true;
    }

    /** Copies the catalog's denials to the node's own list. */
    void onChange(CatalogFeed.Change change, Catalog catalog) {
        if (change.entry() instanceof Denial denial && !denial.name().equals(self)) {
            adopt(denial, catalog);
        } else if (change.entry() == null
                || change.entry() instanceof Denial
                || (change.entry() instanceof Node node && node.name().equals(self))) {
            catalog.denials().forEach(denial -> adopt(denial, catalog));
        }
    }

    /**
     * Tells a role that gets its catalog from bridges which of them have been added again. It may have shut them all out, and then
     * none of them could say so.
     */
    void vouchForBridges(Link link, Catalog catalog) {
        for (Denial denial : catalog.denials()) {
            Node node = denial.inForce() ? null : catalog.node(denial.name());
            if (node != null && node.has(Role.BRIDGE) && node.cell().equals(link.cell())) {
                Denial.write(out.clear().choice(Topic.KEYS).choice(Kind.LIFTED), denial);
                link.send(out);
            }
        }
    }

    /** Such a word lifts only a denial that is in force, of a bridge that the operator still has in the cluster file. */
    private void lift(Link from, Denial denial) {
        DenyList list = keyring.denyList();
        if (Topology.vouchesForBridges(from.role(), role)
                && !list.deniesNode(from.node())
                && denial.kind() == Denial.Kind.NODE
                && !denial.inForce()
                && list.deniesNode(denial.name())
                && clusterFile.get().stream()
                        .anyMatch(node -> node.has(Role.BRIDGE) && node.name().equals(denial.name()))) {
            list.add(denial);
        }
    }

    /** The nodes of a removed cell must go on trusting each other, or none could tell the rest that it has been added again. */
    private void adopt(Denial denial, Catalog catalog) {
        if (denial.kind() == Denial.Kind.TOKEN_KEY || !denial.inForce() || !isRemoved(catalog)) {
            keyring.denyList().add(denial);
        }
    }

    /** A restored catalog may both list a node and deny it. */
    private boolean isRemoved(Catalog catalog) {
        Denial own = catalog.denial(Denial.Kind.NODE, self);
        return catalog.node(self) == null || (own != null && own.inForce());
    }

    boolean isTrusted(Credential peer) {
        return keyring.identity().trust().accepts(peer.certificate());
    }

    void onMessage(Link link, Reader in) {
        Credential peer = Objects.requireNonNull(link.credential());
        switch (in.choice(Kind.values())) {
            case ASK -> prove(link, peer, in.raw(SigningKey.KEY_BYTES));
            case LIFTED -> lift(link, Denial.read(in));
            case PROOF -> check(link, peer, Certificate.read(in), in.raw(SigningKey.SIGNATURE_BYTES));
        }
    }

    private void prove(Link link, Credential peer, byte[] clusterKey) {
        for (Provision own : keyring.current().trusted()) {
            if (Arrays.equals(own.clusterKey(), clusterKey) && link.mayCostASignature()) {
                own.identity()
                        .certificate()
                        .write(out.clear().choice(Topic.KEYS).choice(Kind.PROOF));
                link.send(out.raw(own.identity().key().sign(PURPOSE, peer.binding())));
            }
        }
    }

    private void check(Link link, Credential peer, Certificate shown, byte[] signature) {
        Credential renewed = new Credential(shown, peer.binding());
        if (shown.node().equals(link.node())
                && shown.cell().equals(link.cell())
                && shown.roles().contains(link.role())
                && link.mayCostASignature()
                && isTrusted(renewed)
                && SigningKey.verify(shown.publicKey(), PURPOSE, peer.binding(), signature)) {
            link.renew(renewed);
        } else {
            env.counters().dropped("bad_proof").increment();
        }
    }
}
