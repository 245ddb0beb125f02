package com.stagecast.relay.clib.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.testing.CProgram;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
@Tag(CProgram.TAG)
class TranslatorTest {
    @TempDir
    private Path folder;

    static final class NeedsTheJdk {
        public static void main(String[] args) {
            new java.util.concurrent.Semaphore(0).release();
        }

        private NeedsTheJdk() {}
    }

    @Test
    void aCallThatTeaVmLacksFailsTheTranslation() {
        assertThatThrownBy(() -> Translator.translate(NeedsTheJdk.class, "main", folder))
                .hasMessageContaining("TeaVM lacks");
    }

    @Test
    void whatTeaVmGetsWrongByItselfIsMended() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String onAJvm = run(java, "-cp", System.getProperty("java.class.path"), Quirks.class.getName());

        Translator.translate(Quirks.class, "main", folder);

        String compileAndRun =
                "gcc -w -fwrapv -fno-strict-aliasing -fsanitize=shift-exponent -I c/src \"$0\"/parts/*.c -lm -o \"$0/quirks\" && \"$0/quirks\"";
        assertThat(run("sh", "-c", compileAndRun, folder.toString()))
                .startsWith("order 123")
                .isEqualTo(onAJvm);
    }

    private static String run(String... command) throws IOException {
        return new String(
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .start()
                        .getInputStream()
                        .readAllBytes(),
                UTF_8);
    }
}
