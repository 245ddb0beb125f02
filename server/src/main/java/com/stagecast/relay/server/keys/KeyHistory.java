package com.stagecast.relay.server.keys;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.secure.SigningKey;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What the operator has done to a cluster's first key, one line for each step. Every node's keys follow from it.
 *
 * @param trusted the key in use, and then the one that is coming or going
 * @param retired the last key that was retired, until another is added
 * @param revocations a node's name for each time that it was revoked
 */
public record KeyHistory(
        List<String> lines, Step next, List<SigningKey> trusted, List<SigningKey> retired, List<String> revocations) {
    /** The steps that replace a cluster key. Every node must have taken one before any takes the next. */
    public enum Step {
        /** Nodes trust a new key beside the old. */
        ADD,
        /** They sign and seal with the new key. */
        USE,
        /** They stop trusting the old key. */
        RETIRE;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static KeyHistory of(SigningKey first, List<String> lines) {
        KeyHistory history = new KeyHistory(List.of(), Step.ADD, List.of(first), List.of(), List.of());
        for (String line : lines) {
            history = history.then(line);
        }
        return history;
    }

    public KeyHistory take(Step step) {
        if (step != next) {
            throw new IllegalArgumentException("the next step is '" + next.word() + "', not '" + step.word() + "'");
        }
        return then(
                step == Step.ADD
                        ? "add "
                                + Base64.getEncoder()
                                        .encodeToString(SigningKey.generate(new SecureRandom())
                                                .secret())
                        : step.word());
    }

    public KeyHistory revoke(String node) {
        return then("revoke " + node);
    }

    public int serial() {
        return lines.size();
    }

    /** The key that was added last, whether or not it is in use yet. */
    public SigningKey newest() {
        return next == Step.USE ? trusted.getLast() : trusted.getFirst();
    }

    public KeySet keysOf(Node node) {
        int own = Collections.frequency(revocations, node.name());
        return new KeySet(
                serial(),
                trusted.stream().map(key -> Provision.of(key, node, own)).toList(),
                retired.stream()
                        .map(key -> Provision.of(key, node, own).identity())
                        .toList(),
                trusted.stream().flatMap(key -> revokedUnder(key).stream()).toList());
    }

    /** The public keys that the revoked identities have under a cluster key. */
    public List<byte[]> revokedUnder(SigningKey clusterKey) {
        List<byte[]> revoked = new ArrayList<>();
        for (int i = 0; i < revocations.size(); i++) {
            String name = revocations.get(i);
            int earlier = Collections.frequency(revocations.subList(0, i), name);
            revoked.add(Provision.nodeKey(clusterKey, name, earlier).publicKey());
        }
        return revoked;
    }

    private KeyHistory then(String line) {
        List<String> all = plus(lines, line);
        if (line.matches("revoke \\S+")) {
            return new KeyHistory(all, next, trusted, retired, plus(revocations, line.substring("revoke ".length())));
        } else if (next == Step.ADD && line.matches("add [A-Za-z0-9+/]{43}=")) {
            SigningKey added = new SigningKey(Base64.getDecoder().decode(line.substring("add ".length())));
            return new KeyHistory(all, Step.USE, plus(trusted, added), List.of(), revocations);
        } else if (next == Step.USE && line.equals("use")) {
            return new KeyHistory(all, Step.RETIRE, trusted.reversed(), retired, revocations);
        } else if (next == Step.RETIRE && line.equals("retire")) {
            return new KeyHistory(all, Step.ADD, trusted.subList(0, 1), trusted.subList(1, 2), revocations);
        }
        throw new IllegalArgumentException("line " + all.size() + " is no step that can come there");
    }

    private static <T> List<T> plus(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
