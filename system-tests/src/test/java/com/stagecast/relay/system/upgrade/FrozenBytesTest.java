package com.stagecast.relay.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.level.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What nodes send each other and store stays as it is at each level. {@code -Dfreeze} writes the files of the highest. */
class FrozenBytesTest {
    private static final Path FOLDER = Path.of("src/test/resources/frozen");
    private static final Path LAYOUTS = FOLDER.resolve("layouts.txt");
    private static final int HIGHEST = Levels.OWN.highest();
    private static final String REMEDY = ". Put the change behind a level: see Upgrades in docs/contributing.md";

    @BeforeAll
    static void freezeIfAsked() throws IOException {
        String asked = System.getProperty("freeze");
        if (asked == null) {
            assertThat(file(HIGHEST, "values"))
                    .as("a new level's files, which this test writes with -Dfreeze")
                    .exists();
            return;
        }
        Files.createDirectories(file(HIGHEST, "").getParent());
        Files.write(LAYOUTS, Layouts.ofMethods());
        if (!asked.equals("layouts")) {
            Files.write(file(HIGHEST, "values"), FrozenValues.freeze(HIGHEST));
            Files.write(file(HIGHEST, "enums"), Layouts.ofEnums());
            for (FrozenLog log : FrozenLog.values()) {
                Files.write(file(HIGHEST, log.name()), log.freeze());
            }
        }
    }

    static IntStream levels() {
        return IntStream.rangeClosed(Levels.OWN.lowest(), HIGHEST);
    }

    @ParameterizedTest
    @MethodSource("levels")
    void eachSampleIsWrittenAsItWas(int level) throws IOException {
        List<String> lines = Files.readAllLines(file(level, "values"));

        assertThat(lines).hasSizeGreaterThan(300);
        assertThat(FrozenValues.changes(lines, level)).as("changed" + REMEDY).isEmpty();
    }

    @Test
    void eachMessageAndEachOfItsFieldsHasASample() throws IOException {
        assertThat(FrozenValues.unsampled(Files.readAllLines(file(HIGHEST, "values")), HIGHEST))
                .as("new" + REMEDY)
                .isEmpty();
    }

    /** Otherwise a message with a new kind of component would have no sample, unnoticed. */
    @Test
    void aSampleCanBeMadeOfEachKindOfMessage() {
        assertThat(Codec.ALL.stream()
                        .flatMap(codec -> codec.inputs().values().stream())
                        .map(Samples::raw)
                        .filter(type -> type.isSealed() && type.isInterface())
                        .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
                        .filter(kind -> !Samples.canMake(kind))
                        .map(Class::getSimpleName))
                .as("kinds for which Samples lacks a component's type")
                .containsOnly("Obsolete", "FrameBuffer"); // One is never written, and the other is written as a Frame.
    }

    @ParameterizedTest
    @MethodSource("levels")
    void eachEnumConstantKeepsItsByte(int level) throws IOException {
        assertThat(without(Files.readAllLines(file(level, "enums")), Layouts.ofEnums()))
                .as("moved or gone" + REMEDY)
                .isEmpty();
    }

    @Test
    void eachEnumConstantIsFrozen() throws IOException {
        assertThat(without(Layouts.ofEnums(), Files.readAllLines(file(HIGHEST, "enums"))))
                .as("new" + REMEDY)
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("levels")
    void aLogGivesTheSameResultsFingerprintsAndSnapshot(int level) throws IOException {
        for (FrozenLog log : FrozenLog.values()) {
            List<String> frozen = Files.readAllLines(file(level, log.name()));
            List<String> now = log.thaw(frozen);

            for (int i = 0; i < frozen.size(); i++) {
                assertThat(now.get(i)).as("line %d of %s%s", i + 1, log, REMEDY).isEqualTo(frozen.get(i));
            }
        }
    }

    /** A method may move or change its name. */
    @Test
    void theSameFieldsAreWrittenInTheSameOrder() throws IOException {
        List<String> frozen = Files.readAllLines(LAYOUTS);
        List<String> now = Layouts.ofMethods();

        assertThat(fieldsOf(now).equals(fieldsOf(frozen)))
                .as(
                        "%s is now %s%s. If no byte has changed, run this test with -Dfreeze=layouts",
                        without(frozen, now), without(now, frozen), REMEDY)
                .isTrue();
    }

    private static List<String> fieldsOf(List<String> layouts) {
        return layouts.stream().map(line -> line.split("\t", -1)[1]).sorted().toList();
    }

    private static List<String> without(List<String> lines, List<String> others) {
        List<String> rest = new ArrayList<>(lines);
        others.forEach(rest::remove);
        return rest;
    }

    private static Path file(int level, String name) {
        return FOLDER.resolve("level-" + level).resolve(name.toLowerCase(Locale.ROOT) + ".txt");
    }
}
