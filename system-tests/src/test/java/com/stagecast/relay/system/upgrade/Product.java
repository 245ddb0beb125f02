package com.stagecast.relay.system.upgrade;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.platform.commons.support.ReflectionSupport;

/** The classes that may write what nodes send each other or store. Clients' protocols have versions and tests of their own. */
final class Product {
    static final String ROOT = "com.stagecast.relay.";

    private static final Pattern SCOPE = Pattern.compile(Pattern.quote(ROOT)
            + "(core|control|media|raft|recorder(?!\\.(ogg|store))|server\\.(keys|join)|edge(?!\\.(dtls|rtp|sdp|socket))"
            + "|protocol\\.(secure|message\\.(?!ItemSection)|wire\\.(Frame|Role|Lane|Reason)|door\\.Receipt)).*");

    static final List<Class<?>> CLASSES = ReflectionSupport.streamAllClassesInPackage(
                    "com.stagecast.relay", Product::isShipped, SCOPE.asMatchPredicate())
            .sorted(Comparator.comparing(Class::getName))
            .toList();

    private Product() {}

    static String nameOf(Class<?> type) {
        return type.getName().substring(ROOT.length()).replace('$', '.');
    }

    static ClassModel bytecodeOf(Class<?> type) {
        try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return ClassFile.of().parse(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isShipped(Class<?> type) {
        return !type.getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath()
                .endsWith("/test-classes/");
    }
}
