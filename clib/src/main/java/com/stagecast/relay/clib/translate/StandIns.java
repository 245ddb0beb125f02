package com.stagecast.relay.clib.translate;

import java.util.List;
import org.teavm.extension.spi.substitution.SubstitutionPolicy;
import org.teavm.extension.spi.substitution.SubstitutionSink;

/** Names the classes that have stand-ins. TeaVM finds it as a service. */
public final class StandIns implements SubstitutionPolicy {
    private static final List<String> REPLACED = List.of(
            "com.stagecast.relay.clib.core.Samples",
            "com.stagecast.relay.protocol.secure.Curves",
            "com.stagecast.relay.protocol.secure.NativeAead",
            "com.stagecast.relay.protocol.secure.Sha256",
            "java.net.Inet6Address",
            "java.net.InetAddress",
            "java.net.InetSocketAddress",
            "java.net.UnknownHostException",
            "java.nio.charset.impl.UTF8Decoder",
            "java.security.MessageDigest",
            "java.text.Normalizer",
            "java.util.Base64",
            "java.util.concurrent.atomic.LongAdder",
            "java.util.stream.impl.DistinctStreamImpl");

    @Override
    public void contribute(SubstitutionSink sink) {
        for (String name : REPLACED) {
            sink.selectClasses(each -> each.equals(name) || each.startsWith(name + "$"))
                    .replacePackage(name.substring(0, name.lastIndexOf('.')), "com.stagecast.relay.clib.standin");
        }
    }
}
