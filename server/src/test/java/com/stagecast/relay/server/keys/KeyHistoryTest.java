package com.stagecast.relay.server.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.KeyHistory.Step;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyHistoryTest {
    private static final Node NODE = new Layout(7400, 1)
            .add(
                    "one",
                    InetAddress.getLoopbackAddress(),
                    "west",
                    Lane.A,
                    false,
                    List.of(Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY))
            .nodes()
            .getFirst();

    private final Random random = new Random(1);
    private final SigningKey first = SigningKey.generate(random);
    private final KeyHistory fresh = KeyHistory.of(first, List.of());

    @Test
    void holdsOnlyANewNodeToTheApisRuleForRegions(@TempDir Path folder) throws IOException {
        String toml = ClusterFile.of(Layout.compact(1, 2, 1, 7400)).toToml();
        String tooLong = toml.replace("[[node]]", "[[node]]\nregion = '" + "ü".repeat(33) + "'");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterDir.create(folder, ClusterFile.parse(tooLong)))
                .withMessageContaining("a region has at most 64 bytes");

        ClusterDir.create(folder, ClusterFile.parse(toml.replace("[[node]]", "[[node]]\nregion = 'Zürich'")));

        assertThat(ClusterDir.create(folder, ClusterFile.parse(tooLong)).read().seeds())
                .allMatch(node -> node.region().length() == 33);
    }

    @Test
    void issuesNoKeysToANewNodeThatTheApiCouldNotName(@TempDir Path folder) {
        ClusterFile file = ClusterFile.of(Layout.compact(1, 2, 1, 7400));
        String toml = file.toToml().replace("core-1", "c".repeat(41));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterDir.create(folder, ClusterFile.parse(toml)))
                .withMessageContaining("1 to 40");
    }

    @Test
    void refusesAStepOutOfItsTurn() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fresh.take(Step.ADD).take(Step.RETIRE))
                .withMessageContaining("'use'");
    }

    @Test
    void leavesNothingOfTheOldKeyInForceOnceItIsRetired() {
        Provision old = fresh.keysOf(NODE).used();
        Keyring keys = new Keyring(
                fresh.take(Step.ADD).take(Step.USE).take(Step.RETIRE).keysOf(NODE));

        assertThat(keys.identity().trust().accepts(old.identity().certificate()))
                .isFalse();
        assertThat(keys.cellKeys()).singleElement().isNotEqualTo(old.cellKey());
        assertThat(keys.coreKeys()).singleElement().isNotEqualTo(old.coreKey());
    }

    @Test
    void revokesEveryEarlierIdentityUnderBothKeysAndSurvivesTheFile(@TempDir Path folder) throws IOException {
        KeyHistory once = fresh.revoke("one").take(Step.ADD);
        NodeKeys file = new NodeKeys(folder);
        file.write(KeyHistory.of(first, once.revoke("one").lines()).keysOf(NODE));
        Identity now = new Keyring(file.read(NODE)).identity();

        assertThat(now.trust().accepts(now.certificate())).isTrue();
        assertThat(Stream.of(fresh, once).flatMap(history -> history.keysOf(NODE).shown().stream()))
                .hasSize(3)
                .noneMatch(earlier -> now.trust().accepts(earlier.certificate()));
    }

    @Test
    void namesTheLineThatIsDamagedWithoutQuotingIt() {
        String add = fresh.take(Step.ADD).lines().getFirst();
        for (int i = 0; i < 200; i++) {
            String cut = new StringBuilder(add)
                    .deleteCharAt(random.nextInt(add.length()))
                    .toString();
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> KeyHistory.of(first, List.of("revoke one", cut)))
                    .withMessage("line 2 is no step that can come there");
        }
    }
}
