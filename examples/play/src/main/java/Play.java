import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.JavaSound;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.locks.LockSupport;

/** Plays a room until its standard input ends. See ../README.md. */
public final class Play implements PlayerEvents {
    private static final String USAGE = """
            Usage: Play RELAY_URL TOKEN [--raw]
              --raw  writes 48 kHz stereo, 16-bit little-endian, to standard output, in place of the loudspeaker
            Enter tells it that the network has changed, and Ctrl-D ends it.""";

    public static void main(String[] args) throws IOException {
        boolean raw = args.length == 3 && args[2].equals("--raw");
        if (args.length != 2 && !raw) {
            System.err.println(USAGE);
            System.exit(2);
        }
        AudioOutput.Opener device = raw ? RawOutput::new : JavaSound::loudspeaker;
        try (Player player = Player.start(args[0], () -> args[1], device, new Play())) {
            for (int key = System.in.read(); key >= 0; key = System.in.read()) {
                if (key == '\n') {
                    player.networkChanged();
                }
            }
        }
    }

    @Override
    public void onState(ListenerState state, Cause cause) {
        System.err.println("state " + state + " " + cause);
        if (state == ListenerState.ENDED && cause != Cause.LEFT) {
            System.exit(1);
        }
    }

    @Override
    public void onSpeakerNamed(String participant) {
        System.err.println("speaker " + participant);
    }

    @Override
    public void onFailure(Exception cause) {
        System.err.println("failure " + cause);
    }

    /** A sound device sets the player's pace. Here the clock stands in for one. */
    private static final class RawOutput implements AudioOutput {
        private static final long BLOCK_NS = 10_000_000;

        private final OutputStream out = new FileOutputStream(FileDescriptor.out);
        private long dueNs = System.nanoTime();

        @Override
        public void write(short[] block) throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(block.length * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asShortBuffer().put(block);
            out.write(bytes.array());
            dueNs += BLOCK_NS;
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }

        @Override
        public void close() {}
    }
}
