package com.stagecast.relay.protocol.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ListenWireTest {
    private static final AudioKeys KEYS = new AudioKeys(new byte[32], 1, 2);
    private static final Mark MARK = new Mark(7, 1L << 50);

    private final Random random = new Random(1);

    @Test
    void messagesReadBackAndDamagedOnesAreOnlyMalformed() {
        Reply.Neighbour standby = new Reply.Neighbour("voice-2", Address.ipv4(1, 7000), new byte[16]);
        Reply.Joined joined = new Reply.Joined(3, new byte[9], new Ticket(new byte[5], new byte[32]));
        List.of(
                        new Reply.Welcome(1, KEYS, joined, new Reply.Advice(standby, null)),
                        new Reply.Advice(standby, standby),
                        new Reply.Pong(1, 2, true, Reply.Advice.NONE),
                        new Reply.Move(true),
                        new Reply.Challenge(-1),
                        new Reply.End(Reason.DRAINING, 50),
                        new Reply.Renewed(joined.receipt(), joined.ticket()),
                        new Reply.Pending())
                .forEach(reply -> check(reply, Reply::write, Reply::read));
        List.of(
                        new Request.Ping(1, true, 0b100100, "voice-2", "", 70),
                        new Request.Resend(Mark.NONE, MARK),
                        new Request.Cover(MARK, 0),
                        new Request.Rest(),
                        new Request.Warn(new Mark(1, 2)),
                        new Request.Proof(-1, MARK),
                        new Request.Renew(),
                        new Request.Show(new byte[5]),
                        new Request.Leave())
                .forEach(request -> check(request, Request::write, Request::read));
        check(
                new AudioHead(true, SpeakerState.LOST, true, false, true, true, 35, 0, MARK),
                AudioHead::write,
                AudioHead::read);
        check(new JoinRequest("a.b.c", new byte[3]), (join, out) -> out.raw(join.toBytes()), JoinRequest::read);
    }

    @Test
    void audioOpensOnlyUnchangedAndForItsOwnListener() {
        AudioCipher cipher = new AudioCipher();
        int length = cipher.seal(KEYS.room(), 99, new Writer().text("speech"));
        byte[] datagram = Arrays.copyOf(cipher.copyFor(5, KEYS.tagHigh(), KEYS.tagLow()), length);

        assertThat(open(KEYS, datagram).text()).isEqualTo("speech");
        assertThat(open(new AudioKeys(KEYS.room(), 1, 3), datagram)).isNull();
        for (int at = 2; at < length; at++) {
            byte[] changed = datagram.clone();
            changed[at] ^= 1;
            assertThat(open(KEYS, changed)).isNull();
        }
    }

    @Test
    void aStampIsMadeOutFromTheClockAndOpensInNoLaterRound() {
        for (int trial = 0; trial < 200; trial++) {
            long stampUs = random.nextLong(1L << 50);
            AudioCipher cipher = new AudioCipher();
            int length = cipher.seal(KEYS.room(), stampUs, new Writer().text("speech"));
            Reader datagram = new Reader(Arrays.copyOf(cipher.copyFor(5, KEYS.tagHigh(), KEYS.tagLow()), length));

            AudioCipher phone = new AudioCipher();
            assertThat(phone.open(KEYS, stampUs + random.nextLong(-1_000_000, 15_000_000), datagram))
                    .isNotNull();
            assertThat(phone.stampUs()).isEqualTo(stampUs);
            assertThat(phone.open(KEYS, stampUs + (1L << 24) * (1 + trial), datagram))
                    .isNull();
        }
    }

    @Test
    void aListenersCopyAllocatesNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AudioCipher cipher = new AudioCipher();
        cipher.seal(KEYS.room(), 1, new Writer().padTo(100));
        int copies = 100_000;

        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < copies; i++) {
            cipher.copyFor(i, i, i);
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / copies).isZero();
    }

    private static Reader open(AudioKeys keys, byte[] datagram) {
        return new AudioCipher().open(keys, 99, new Reader(datagram));
    }

    private <T> void check(T message, BiConsumer<T, Writer> write, Function<Reader, T> read) {
        Writer out = new Writer();
        write.accept(message, out);
        byte[] bytes = out.toBytes();
        write.accept(read.apply(new Reader(bytes)), out.clear());
        assertThat(out.toBytes()).isEqualTo(bytes);

        for (int trial = 0; trial < 2000; trial++) {
            byte[] damaged = Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length + 4));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                assertThat(read.apply(new Reader(damaged))).isNotNull();
            } catch (MalformedException e) {
                assertThat(e).message().isNotBlank();
            }
        }
    }
}
