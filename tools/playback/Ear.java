import com.stagecast.relay.player.JavaSound;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.player.sound.SoundStats;

/** Plays a room, and prints the milliseconds of sound so far and how many of them were concealed. */
public class Ear {
    public static void main(String[] args) throws InterruptedException {
        Player player = Player.start(args[0], () -> args[1], JavaSound::loudspeaker, new PlayerEvents() {});
        while (true) {
            Thread.sleep(250);
            SoundStats stats = player.stats();
            long allNs = stats.playedNs() + stats.recoveredNs() + stats.concealedNs();
            System.out.println("counters " + allNs / 1_000_000 + " " + stats.concealedNs() / 1_000_000);
        }
    }
}
