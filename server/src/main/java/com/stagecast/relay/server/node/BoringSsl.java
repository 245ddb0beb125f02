package com.stagecast.relay.server.node;

import com.stagecast.relay.edge.rtp.GcmCiphers;
import com.stagecast.relay.protocol.secure.Curves;
import com.stagecast.relay.protocol.secure.NativeAead;
import java.security.Provider;
import org.conscrypt.Conscrypt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Native cryptography for the whole process. The results are the same as Java's, so nothing has to wait for it. */
public final class BoringSsl {
    private static final Logger LOG = LoggerFactory.getLogger(BoringSsl.class);
    private static boolean tried;

    private BoringSsl() {}

    /** The first call takes about 70 ms. */
    public static synchronized void install() {
        if (tried) {
            return;
        }
        tried = true;
        try {
            Provider provider = Conscrypt.newProvider();
            Curves.use(new NativeCurves(provider));
            GcmCiphers.use(provider);
            NativeAead.use(provider);
        } catch (UnsatisfiedLinkError e) {
            LOG.warn(
                    "joins and WebRTC will cost more CPU: BoringSSL needs glibc, and a java.io.tmpdir that is not noexec",
                    e);
        }
    }
}
