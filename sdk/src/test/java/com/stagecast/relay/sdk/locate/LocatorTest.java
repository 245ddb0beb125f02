package com.stagecast.relay.sdk.locate;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three cells of four doors, 20 ms away, which all recommend the cells in the order 0, 1, 2. */
class LocatorTest {
    private static final long RTT_NS = 20 * MS;
    private static final long DOOR_ROUND_NS = 170 * MS;
    private static final List<Route.Referral> REFERRALS = IntStream.range(0, 3)
            .mapToObj(cell -> new Route.Referral("c" + cell, doors(cell)))
            .toList();

    private final World world = new World(1);
    private final Map<Address, Route> answers = new HashMap<>();
    private final List<Client> clients = new ArrayList<>();
    private int questions;
    private int questionsLost;
    private long lagNs;

    @BeforeEach
    void startDoors() {
        world.setNetwork((from, to, bytes, arrive) -> {
            if (bytes.length != Locate.BYTES) {
                arrive.accept(RTT_NS + lagNs);
                return;
            }
            questions++;
            Reader in = new Reader(bytes);
            in.u8();
            if (answers.containsKey(to) && questions > questionsLost) {
                world.send(
                        to, from, answers.get(to).write(new Writer(), in.u64()).toBytes());
            }
        });
        IntStream.range(0, 3).forEach(cell -> answer(cell, null));
        IntStream.range(0, 30).forEach(i -> clients.add(new Client(i)));
    }

    @Test
    void takesTwoRoundTripsAndThreeQuestionsAtMost() {
        assertAllFind("c0", 2 * RTT_NS + MS);
        assertThat(questions).isLessThanOrEqualTo(3 * clients.size());
    }

    @Test
    void staysWithACellOfWhichHalfIsDead() {
        doors(0).subList(0, 2).forEach(answers::remove);
        assertAllFind("c0", 400 * MS);
    }

    @Test
    void passesOverADeadCellAndItsDoor() {
        doors(0).forEach(answers::remove);
        assertAllFind("c1", 550 * MS);
    }

    @Test
    void passesOverARefusalWithoutWaiting() {
        answer(0, Reason.OVERLOADED);
        assertAllFind("c1", 3 * RTT_NS + MS);
    }

    @Test
    void doesNotBelieveOneDoorThatDeniesTheRoom() {
        answers.put(doors(2).get(0), new Route.Unknown(Reason.NO_SUCH_ROOM));
        assertAllFind("c0", 200 * MS);
        assertThat(clients).allMatch(client -> client.delays.isEmpty());
    }

    @Test
    void getsPastADoorThatPointsNowhere() {
        List<Route.Referral> nowhere = List.of(new Route.Referral("void", doors(9)));
        answers.put(doors(2).get(0), new Route.Seats("c2", Reason.OVERLOADED, List.of(), nowhere));
        assertAllFind("c0", SECOND);
    }

    @Test
    void triesAnAvoidedCellLast() {
        clients.forEach(client -> client.locator.avoid("c0"));
        assertAllFind("c1", 2 * RTT_NS + MS);
        answer(1, Reason.OVERLOADED);
        answer(2, Reason.OVERLOADED);
        assertAllFind("c0", 4 * RTT_NS + MS);
    }

    @Test
    void outlivesEveryDoorOfItsUrl() {
        assertAllFind("c0", SECOND);
        IntStream.range(0, 3).forEach(cell -> answers.remove(doors(cell).get(0)));
        assertAllFind("c0", 3 * SECOND);
    }

    @Test
    void saysWhyAndSpreadsItsRetriesUntilASeatComesFree() {
        IntStream.range(0, 3).forEach(cell -> answer(cell, Reason.OVERLOADED));
        clients.forEach(Client::search);
        world.runFor(20 * SECOND);

        assertThat(clients)
                .allSatisfy(client ->
                        assertThat(client.delays).containsOnly("OVERLOADED").hasSizeBetween(10, 30));
        answer(2, null);
        world.runFor(2200 * MS);
        assertThat(clients).allMatch(client -> client.found.equals("c2"));
        assertThat(clients.stream().map(client -> client.foundAtNs / (200 * MS)).distinct())
                .hasSizeGreaterThan(4);
    }

    @Test
    void saysWhyAndAsksNothingForAsLongAsADoorTellsItToWait() {
        doors(0).forEach(door ->
                answers.put(door, new Route.Seats("c0", null, doors(0).subList(0, 1), REFERRALS, 4000)));
        clients.forEach(Client::search);
        world.runFor(100 * MS);
        questions = 0;
        answer(0, null);

        world.runFor(3900 * MS);
        assertThat(questions).isZero();
        assertThat(clients).allMatch(client -> client.found.isEmpty() && client.delays.equals(List.of("OVERLOADED")));

        world.runFor(1100 * MS);
        assertThat(clients).allMatch(client -> client.found.equals("c0"));
        assertThat(clients.stream().map(client -> client.foundAtNs / (200 * MS)).distinct())
                .hasSizeGreaterThan(3);
    }

