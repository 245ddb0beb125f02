package com.stagecast.relay.player;

import java.io.IOException;

/** Gets a token from the application's backend. It is asked at the start, and again whenever the last token has expired or its key is retired. */
public interface TokenSource {
    /** It may block for 15 s. After that or an {@link IOException} it is asked again, ever less often; any other exception ends the client. */
    String fetch() throws IOException;
}
