package com.stagecast.relay.cli;

import com.stagecast.relay.cli.admin.ClusterCommand;
import com.stagecast.relay.cli.admin.EventsCommand;
import com.stagecast.relay.cli.admin.FloorCommand;
import com.stagecast.relay.cli.admin.MessageCommand;
import com.stagecast.relay.cli.admin.RecordingCommand;
import com.stagecast.relay.cli.admin.RoomCommand;
import com.stagecast.relay.cli.admin.StageCommand;
import com.stagecast.relay.cli.admin.WebhookCommand;
import com.stagecast.relay.cli.audio.ListenCommand;
import com.stagecast.relay.cli.audio.SpeakCommand;
import com.stagecast.relay.cli.cluster.DownCommand;
import com.stagecast.relay.cli.cluster.InitCommand;
import com.stagecast.relay.cli.cluster.KeysCommand;
import com.stagecast.relay.cli.cluster.NodeCommand;
import com.stagecast.relay.cli.cluster.PrepareCommand;
import com.stagecast.relay.cli.cluster.TokenCommand;
import com.stagecast.relay.cli.cluster.UpCommand;
import com.stagecast.relay.cli.records.RecordsCommand;
import com.stagecast.relay.core.Build;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code stagecast} command. A subcommand reports bad input with an {@link IllegalArgumentException} (exit status
 * 2), and other trouble with a {@link Failure} or an {@link IOException} (1). Only a bug prints a stack trace.
 */
@Command(
        name = "stagecast",
        description = "A live voice relay.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            UpCommand.class,
            DownCommand.class,
            TokenCommand.class,
            RoomCommand.class,
            FloorCommand.class,
            StageCommand.class,
            MessageCommand.class,
            RecordingCommand.class,
            EventsCommand.class,
            WebhookCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            PrepareCommand.class,
            NodeCommand.class,
            KeysCommand.class,
            SpeakCommand.class,
            ListenCommand.class,
            RecordsCommand.class,
            CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] args) {
        // Reading every command's options takes longer than a node needs to bind its ports.
        boolean isNode = args.length > 0 && args[0].equals(NodeCommand.NAME);
        System.exit((isNode ? of(Stream.of(NodeCommand.class)) : commandLine()).execute(args));
    }

    /** The product's commands, and any that a module outside it adds. */
    public static CommandLine commandLine(Object... moreCommands) {
        return of(Stream.concat(COMMANDS.stream(), Stream.of(moreCommands)));
    }

    private static CommandLine of(Stream<?> commands) {
        CommandLine stagecast = new CommandLine(new Main());
        commands.forEach(stagecast::addSubcommand);
        stagecast
                .getCommandSpec()
                .usageMessage()
                .footer(
                        "In a checkout:",
                        "  test     Run the formatter's check, the linters and every test.",
                        "  package  Build a release archive, and print its path.");
        return stagecast
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8)) // It sees System.out's errors.
                .setExecutionStrategy(Main::execute)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(Main::onBadArguments)
                .setExecutionExceptionHandler(Main::onFailure);
    }

    private static int execute(ParseResult parsed) {
        int status = new CommandLine.RunLast().execute(parsed);
        CommandLine command = parsed.asCommandLineList().getLast();
        return status == ExitCode.OK && command.getOut().checkError()
                ? complain(command, StandardOutput.BROKEN, ExitCode.SOFTWARE)
                : status;
    }

    private static int onBadArguments(ParameterException problem, String[] args) {
        CommandLine command = problem.getCommandLine();
        if (args.length == 0) {
            command.usage(command.getErr());
            return ExitCode.USAGE;
        }
        complain(command, problem.getMessage(), ExitCode.USAGE);
        UnmatchedArgumentException.printSuggestions(problem, command.getErr());
        command.getErr().println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.USAGE;
    }

    private static int onFailure(Exception problem, CommandLine command, ParseResult parsed) throws Exception {
        return switch (problem) {
            case UncheckedIOException e when e.getCause() != null -> onFailure(e.getCause(), command, parsed);
            case NoSuchFileException e -> complain(command, "there is no file " + e.getMessage(), ExitCode.USAGE);
            case AccessDeniedException e -> complain(command, "no permission for " + e.getFile(), ExitCode.SOFTWARE);
            case IllegalArgumentException e -> complain(command, e.getMessage(), ExitCode.USAGE);
            case IOException e when e.getMessage() != null -> complain(command, e.getMessage(), ExitCode.SOFTWARE);
            case Failure e -> complain(command, e.getMessage(), ExitCode.SOFTWARE);
            default -> throw problem;
        };
    }

    private static int complain(CommandLine command, @Nullable String message, int status) {
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
        return status;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"stagecast " + Build.VERSION};
        }
    }
}
