package com.stagecast.relay.edge.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeclarationTest {
    @Test
    void readsWhatASourceSaysOfItself() {
        assertThat(read("")).isEqualTo(Declaration.NONE);
        assertThat(read("app=ffffffffffffffff&way=backup&grant=12")).isEqualTo(new Declaration(-1, true, 12));
        assertThat(read("grant=next").grant()).isEqualTo(SpeakerOptions.NEXT_GRANT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "grant=0",
                "grant=",
                "grant=-1",
                "grant=99999999999999999999",
                "app=7",
                "app=0000000000000000",
                "way=backup"
            })
    void refusesAWrongValueByName(String query) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(query))
                .withMessageStartingWith(query.substring(0, query.indexOf('=')) + " must be");
    }

    private static Declaration read(String query) {
        return Declaration.of(new Request(
                "POST",
                "/v1/whip",
                Map.of(),
                new QueryStringDecoder("?" + query).parameters(),
                EmptyHttpHeaders.INSTANCE,
                new byte[0],
                new InetSocketAddress(0)));
    }
}
