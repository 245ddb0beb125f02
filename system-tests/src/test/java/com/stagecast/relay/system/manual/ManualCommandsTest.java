package com.stagecast.relay.system.manual;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.bench.cli.RigMain;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.ParameterException;

/** Gives the manual's commands to the real parser, and runs none of them. */
class ManualCommandsTest {
    /** The launcher script handles these itself. */
    private static final Set<String> LAUNCHER_COMMANDS = Set.of("test", "package");

    private static final Pattern COMMAND =
            Pattern.compile("(?m)(?:^ *|[(|] ?|\\./|/opt/stagecast/)stagecast +(?=([a-z-][^`\\n]*))");
    private static final Pattern SUBSTITUTION = Pattern.compile("\\$\\([^()]*\\)");
    private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|'[^']*'|[^\\s)|;&>]+|\\S");
    private static final Pattern END_OF_COMMAND = Pattern.compile("[)|;&>#]");

    /** As in {@code --seed N}. A number stands in for it, since that is also a good name and a good path. */
    private static final Pattern PLACEHOLDER = Pattern.compile("[A-Z][A-Z_0-9]*");

    /** What stored records say of their own format. */
    private static final Pattern FORMAT_MARK = Pattern.compile("stagecast records \\d+");

    private final CommandLine parser = RigMain.commandLine();

    @Test
    void everyCommandOfTheManualParses() throws IOException {
        assertThat(Page.manual().stream().filter(page -> !isProtocol(page)).flatMap(this::problems))
                .isEmpty();
    }

    @Test
    void anUnknownCommandOrOptionIsFoundAndOnlyProseMayLeaveArgumentsOut() {
        Page page = new Page(Page.ROOT.resolve("new.md"), """
                Run `stagecast room create`, `stagecast room paint` or `floor grant --loudly`.
                ```sh
                ./stagecast room create final    # good
                echo "$(./stagecast token --colour red)"
                ./stagecast room end
                ```
                """);

        assertThat(problems(page))
                .satisfiesExactlyInAnyOrder(
                        problem -> assertThat(problem).contains("paint"),
                        problem -> assertThat(problem).contains("--loudly"),
                        problem -> assertThat(problem).contains("--colour"),
                        problem -> assertThat(problem).contains("room end"));
    }

    /** Those pages give no commands, and their labels for deriving keys look like some. */
    private static boolean isProtocol(Page page) {
        return page.toString().startsWith("docs/protocol");
    }

    private Stream<String> problems(Page page) {
        Stream<String> inBlocks =
                page.blocks("sh").stream().flatMap(ManualCommandsTest::commands).flatMap(words -> parse(words, true));
        Stream<String> inProse = page.inlineCode().stream()
                .filter(code -> !FORMAT_MARK.matcher(code).matches())
                .map(code -> startsWithASubcommand(code) ? "stagecast " + code : code)
                .flatMap(ManualCommandsTest::commands)
                .flatMap(words -> parse(words, false));
        return Stream.concat(inBlocks, inProse).map(problem -> page + ": " + problem);
    }

    /** Prose often says {@code cluster status} for {@code stagecast cluster status}. */
    private boolean startsWithASubcommand(String code) {
        return parser.getSubcommands().keySet().stream().anyMatch(name -> code.matches(name + " [a-z-].*"));
    }

    private static Stream<List<String>> commands(String script) {
        return COMMAND.matcher(script.replace("\\\n", " "))
                .results()
                .map(command -> arguments(command.group(1)))
                .filter(words -> !LAUNCHER_COMMANDS.contains(words.getFirst()));
    }

    private static List<String> arguments(String restOfLine) {
        return WORD.matcher(SUBSTITUTION.matcher(restOfLine).replaceAll("X"))
                .results()
                .map(MatchResult::group)
                .takeWhile(word -> !END_OF_COMMAND.matcher(word).matches())
                .map(word -> PLACEHOLDER.matcher(word).matches() ? "1" : word)
                .toList();
    }

    private Stream<String> parse(List<String> words, boolean mustBeWhole) {
        try {
            parser.parseArgs(words.toArray(String[]::new));
            return Stream.empty();
        } catch (ParameterException e) {
            boolean isOnlyShort = e instanceof MissingParameterException
                    && e.getCommandLine().getUnmatchedArguments().isEmpty();
            return isOnlyShort && !mustBeWhole
                    ? Stream.empty()
                    : Stream.of(String.join(" ", words) + ": " + e.getMessage());
        }
    }
}
