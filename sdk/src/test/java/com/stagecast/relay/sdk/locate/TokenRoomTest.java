package com.stagecast.relay.sdk.locate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Base64;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokenRoomTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"room":"final"}                                    | final
            { "sub" : "room" , "room" : "決勝 100%" }            | 決勝 100%
            {"room":"\\u00e9t\\u00E9 \\ud83c\\udf99"}           | été 🎙
            {"room":"a\\/b \\"c\\" \\\\ $1"}                    | a/b "c" \\ $1
            {"app":{"room":"decoy"},"x":["room"],"room":"real"} | real
            {"note":"\\"room\\":\\"decoy\\"{","room":"real"}    | real
            """)
    void readsTheRoomAsAnyJsonLibraryWritesIt(String claims, String room) {
        assertThat(TokenRoom.of(token(claims))).isEqualTo(room);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"room\":7,\"sub\":\"a\"}", "{\"room\":[\"a\"]}", "{\"room\":\"a\\nb\"}"})
    void refusesClaimsWithNoUsableRoom(String claims) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TokenRoom.of(token(claims)))
                .withMessageContaining("room");
    }

    @Test
    void throwsNothingElseForADamagedToken() {
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (int i = 0; i < 20_000; i++) {
            char[] token =
                    token("{\"a\":[{\"b\":\"\\u0041\"}],\"room\":\"x\\\\y\"}").toCharArray();
            token[random.nextInt(token.length)] = (char) random.nextInt(40, 128);
            try {
                TokenRoom.of(new String(token));
            } catch (IllegalArgumentException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1, 19_999);
    }

    private static String token(String claims) {
        return "e30." + Base64.getUrlEncoder().withoutPadding().encodeToString(claims.getBytes(UTF_8)) + ".AA";
    }
}
