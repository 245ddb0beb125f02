import com.stagecast.relay.player.AudioInput;
import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.Microphone;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Two apps, given a relay URL, a speaker's token and a listener's. One says a word, which is a beep, every 400 ms, and sends a caption
 * with each, and prints "says" as it begins one.
 * The other plays the room, and prints when each word begins and when each caption comes.
 */
public final class Captioner implements AudioInput, AudioOutput, PlayerEvents {
    private static final int BLOCKS_PER_WORD = 20;
    private static final int LOUD_BLOCKS = 8;
    private static final int QUIET_SAMPLES = 4800;

    private static volatile Microphone microphone;
    private long dueNs = System.nanoTime();
    private long blocks;
    private int quietSamples;

    public static void main(String[] args) throws IOException {
        try (Player _ = Player.start(args[0], () -> args[2], Captioner::new, new Captioner());
                Microphone own = Microphone.start(args[0], () -> args[1], Captioner::new, new MicrophoneEvents() {})) {
            microphone = own;
            System.in.read();
        }
    }

    @Override
    public void read(short[] block) {
        long startNs = dueNs;
        if (blocks % BLOCKS_PER_WORD == 0) {
            System.out.println("says");
        }
        await(20);
        double amplitude = blocks % BLOCKS_PER_WORD < LOUD_BLOCKS ? 0.4 : 0.02;
        for (int i = 0; i < block.length; i++) {
            block[i] = (short) (Short.MAX_VALUE * amplitude * Math.sin(2 * Math.PI * 1000 * i / 48_000));
        }
        if (blocks++ % BLOCKS_PER_WORD == 0 && microphone != null) {
            microphone.sendMessage(OutgoingMessage.of("caption", "word").capturedAt(startNs));
        }
    }

    @Override
    public OptionalLong captureNs() {
        return OptionalLong.of(dueNs);
    }

    @Override
    public void write(short[] block) {
        long nowNs = System.nanoTime();
        for (int i = 0; i < block.length / 2; i++) {
            boolean isLoud = Math.abs(block[2 * i]) > 0.15 * Short.MAX_VALUE;
            if (isLoud && quietSamples > QUIET_SAMPLES) {
                System.out.println("word " + (nowNs / 1e6 + i / 48.0));
            }
            quietSamples = isLoud ? 0 : quietSamples + 1;
        }
        await(10);
    }

    @Override
    public boolean wantsMessages() {
        return true;
    }

    @Override
    public void onMessage(RoomMessage message) {
        System.out.println("caption " + System.nanoTime() / 1e6 + " " + message.number());
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        System.out.println("missed " + count);
    }

    @Override
    public void close() {}

    private void await(int ms) {
        dueNs += ms * 1_000_000L;
        while (System.nanoTime() < dueNs) {
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }
    }
}
