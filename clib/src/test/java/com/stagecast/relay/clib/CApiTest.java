package com.stagecast.relay.clib;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.CProgram;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the tests in {@code api_test.c}. Each must also leave no thread, descriptor or memory behind. */
@RealTime
@Tag(CProgram.TAG)
class CApiTest {
    static Stream<String> tests() throws IOException {
        return Pattern.compile("RUN_IF_NAMED\\((\\w+_\\w+)\\)")
                .matcher(Files.readString(Path.of("src/test/c/api_test.c")))
                .results()
                .map(found -> found.group(1));
    }

    @ParameterizedTest
    @MethodSource("tests")
    void theHeadersPromiseHoldsUnderSanitizers(String test) throws Exception {
        assertThat(CProgram.run("sanitized", "api_test", test)).as(test).isEqualTo("ok\n");
    }
}
