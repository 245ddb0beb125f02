package com.stagecast.relay.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Holds the discipline that lets the shipped classes run in the simulation. Maven's modules hold the layering. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("com.stagecast.relay");

    private static final String[] MACHINES = {
        "..relay.protocol..",
        "..relay.core..",
        "..relay.media..",
        "..relay.control..",
        "..relay.mixer..",
        "..sdk.listen..",
        "..sdk.speak..",
        "..sdk.locate.."
    };

    @Test
    void machinesOwnNoThreadSocketFileOrRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage(MACHINES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.(lang\\.Thread|security\\.SecureRandom|time\\.Clock"
                                + "|util\\.concurrent\\.(Executor|ThreadLocalRandom|locks).*|nio\\.(channels|file)\\..*|net\\..*Socket)")
                .orShould()
                .callConstructor(Random.class) // the one without a seed
                .check(PRODUCT);
    }

    @Test
    void machinesReadNoRealClock() {
        noClasses()
                .that()
                .resideInAnyPackage(MACHINES)
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(PRODUCT);
    }

    @Test
    void theFramePathNeitherLocksNorLogs() {
        String[] path = {"..protocol.wire", "..protocol.listen", "..core.mesh", "..relay.media..", "..host.send"};
        noClasses()
                .that()
                .resideInAnyPackage(path)
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.slf4j\\..*|java\\.io\\.PrintStream|java\\.util\\.(logging\\..*"
                        + "|concurrent\\.(Concurrent.*|.*Blocking.*|Semaphore|locks\\..*Lock))")
                .check(PRODUCT);
        noMethods()
                .that()
                .areDeclaredInClassesThat()
                .resideInAnyPackage(path)
                .should()
                .haveModifier(JavaModifier.SYNCHRONIZED)
                .check(PRODUCT);
    }

    /** The JVM ignores a pattern that matches nothing, so a renamed class would go back to the optimising compiler. */
    @Test
    void theCompilersFileNamesOnlyClassesThatExist() throws IOException {
        String file = Files.readString(Path.of("../server/src/main/jvm/compiler.txt"));
        List<String> patterns = Pattern.compile("com\\.stagecast[^:]*")
                .matcher(file)
                .results()
                .map(found -> found.group().replace("*", ".*"))
                .toList();

        assertThat(patterns)
                .isNotEmpty()
                .allMatch(pattern ->
                        PRODUCT.stream().anyMatch(each -> each.getName().matches(pattern)));
    }

    @Test
    void theAudioRolesDoNotDependOnEachOtherInCircles() {
        slices().matching("..relay.media.(*)..").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void theRegistrysPackagesHaveNoCycle() {
        slices().matching("..relay.control.registry.(*)..")
                .should()
                .beFreeOfCycles()
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAPackage("..relay.control.registry.*..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..relay.control.registry")
                .check(PRODUCT);
    }

    @Test
    void theVoiceServersPackagesHaveNoCycle() {
        slices().matching("..relay.media.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void theVoiceServersClassesHaveNoCycle() {
        SliceAssignment byFile = new SliceAssignment() {
            @Override
            public SliceIdentifier getIdentifierOf(JavaClass type) {
                return type.getPackageName().contains(".media.voice")
                        ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                        : SliceIdentifier.ignore();
            }

            @Override
            public String getDescription() {
                return "the voice server's top-level classes";
            }
        };
        slices().assignedFrom(byFile).should().beFreeOfCycles().check(PRODUCT);
    }
}
