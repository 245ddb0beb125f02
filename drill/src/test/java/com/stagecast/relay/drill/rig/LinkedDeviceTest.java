package com.stagecast.relay.drill.rig;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedDeviceTest implements Device.Watcher {
    private final SimRig rig = new SimRig(Scale.of(1, 2, 10), 1);
    private final SimProcess server = rig.cluster().client();
    private final Inbox atServer = server.run(new Inbox());
    private final Inbox atDevice = new Inbox();
    private int reportedLosses;
    private int audioAtOldAddress;
    private long stalledNs;
    private long inBurstsNs;

    private record Arrival(Address from, long number, long tookNs) {}

    private final class Inbox implements Machine {
        final List<Arrival> arrivals = new ArrayList<>();
        Consumer<Arrival> onArrival = _ -> {};

        @Override
        public void onDatagram(Address from, Reader in) {
            in.u8();
            arrivals.add(new Arrival(from, in.u64(), rig.nowNs() - in.u64()));
            onArrival.accept(arrivals.getLast());
        }

        @Override
        public long onTick() {
            return Long.MAX_VALUE;
        }

        List<Long> numbers() {
            return arrivals.stream().map(Arrival::number).toList();
        }
    }

    @Override
    public void onLost(boolean inbound, int type, long atNs) {
        reportedLosses += inbound ? 1 : 0;
    }

    @Override
    public void onBurst(long fromNs, long untilNs) {
        inBurstsNs += untilNs - fromNs;
    }

    @Override
    public void onStall(long fromNs, long untilNs) {
        stalledNs += untilNs - fromNs;
    }

    @Override
    public void onAudio(boolean departed, long atNs) {
        audioAtOldAddress += departed ? 1 : 0;
    }

    @Test
    void delaysEachWayByHalfTheRoundTripAndKeepsOrderUnderJitter() {
        connect(new LinkModel(80 * MS, 30 * MS, 0, 1, false, 0, 0, 0, 0));
        stream(200, 5 * MS);

        assertThat(atServer.arrivals.getFirst().tookNs).isBetween(40 * MS, 71 * MS);
        assertThat(atDevice.numbers()).hasSize(200).isSorted();
        assertThat(atDevice.arrivals).allMatch(each -> each.tookNs >= 40 * MS && each.tookNs < 71 * MS);
    }

    @Test
    void knowsForHowLongItHeldEachDatagram() {
        Device device = connect(new LinkModel(80 * MS, 30 * MS, 0, 1, false, 0, 0, 0, 0));
        List<Long> beforeTheLinkNs = new ArrayList<>();
        atDevice.onArrival = arrival -> beforeTheLinkNs.add(arrival.tookNs - device.heldNs());
        stream(200, 5 * MS);

        assertThat(beforeTheLinkNs).hasSize(200).allMatch(tookNs -> tookNs >= 0 && tookNs < MS);
    }

    @Test
    void losesTheStatedShareInBurstsOfTheStatedLengthAndReportsEachLoss() {
        connect(new LinkModel(0, 0, 0.05, 3, false, 0, 0, 0, 0));
        stream(40_000, MS / 4);

        assertThat(reportedLosses).isEqualTo(40_000 - atDevice.arrivals.size()).isBetween(1700, 2300);
        assertThat((double) reportedLosses / bursts()).isBetween(2.6, 3.4);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20})
    @Slow
    void aBurstInTimeLastsAsLongHoweverMuchIsSent(int everyMs) {
        connect(new LinkModel(0, 0, 0.1, 5, true, 0, 0, 0, 0));
        int count = 200_000 / everyMs;
        stream(count, everyMs * MS);

        assertThat((double) reportedLosses / count).isBetween(0.08, 0.12);
        assertThat((double) reportedLosses * everyMs / bursts()).isBetween(85.0, 135.0);
        assertThat(inBurstsNs / 200e9).as("both directions").isBetween(0.16, 0.24);
    }

    @Test
    @Slow
    void aBurstInPacketsIsOnRecordForAsLongAsDatagramsWereLost() {
        connect(new LinkModel(0, 0, 0.1, 5, false, 0, 0, 0, 0));
        stream(5000, 60 * MS);

        long expectedMs = 60 * (reportedLosses - bursts()) + 20 * bursts();
        assertThat((double) inBurstsNs / MS).isCloseTo((double) expectedMs, withPercentage(2));
    }

    @Test
    void reordersAndDuplicatesFramesThatAreTwentyMillisecondsApart() {
        connect(new LinkModel(0, 0, 0, 1, false, 0.1, 0.1, 0, 0));
        stream(300, 20 * MS);

        assertThat(atDevice.numbers().size()).isBetween(315, 345);
        assertThat(atDevice.numbers())
                .isNotEqualTo(atDevice.numbers().stream().sorted().toList());
    }

    @Test
    void aStallHoldsDatagramsAndLosesNone() {
        connect(new LinkModel(0, 0, 0, 1, false, 0, 0, SECOND, 300 * MS));
        stream(300, 20 * MS);

        assertThat(stalledNs).isPositive();
        assertThat(atDevice.numbers()).hasSize(300).isSorted();
        assertThat(atDevice.arrivals).anyMatch(each -> each.tookNs > 270 * MS);
    }

    @Test
    void aFrozenDeviceFindsASocketsWorthWhenItWakes() {
        connect(LinkModel.PERFECT).freeze(SECOND);
        stream(400, MS);

        assertThat(atDevice.numbers()).hasSize(256).isSorted().startsWith(0L);
        assertThat(reportedLosses).isEqualTo(400 - 256);
    }

    @Test
    void whatIsSentToAnOldAddressReachesOnlyTheWatcher() {
        connect(LinkModel.PERFECT).changeAddress();
        stream(10, MS);

        assertThat(atDevice.arrivals).isEmpty();
        assertThat(audioAtOldAddress).isEqualTo(10);
    }

    private long bursts() {
        List<Long> numbers = atDevice.numbers();
        return IntStream.range(1, numbers.size())
                .filter(i -> numbers.get(i) > numbers.get(i - 1) + 1)
                .count();
    }

    private Device connect(LinkModel model) {
        Device device = rig.open(7, model, 0, this);
        device.run(atDevice);
        byte[] hello = datagram(0);
        device.env().send(server.address(), hello, hello.length);
        device.wake();
        rig.runUntil(rig.nowNs() + SECOND);
        return device;
    }

    private void stream(int count, long everyNs) {
        for (int number = 0; number < count; number++) {
            byte[] datagram = datagram(number);
            server.send(atServer.arrivals.getFirst().from, datagram, datagram.length);
            rig.runUntil(rig.nowNs() + everyNs);
        }
        rig.runUntil(rig.nowNs() + SECOND);
    }

    private byte[] datagram(long number) {
        return new Writer().u8(Datagram.AUDIO).u64(number).u64(rig.nowNs()).toBytes();
    }
}
