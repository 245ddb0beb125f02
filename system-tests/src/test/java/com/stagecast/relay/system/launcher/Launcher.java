package com.stagecast.relay.system.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs {@code ./stagecast} as a user does. Closing it ends the commands that still run. */
final class Launcher implements AutoCloseable {
    private final List<Command> commands = new ArrayList<>();
    private final Map<String, String> environment;

    Launcher() {
        this(Map.of());
    }

    Launcher(Map<String, String> environment) {
        this.environment = environment;
    }

    record Command(Process process, Path log) {
        /** Waits for the command, which must succeed. */
        String output() throws Exception {
            int status = process.waitFor();
            String output = Files.readString(log);
            assertThat(status).as(output).isZero();
            return output;
        }
    }

    Command start(Path in, String arguments) throws IOException {
        Path log = in.resolve(commands.size() + ".log");
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of("../stagecast").toRealPath().toString())
                .directory(in.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.command().addAll(List.of(arguments.split(" ")));
        builder.environment().put("STAGECAST_CACHE", "none");
        builder.environment().putAll(environment);
        commands.add(new Command(builder.start(), log));
        return commands.getLast();
    }

    @Override
    public void close() {
        commands.forEach(command -> command.process.destroyForcibly().onExit().join());
    }
}
