package com.stagecast.relay.host.http;

import static java.net.InetAddress.ofLiteral;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class StrangersTest {
    private static final InetAddress CROWD = ofLiteral("192.0.2.1");
    private static final InetAddress OTHER = ofLiteral("192.0.2.2");

    private final Strangers<Integer> strangers = new Strangers<>();

    @Test
    void theAddressWithTheMostGivesWayOldestFirstUntilTheSharesAreEven() {
        for (int connection = 0; connection < 10; connection++) {
            strangers.add(connection, CROWD, 0);
        }
        for (int oldest = 0; oldest < 5; oldest++) {
            assertThat(strangers.whoGivesWayTo(OTHER, 0)).isEqualTo(oldest);
            strangers.remove(oldest);
            strangers.add(100 + oldest, OTHER, 0);
        }

        assertThat(strangers.whoGivesWayTo(OTHER, 0)).isNull();
        assertThat(strangers.whoGivesWayTo(CROWD, 0)).isNull();
    }

    @Test
    void behindOneAddressOnlyAConnectionThatHasHadItsTimeGivesWay() {
        strangers.add(1, CROWD, 0);
        strangers.add(2, CROWD, 5);

        assertThat(strangers.whoGivesWayTo(CROWD, Strangers.GRACE_NS)).isNull();
        assertThat(strangers.whoGivesWayTo(CROWD, Strangers.GRACE_NS + 1)).isEqualTo(1);
        strangers.remove(1);
        assertThat(strangers.whoGivesWayTo(CROWD, Strangers.GRACE_NS + 1)).isNull();
        strangers.remove(2);
        assertThat(strangers.whoGivesWayTo(OTHER, Long.MAX_VALUE)).isNull();
    }

    @Test
    void countsAnIpv6NetworkAsOneAddress() {
        strangers.add(1, ofLiteral("2001:db8:0:1::1"), 0);
        strangers.add(2, ofLiteral("2001:db8:0:1:ffff::2"), 0);

        assertThat(strangers.whoGivesWayTo(ofLiteral("2001:db8:0:1::3"), 0)).isNull();
        assertThat(strangers.whoGivesWayTo(ofLiteral("2001:db8:0:2::1"), 0)).isEqualTo(1);
    }
}
