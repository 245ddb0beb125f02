import com.stagecast.relay.player.AudioInput;
import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.Microphone;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.locks.LockSupport;

/**
 * An app with a player and a microphone, which knows nothing of stages. It takes a relay URL, a token and a pitch. Each line of its
 * input is the amplitude at which to sound that. Its output is the left side of what it plays, as 32-bit floats.
 */
public final class Guest implements AudioInput, AudioOutput {
    private static volatile double amplitude;
    private final double hz;
    private long dueNs = System.nanoTime();
    private long samples;

    private Guest(double hz) {
        this.hz = hz;
    }

    public static void main(String[] args) throws IOException {
        double hz = Double.parseDouble(args[2]);
        try (Player _ = Player.start(args[0], () -> args[1], () -> new Guest(0), new PlayerEvents() {});
                Microphone _ = Microphone.start(args[0], () -> args[1], () -> new Guest(hz), new MicrophoneEvents() {})) {
            new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> amplitude = Double.parseDouble(line));
        }
    }

    @Override
    public void read(short[] block) {
        await(20);
        for (int i = 0; i < block.length; i++) {
            block[i] = (short) (Short.MAX_VALUE * amplitude * Math.sin(2 * Math.PI * hz * samples++ / 48_000));
        }
    }

    @Override
    public void write(short[] block) throws IOException {
        ByteBuffer left = ByteBuffer.allocate(block.length / 2 * Float.BYTES).order(ByteOrder.nativeOrder());
        for (int i = 0; i < block.length; i += 2) {
            left.putFloat(block[i] / 32768f);
        }
        System.out.write(left.array());
        System.out.flush();
        await(10);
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
