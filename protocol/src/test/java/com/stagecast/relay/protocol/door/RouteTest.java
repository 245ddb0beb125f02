package com.stagecast.relay.protocol.door;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RouteTest {
    private static final Address V4 = Address.ipv4(0x0a000001, 7000);
    private static final Address V6 = new Address(1, 2, 7000);
    private static final String LONGEST_CELL = "c".repeat(Names.MAX_LABEL_LENGTH);
    private static final List<Route> ROUTES = List.of(
            new Route.Seats("one", null, List.of(V4, V6), List.of(new Route.Referral("two", List.of(V4)))),
            new Route.Seats("one", Reason.DRAINING, List.of(), List.of()),
            new Route.Seats("one", null, List.of(V4), List.of(), 1234),
            new Route.Brokers(null, V6, List.of()),
            new Route.Unknown(Reason.NO_SUCH_ROOM));

    @Test
    void readsWhatItWrote() {
        ROUTES.forEach(route ->
                assertThat(Route.read(body(route.write(new Writer(), 1)))).isEqualTo(route));
    }

    @Test
    void isNeverLongerThanTheQuestion() {
        Route.Referral referral = new Route.Referral(LONGEST_CELL, nCopies(Route.MAX_DOORS_PER_CELL, V6));
        Writer out = new Route.Seats(
                        LONGEST_CELL, null, nCopies(Route.MAX_SERVERS, V6), nCopies(Route.MAX_CELLS, referral))
                .write(new Writer(), 1);

        assertThat(out.length()).isLessThanOrEqualTo(Locate.BYTES);
        assertThat(((Route.Seats) Route.read(body(out))).referrals()).containsExactly(referral, referral);
    }

    @Test
    void aWaitFitsBehindReferralsOfAnyLengthAndIsBelievedOnlySoFar() {
        for (int length = 0; length <= Names.MAX_LABEL_LENGTH; length++) {
            Route.Referral referral = new Route.Referral("c".repeat(length), nCopies(Route.MAX_DOORS_PER_CELL, V6));
            for (int own = 0; own <= Names.MAX_LABEL_LENGTH; own++) {
                Writer out = new Route.Seats(
                                "c".repeat(own), null, List.of(V4), nCopies(Route.MAX_CELLS, referral), 60_000)
                        .write(new Writer(), 1);

                assertThat(out.length()).isLessThanOrEqualTo(Locate.BYTES);
                assertThat(((Route.Seats) Route.read(body(out))).waitMs()).isEqualTo(Route.LONGEST_WAIT_MS);
            }
        }
    }

    @Test
    void refusesAQuestionThatIsNotPadded() {
        Locate locate = new Locate(Locate.Purpose.JOIN, Locate.Step.FIRST, "r".repeat(Names.MAX_BYTES), LONGEST_CELL);
        Writer out = locate.write(new Writer(), 1);

        assertThat(out.length()).isEqualTo(Locate.BYTES);
        assertThat(Locate.read(body(out))).isEqualTo(locate);
        assertThatThrownBy(() -> Locate.read(body(out.truncate(Locate.BYTES - 1))))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void yieldsABoundedRouteOrNothingFromDamagedBytes() {
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (int i = 0; i < 50_000; i++) {
            Writer out = ROUTES.get(i % ROUTES.size()).write(new Writer(), 1).padTo(random.nextInt(200));
            out.array()[random.nextInt(9, out.length())] = (byte) random.nextInt();
            try {
                if (Route.read(body(out)) instanceof Route.Seats seats) {
                    assertThat(seats.servers()).hasSizeLessThanOrEqualTo(Route.MAX_SERVERS);
                    assertThat(seats.referrals()).hasSizeLessThanOrEqualTo(Route.MAX_CELLS);
                    assertThat(seats.servers().isEmpty()).isEqualTo(seats.refusal() != null);
                }
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    private static Reader body(Writer datagram) {
        Reader in = new Reader(Arrays.copyOf(datagram.array(), datagram.length()));
        in.skip(9);
        return in;
    }
}
