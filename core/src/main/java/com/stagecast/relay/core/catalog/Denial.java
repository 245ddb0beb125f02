package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the cluster's deny-list: a node that was removed, or a token key that was retired.
 *
 * @param name of the node, or the key's thumbprint (RFC 7638)
 * @param atMs orders the records about one name, also across a restore, which begins other versions
 * @param inForce false for a node that has been added again
 */
public record Denial(Kind kind, String name, long atMs, boolean inForce) implements Entry {
    /** What can be denied. */
    public enum Kind implements Tagged {
        NODE(0),
        TOKEN_KEY(1);

        private final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public static String key(Kind kind, String name) {
        return kind + "/" + name;
    }

    public String key() {
        return key(kind, name);
    }

    public boolean supersedes(@Nullable Denial known) {
        return known == null || atMs > known.atMs;
    }

    public static void write(Writer out, Denial denial) {
        out.choice(denial.kind).text(denial.name).varint(denial.atMs).bool(denial.inForce);
    }

    public static Denial read(Reader in) {
        return new Denial(in.choice(Kind.values()), in.text(), in.varint(), in.bool());
    }
}
