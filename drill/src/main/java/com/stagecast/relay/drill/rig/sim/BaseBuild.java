package com.stagecast.relay.drill.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.drill.rig.sim.seam.Build;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;

/** Loads the build from which this one must be able to take over, which {@code tools/deploy/base} names. */
public final class BaseBuild {
    private static final String ENTRY = "com.stagecast.relay.drill.rig.sim.GuestBuild";

    private BaseBuild() {}

    /** Compiles it first, unless that has been done in this checkout. */
    public static Build load(Path checkout) throws IOException, InterruptedException {
        Path compiler = checkout.resolve("tools/deploy/compile-base");
        if (!Files.exists(compiler)) {
            throw new IOException("the base build is compiled from git, so this works only in a checkout");
        }
        ProcessBuilder command = new ProcessBuilder(compiler.toString()).redirectErrorStream(true);
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = command.start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        if (process.waitFor() != 0) {
            throw new IOException(said);
        }
        return from(Path.of(said.lines().toList().getLast()));
    }

    private static Build from(Path classes) throws IOException {
        try {
            return new Loader(classes.toUri().toURL())
                    .loadClass(ENTRY)
                    .asSubclass(Build.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IOException(classes + " holds no base build", e);
        }
    }

    /** Shares the seam and the libraries with this build, and never falls back on any other of its classes. */
    private static final class Loader extends URLClassLoader {
        Loader(URL classes) {
            super("base", new URL[] {classes}, BaseBuild.class.getClassLoader());
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("com.stagecast.") || name.startsWith(Build.class.getPackageName() + ".")) {
                return super.loadClass(name, resolve);
            }
            synchronized (getClassLoadingLock(name)) {
                Class<?> loaded = findLoadedClass(name);
                return loaded == null ? findClass(name) : loaded;
            }
        }
    }
}
