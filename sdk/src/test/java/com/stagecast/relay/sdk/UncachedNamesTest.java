package com.stagecast.relay.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.testing.KnownIssue;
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
    void andTellsOfANewNetworksNat64ThoughItWasAskedBetweenNetworks() {
        assertFindsANat64AfterAFailure(false);
    }

    @Test
    @KnownIssue("the search on the new network")
    void alsoIfTheDeviceHadIpv6WhenItWasAsked() {
        assertFindsANat64AfterAFailure(true);
    }

    private static void assertFindsANat64AfterAFailure(boolean hadIpv6) {
        AtomicBoolean hasNat64 = new AtomicBoolean();
        Set<String> keptFailures = new HashSet<>();
        UncachedNames names = new UncachedNames(
                host -> {
                    if (keptFailures.contains(host) || !hasNat64.get() || !host.equals("ipv4only.arpa")) {
                        keptFailures.add(host);
                        throw new UnknownHostException(host);
                    }
                    return FOUND;
                },
                () -> hadIpv6 || hasNat64.get());
        assertThatThrownBy(() -> names.addressesOf("ipv4only.arpa")).isInstanceOf(UnknownHostException.class);

        hasNat64.set(true);

        assertThatCode(() -> assertThat(names.addressesOf("ipv4only.arpa")).isEqualTo(FOUND))
                .as("the search on the new network")
                .doesNotThrowAnyException();
    }
}
