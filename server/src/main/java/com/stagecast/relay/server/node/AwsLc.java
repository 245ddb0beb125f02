package com.stagecast.relay.server.node;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.stagecast.relay.protocol.secure.Curves;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * AWS-LC's Ed25519 for the whole process, which takes 40 microseconds off each join. Loading it costs as much as it saves in
 * 15,000 joins, so only a voice server that has time to warm up does so. See journal/decisions/cheaper-signatures.md.
 */
final class AwsLc {
    private static final Logger LOG = LoggerFactory.getLogger(AwsLc.class);
    private static boolean tried;

    private AwsLc() {}

    static synchronized void install() {
        if (tried) {
            return;
        }
        tried = true;
        BoringSsl.install(); // first, so that it cannot take this one's place
        try {
            AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
            Curves.use(new NativeCurves(AmazonCorrettoCryptoProvider.INSTANCE));
        } catch (RuntimeException | UnsatisfiedLinkError e) {
            LOG.info("joins will cost a tenth more CPU without AWS-LC, which needs x86-64: {}", e.toString());
        }
    }
}
