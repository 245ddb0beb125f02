package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.secure.Aead;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.NativeAead;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Random;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.api.Test;

class NativeAeadTest {
    private final NativeAead boringSsl = new NativeAead(Conscrypt.newProvider());
    private final Random random = new Random(1);

    @Test
    void sealsAndOpensTheSameBytesAsPlainJavaAndRefusesAnyChangedBit() {
        for (int i = 0; i < 300; i++) {
            byte[] key = Keys.random(random, Keys.BYTES);
            byte[] head = Keys.random(random, 17);
            byte[] plain = Keys.random(random, random.nextInt(1200));
            long counter = random.nextLong();
            Writer ours = new Writer().raw(head);
            Writer theirs = new Writer().raw(head);
            Aead.seal(key, counter, ours, plain, plain.length);
            boringSsl.seal(key, counter, theirs, plain, plain.length);
            byte[] sealed = ours.toBytes();
            Writer opened = new Writer();

            assertThat(theirs.toBytes()).isEqualTo(sealed);
            assertThat(boringSsl.open(key, counter, after(head, sealed), opened))
                    .isTrue();
            assertThat(opened.toBytes()).isEqualTo(plain);
            sealed[random.nextInt(sealed.length)] ^= (byte) (1 << random.nextInt(8));
            assertThat(boringSsl.open(key, counter, after(head, sealed), opened))
                    .isFalse();
        }
    }

    private static Reader after(byte[] head, byte[] datagram) {
        Reader in = new Reader(datagram);
        in.skip(head.length);
        return in;
    }
}
