package com.stagecast.relay.server.node;

import com.stagecast.relay.host.MachineLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;

/** Opens things on a loop's thread, from the thread that starts the node. */
final class LoopCalls {
    interface Opening<T> {
        T open() throws IOException;
    }

    private LoopCalls() {}

    /** Waits for the result, and throws what the opening threw, such as that a port is taken. */
    static <T> T call(MachineLoop loop, Opening<T> opening) throws IOException {
        try {
            return loop.ask(() -> {
                        try {
                            return opening.open();
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    })
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            throw e;
        }
    }
}
