package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Types commands that must succeed, for the cluster in one folder. */
record Operator(Path cluster) {
    String run(Object... words) {
        String[] args = Stream.concat(Stream.of(words), Stream.of("--dir", cluster))
                .map(Object::toString)
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int status = Main.commandLine().setOut(writer).setErr(writer).execute(args);
        assertThat(status).as("%s: %s", List.of(args), output).isZero();
        return output.toString();
    }
}
