import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Speaks into a room and listens to it, until a second of audio has come back. See ../README.md. */
public final class Hello {
    private static final int FRAME_MS = 20;

    /** 20 ms of silence in Opus. An application passes what its encoder made. */
    private static final byte[] PACKET = {(byte) 0xf8, (byte) 0xff, (byte) 0xfe};

    public static void main(String[] args) throws Exception {
        if (args.length != 3) {
            throw new IllegalArgumentException("expected RELAY_URL SPEAKER_TOKEN LISTENER_TOKEN");
        }
        CountDownLatch toHear = new CountDownLatch(1000 / FRAME_MS);
        try (Speaker speaker = Speaker.connect(args[0], args[1], new SpeakerEvents() {});
                Listener listener = Listener.join(args[0], args[2], frame -> toHear.countDown())) {
            for (int ms = 0; !toHear.await(FRAME_MS, TimeUnit.MILLISECONDS); ms += FRAME_MS) {
                if (ms > 15_000) {
                    throw new IllegalStateException("heard too little: does the speaker hold the room's floor?");
                }
                speaker.send(PACKET, FRAME_MS * 1000);
            }
            System.out.println(listener.stats());
        }
    }
}
