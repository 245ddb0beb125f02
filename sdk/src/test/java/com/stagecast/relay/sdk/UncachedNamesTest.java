package com.stagecast.relay.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UncachedNamesTest {
    private static final InetAddress[] FOUND = {InetAddress.getLoopbackAddress()};

    @Test
    void noQuestionIsAnsweredFromACacheOfEarlierOnes() throws UnknownHostException {
        List<String> asked = new ArrayList<>();
        UncachedNames names = new UncachedNames(host -> {
            asked.add(host);
            return FOUND;
        });

        for (int i = 0; i < 1000; i++) {
            names.addressesOf("ipv4only.arpa");
        }

        assertThat(asked).doesNotHaveDuplicates().allMatch("ipv4only.arpa"::equalsIgnoreCase);
    }

    @Test
    void aNameServiceThatMindsTheCaseStillAnswers() throws UnknownHostException {
        UncachedNames names = new UncachedNames(host -> {
            if (!host.equals("relay")) {
                throw new UnknownHostException(host);
            }
            return FOUND;
        });

        assertThat(names.addressesOf("relay")).isEqualTo(FOUND);
    }
}
