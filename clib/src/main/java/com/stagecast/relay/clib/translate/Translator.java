package com.stagecast.relay.clib.translate;

import com.stagecast.relay.clib.bridge.Entry;
import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Core;
import com.stagecast.relay.clib.core.Event;
import com.stagecast.relay.clib.core.Role;
import com.stagecast.relay.clib.core.Service;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.teavm.backend.c.CTarget;
import org.teavm.model.PreOptimizingClassHolderSource;
import org.teavm.model.ReferenceCache;
import org.teavm.parsing.ClasspathClassHolderSource;
import org.teavm.parsing.resource.ResourceProvider;
import org.teavm.tooling.ConsoleTeaVMToolLog;
import org.teavm.tooling.TeaVMProblemRenderer;
import org.teavm.vm.DirectoryBuildTarget;
import org.teavm.vm.TeaVM;
import org.teavm.vm.TeaVMBuilder;
import org.teavm.vm.TeaVMOptimizationLevel;

/** Writes the core as C into the folder that its argument names. It fails if the core calls anything that TeaVM lacks. */
public final class Translator {
    private static final int LEAST_HEAP_BYTES = 1 << 20;

    /** Only address space, until it is needed. */
    private static final int MOST_HEAP_BYTES = 2 * Core.FULL_BYTES;

    private static final int PARTS = 8;

    private Translator() {}

    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        translate(Entry.class, "sc_core_start", folder);
        Files.writeString(folder.resolve("enums.h"), enums());
    }

    static void translate(Class<?> main, String nameInC, Path folder) throws IOException {
        generate(main, nameInC, folder);
        mend(folder);
        split(folder);
    }

    private static void generate(Class<?> main, String nameInC, Path folder) {
        CTarget target = new OrderedCalls();
        target.setMinHeapSize(LEAST_HEAP_BYTES);
        target.setMaxHeapSize(MOST_HEAP_BYTES);
        target.setObfuscated(true); // no tables for stack traces
        ClassLoader loader = Translator.class.getClassLoader();
        ResourceProvider classPath = ResourceProvider.ofClassPath(
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                        .map(File::new)
                        .toList());
        ReferenceCache references = new ReferenceCache();
        TeaVM vm = new TeaVMBuilder(target)
                .setClassLoader(loader)
                .setReferenceCache(references)
                .setResourceProvider(classPath)
                .setClassSource(new PreOptimizingClassHolderSource(
                        new ClasspathClassHolderSource(classPath, references, loader)))
                .setObfuscated(true)
                .setStrict(true) // checks of bounds, nulls and casts
                .build();
        vm.setOptimizationLevel(TeaVMOptimizationLevel.ADVANCED);
        vm.add(new CheckedMemory());
        vm.installPlugins();
        vm.add(new DefinedArithmetic());
        vm.add(new NoMonitors());
        vm.add(new RootedThrows());
        vm.add(new HostNames());
        vm.setEntryPoint(main.getName());
        vm.setEntryPointName(nameInC);
        vm.build(new DirectoryBuildTarget(folder.toFile()), "main.c");
        TeaVMProblemRenderer.describeProblems(vm, new ConsoleTeaVMToolLog(false));
        if (!vm.getProblemProvider().getSevereProblems().isEmpty()) {
            throw new IllegalStateException(
                    "the client uses something that TeaVM lacks. Do without it, or add to " + StandIns.class.getName());
        }
    }

    private static void mend(Path folder) throws IOException {
        // A library must leave its application's locale, signals and random seed alone.
        replace(folder.resolve("core.c"), "(?m)^ *(setlocale |srand|teavm_initFiber)\\(.*$", "");

        // clone() asks whether an array's class is primitive, not its items'. So it copies eight bytes for each item of
        // a byte[].
        replace(
                folder.resolve("classes/java/lang/Object.c"),
                "(?s)(meth_jl_Object_cloneLowLevel\\([^;]*\\{.*?isPrimitive)\\((teavm_local_\\d+)\\)",
                "$1(TEAVM_FIELD($2, TeaVM_Class, itemType))");
    }

    /** Gathers the thousand files into a few, which compile side by side. */
    private static void split(Path folder) throws IOException {
        List<String> files = Files.readAllLines(folder.resolve("all.txt"));
        Path parts = Files.createDirectories(folder.resolve("parts"));
        for (int part = 0; part < PARTS; part++) {
            String includes = files.subList(files.size() * part / PARTS, files.size() * (part + 1) / PARTS).stream()
                    .map("#include \"../%s\"\n"::formatted)
                    .collect(Collectors.joining());
            Files.writeString(parts.resolve(part + ".c"), "#define _GNU_SOURCE\n" + includes);
        }
        for (String unused : List.of("all.c", "all.txt", "callsites.json")) {
            Files.delete(folder.resolve(unused));
        }
    }

    private static void replace(Path file, String pattern, String replacement) throws IOException {
        Matcher found = Pattern.compile(pattern).matcher(Files.readString(file));
        if (!found.find()) {
            throw new IllegalStateException(
                    "see whether TeaVM still needs mending, since " + file + " has no " + pattern);
        }
        Files.writeString(file, found.replaceAll(replacement));
    }

    /** Defines the private enums for the C half, and has its compiler check the public header's against Java's. */
    private static String enums() {
        String defined = "#define %s %d\n";
        String checked = "_Static_assert(%1$s == %2$d, \"stagecast.h must give %1$s the value that Java does\");\n";
        return "#pragma once\n#include \"stagecast.h\"\n"
                + defined.formatted("SC_HAND_OVER_NS", Timing.WALL_SKEW_NS)
                + defined.formatted("SC_MOST_DECODERS", JitterBuffer.MOST_DECODERS)
                + lines(defined, "SC_CALL_", Call.values())
                + lines(defined, "SC_SERVICE_", Service.values())
                + lines(defined, "SC_PLATFORM_", QualityReport.Platform.values())
                + lines(checked, "STAGECAST_", Role.values())
                + lines(checked, "STAGECAST_EVENT_", Event.values())
                + lines(checked, "STAGECAST_", ListenerState.values())
                + lines(checked, "STAGECAST_CAUSE_", Cause.values())
                + lines(checked, "STAGECAST_PRESENCE_", SpeakerState.values())
                + lines(checked, "STAGECAST_CUE_", Cue.values())
                + lines(checked, "STAGECAST_SEND_", SendResult.values())
                + checked.formatted("STAGECAST_WANT_MESSAGES", Interests.MESSAGES)
                + checked.formatted("STAGECAST_WANT_LISTENER_COUNT", Interests.LISTENER_COUNT)
                + checked.formatted("STAGECAST_WANT_REACTIONS", Interests.REACTIONS)
                + names("SC_SEND_RESULT_NAMES", SendResult.values())
                + names("SC_STATE_NAMES", ListenerState.values())
                + names("SC_CAUSE_NAMES", Cause.values());
    }

    private static String lines(String format, String prefix, Enum<?>[] values) {
        return Stream.of(values)
                .map(each -> format.formatted(prefix + each.name(), each.ordinal()))
                .collect(Collectors.joining());
    }

    private static String names(String macro, Enum<?>[] values) {
        return Stream.of(values)
                .map(Enum::name)
                .collect(Collectors.joining("\", \"", "#define " + macro + " {\"", "\"}\n"));
    }
}
