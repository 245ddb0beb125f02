package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import java.util.function.Consumer;

/** The memory that all of one member's open reads of lists and presence may hold together. */
public final class ReadBudget {
    static final long BYTES = 64L << 20;

    /** The last quarter is kept for reads up to this size, so that readers who are far behind shut out none who keep up. */
    private static final long SMALL_READ_BYTES = 16 << 10;

    private long held;

    /** What one read holds. */
    public final class Share {
        private final Consumer<RefusedException> refuse;
        private long bytes;
        private boolean isClosed;

        private Share(Consumer<RefusedException> refuse) {
            this.refuse = refuse;
        }

        /** Refuses the read if that is too much. One that is alone always goes on, or trying again could never help it. */
        void add(long more) {
            if (isClosed) {
                return;
            }
            bytes += more;
            held += more;
            if (held > bytes && held > (bytes <= SMALL_READ_BYTES ? BYTES : BYTES / 4 * 3)) {
                close();
                refuse.accept(new RefusedException(
                        Problem.OVERLOADED,
                        "this member's open reads of lists and presence have used up their " + (BYTES >> 20)
                                + " MiB; repeat the call, with fewer readers at once"));
            }
        }

        boolean isClosed() {
            return isClosed;
        }

        public void close() {
            held -= bytes;
            bytes = 0;
            isClosed = true;
        }
    }

    public Share open(Consumer<RefusedException> refuse) {
        return new Share(refuse);
    }
}
