package com.stagecast.relay.server.canary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.secure.Keys;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CanaryTokensTest {
    private static final String ROOM = "Finale \"été\" 100%";

    private final Random random = new Random(1);
    private final CanaryTokens west = withKey(Keys.random(random, Keys.BYTES));

    @Test
    void admitsTheCanaryAsAListenerThatNoBackendCanName() throws Exception {
        assertThat(west.verify(west.mint(ROOM), 5)).isEqualTo(new Claims("", ROOM, Claims.Access.LISTENER, 5, 5));
    }

    @Test
    void isWorthlessInAnotherCellAndOutsideCells() {
        assertRefused(withKey(Keys.random(random, Keys.BYTES)), west.mint(ROOM));
        assertRefused(withKey(new byte[0]), west.mint(ROOM));
    }

    @Test
    void refusesEveryTokenThatIsCutOrChanged() {
        String token = west.mint(ROOM);
        for (int i = 0; i < token.length(); i++) {
            char other = (char) (token.charAt(i) ^ (1 + random.nextInt(127)));
            assertRefused(west, token.substring(0, i));
            assertRefused(west, token.substring(0, i) + other + token.substring(i + 1));
        }
    }

    private static void assertRefused(Tokens tokens, String token) {
        assertThatThrownBy(() -> tokens.verify(token, 5)).isInstanceOf(Tokens.BadTokenException.class);
    }

    private static CanaryTokens withKey(byte[] cellKey) {
        return new CanaryTokens(
                (_, _) -> {
                    throw new Tokens.BadTokenException("this test has no backend");
                },
                () -> List.of(cellKey));
    }
}