    @Test
    void tellsABlockedNetworkFromAMissingRoom() {
        answers.clear();
        Client client = clients.get(0);
        client.search();
        world.runFor(1100 * MS);
        answers.put(doors(1).get(0), new Route.Unknown(Reason.NO_SUCH_ROOM));
        world.runFor(1400 * MS);

        assertThat(client.delays).containsExactly("null", "NO_SUCH_ROOM");
    }

    @Test
    void doorsThatFailedTogetherAreNotAskedOneAfterAnother() {
        giveEightyDoorsOfWhichTheFirstHalfIsDead();

        assertAllFind("c0", 2 * DOOR_ROUND_NS + 2 * RTT_NS);
    }

    /** Doors are asked one at a time, since more questions would swamp those that only lag. */
    @Test
    @KnownIssue("the cells that they found")
    void findsALiveDoorAmongManyDeadOnesWithin150Ms() {
        giveEightyDoorsOfWhichTheFirstHalfIsDead();

        assertAllFind("c0", 150 * MS);
    }

    @Test
    void doorsThatLagGetNoStormOfQuestions() {
        lagNs = 230 * MS;
        IntStream.range(0, 3).forEach(cell -> answers.put(doors(cell).get(0), answers.get(doors(0).get(0))));
        assertAllFind("c0", lagNs + RTT_NS + MS);
        assertThat(questions).isEqualTo(2 * clients.size());
    }

    @Test
    void outlastsABurstOfTwentyFiveLostQuestionsWithinFiveSeconds() {
        clients.subList(1, clients.size()).clear();
        questionsLost = 25;
        assertAllFind("c0", 5 * SECOND);
    }

    @Test
    void outlastsABurstOfEightyLostQuestionsWithinTwentySeconds() {
        clients.subList(1, clients.size()).clear();
        questionsLost = 80;
        assertAllFind("c0", 20 * SECOND);
    }

    @Test
    void asksAtMostTwiceASecondAfterAMinutesSilence() {
        answers.clear();
        clients.forEach(Client::search);
        world.runFor(60 * SECOND);
        questions = 0;
        world.runFor(10 * SECOND);

        assertThat(questions).isBetween(15 * clients.size(), 20 * clients.size());
    }

    private void giveEightyDoorsOfWhichTheFirstHalfIsDead() {
        List<Address> url =
                IntStream.range(0, 80).mapToObj(i -> Address.ipv4(50, 1 + i)).toList();
        url.subList(40, 80).forEach(door -> answers.put(door, answers.get(doors(0).get(0))));
        clients.clear();
        IntStream.range(30, 60).forEach(i -> clients.add(new Client(i, url)));
    }

    private void assertAllFind(String cell, long withinNs) {
        clients.forEach(Client::search);
        world.runFor(withinNs);
        assertThat(clients)
                .extracting(client -> client.found)
                .as("the cells that they found")
                .containsOnly(cell);
    }

    private void answer(int cell, Reason refusal) {
        List<Address> servers = refusal == null ? doors(cell).subList(2, 4) : List.of();
        doors(cell).forEach(door -> answers.put(door, new Route.Seats("c" + cell, refusal, servers, REFERRALS)));
    }

    private static List<Address> doors(int cell) {
        return IntStream.range(0, 4).mapToObj(i -> Address.ipv4(cell, 1 + i)).toList();
    }

    private final class Client implements Machine, Locator.Events {
        final SimProcess process;
        final Locator locator;
        final List<String> delays = new ArrayList<>();
        String found = "";
        long foundAtNs;

        Client(int number) {
            this(number, List.of(doors(0).get(0), doors(1).get(0), doors(2).get(0)));
        }

        Client(int number, List<Address> url) {
            process = world.spawn(Address.ipv4(100 + number, 1));
            locator = new Locator(process, new Relay(url, new Trust(new byte[32])), "final", this);
            process.run(this);
        }

        void search() {
            found = "";
            process.post(() -> locator.findServers(""));
        }

        @Override
        public void onDatagram(Address from, Reader in) {
            locator.onDatagram(from, in.u8(), in.u64(), in);
        }

        @Override
        public long onTick() {
            return locator.onTick();
        }

        @Override
        public void onServers(String cell, List<Address> servers) {
            found = cell;
            foundAtNs = world.nowNs();
        }

        @Override
        public void onDelayed(Reason reason) {
            delays.add(String.valueOf(reason));
        }
    }
}
