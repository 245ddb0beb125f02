package com.stagecast.relay.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UncachedNamesTest {
    private static final InetAddress[] FOUND = {InetAddress.getLoopbackAddress()};

    @Test
    void noQuestionIsAnsweredFromACacheOfEarlierOnes() throws UnknownHostException {
        List<String> asked = new ArrayList<>();
        UncachedNames names = new UncachedNames(
                host -> {
                    asked.add(host);
                    return FOUND;
                },
                () -> false);

        for (int i = 0; i < 1000; i++) {
            names.addressesOf("ipv4only.arpa");
        }

        assertThat(asked).doesNotHaveDuplicates().allMatch("ipv4only.arpa"::equalsIgnoreCase);
    }

    @Test
    void aNameServiceThatMindsTheCaseStillAnswers() throws UnknownHostException {
        UncachedNames names = new UncachedNames(
                host -> {
                    if (!host.equals("relay")) {
                        throw new UnknownHostException(host);
                    }
                    return FOUND;
                },
                () -> false);

        assertThat(names.addressesOf("relay")).isEqualTo(FOUND);
    }

    @Test
    void andTellsOfANewNetworksNat64ThoughItWasAskedBetweenNetworks() throws UnknownHostException {
        AtomicBoolean hasIpv6 = new AtomicBoolean();
        Set<String> keptFailures = new HashSet<>();
        UncachedNames names = new UncachedNames(
                host -> {
                    if (keptFailures.contains(host) || !hasIpv6.get() || !host.equals("ipv4only.arpa")) {
                        keptFailures.add(host);
                        throw new UnknownHostException(host);
                    }
                    return FOUND;
                },
                hasIpv6::get);
        assertThatThrownBy(() -> names.addressesOf("ipv4only.arpa")).isInstanceOf(UnknownHostException.class);

        hasIpv6.set(true);

        assertThat(names.addressesOf("ipv4only.arpa")).isEqualTo(FOUND);
    }
}
