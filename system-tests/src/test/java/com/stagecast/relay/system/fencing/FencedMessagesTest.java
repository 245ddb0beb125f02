package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A speaker's message lives 5 s, but is handed to nobody once the floor has passed on. The reader is in the first cell. */
class FencedMessagesTest implements ListenerEvents {
    private static final String READER = "reader";
    private static final int LONG_BYTES = 500;

    private final List<String> read = new ArrayList<>();
    private Stage stage;
    private long lastReadNs;

    @Test
    void oneThatWasLostIsRepairedWhileItsSpeakerHasTheFloorThoughSheIsSilent() {
        start(RoomInfo.Handoff.BARRIER).hush("ann");

        sendAndLose();
        stage.world.runFor(3 * SECOND);
        stage.harm(Stage.Harm.NONE);
        stage.world.runFor(SECOND);

        assertThat(read).containsExactly("ann 1");
    }

    @Test
    void aSpeakersFirstMessageThatIsOvertakenReachesAReaderWhoHasOnlyJustJoined() {
        start(RoomInfo.Handoff.BARRIER);
        stage.harm((from, _, bytes) -> from.equals("ann") && bytes > LONG_BYTES ? 300 * MS : 0);

        send(OutgoingMessage.of("caption", new byte[LONG_BYTES]));
        stage.world.runFor(30 * MS);
        send(OutgoingMessage.of("caption", new byte[8]));
        stage.world.runFor(SECOND);

        assertThat(read).containsExactly("ann 1", "ann 2");
    }

    @Test
    void aNewcomerMissesNothingOfAQuietSpeakerWhoseBrokersHaveForgottenHer() {
        stage = new Stage(3, 1);
        send(OutgoingMessage.of("caption", new byte[8]));
        stage.world.runFor(7 * SECOND);
        for (String broker : List.of("broker-a1", "broker-b1")) {
            stage.restart(broker);
            stage.world.runFor(7 * SECOND);
        }
        stage.listen(READER, "cell-1", this);
        stage.world.runFor(4 * SECOND);

        send(OutgoingMessage.of("caption", new byte[8]));
        stage.world.runFor(300 * MS);

        assertThat(read).containsExactly("ann 2");
    }

    @Test
    void aSpeakerWhoBeganWhileTheReaderWasCutOffIsReportedAsMissed() {
        start(RoomInfo.Handoff.BARRIER).world.runFor(3 * SECOND);
        stage.lose("", READER, 6500 * MS);

        send(OutgoingMessage.of("caption", new byte[8]));
        stage.world.runFor(12 * SECOND);

        assertThat(read).containsExactly("ann missed 1");
    }

    /** The reader gets none of the successor's frames, so only the manifest's age can fence the message. */
    @Test
    void itIsNotRepairedAfterTheHandOff() {
        start(RoomInfo.Handoff.BARRIER).hush("bob");

        sendAndLose();
        stage.grant("bob");
        stage.harm(Stage.Harm.NONE);
        stage.world.runFor(8 * SECOND);

        assertThat(read).containsExactly("ann missed 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 250})
    void aHandOffWaitsForTheMessagesOfASilentHolder(int delayMs) {
        start(RoomInfo.Handoff.BARRIER).hush("ann");
        stage.hush("bob");
        stage.delay(READER, delayMs * MS);
        stage.world.runFor(2 * SECOND);
        keepSending();
        stage.world.runFor(SECOND);

        stage.grant("bob");
        long answeredNs = stage.world.nowNs();
        stage.world.runFor(SECOND);

        assertThat(read).startsWith("ann 1", "ann 2");
        assertThat(lastReadNs).isLessThan(answeredNs);
    }

    @Test
    void aBrokersHiddenPauseLetsNoneThrough() {
        start(RoomInfo.Handoff.BARRIER);
        keepSending();
        stage.world.runFor(SECOND);
        SimProcess broker = stage.cluster.node("broker-a1").process();
        broker.sleep(4 * SECOND);
        broker.stepWallClock(-4 * SECOND / MS);
        stage.isolate("cell-1", "broker-a1", "ann", READER);

        stage.grant("bob");
        long answeredNs = stage.world.nowNs();
        stage.world.runFor(6 * SECOND);

        assertThat(read).isNotEmpty();
        assertThat(lastReadNs).isLessThan(answeredNs);
    }

    @Test
    void norDoesABrokerThatIsCutOffWithTheHolderAndTheReader() {
        start(RoomInfo.Handoff.BARRIER);
        keepSending();
        stage.world.runFor(SECOND);
        stage.isolate("cell-1", "broker-a1", "ann", READER);

        stage.grant("bob");
        long answeredNs = stage.world.nowNs();
        stage.world.runFor(3 * SECOND);

        assertThat(read).isNotEmpty();
        assertThat(lastReadNs).isLessThan(answeredNs);
    }

    /** The reader's cell gets nothing from outside but long datagrams, such as the message's, until it has been sent. */
    @Test
    void aMessageDoesNotOvertakeTheRemovalOfItsReader() {
        start(RoomInfo.Handoff.BARRIER).hush("ann");
        stage.listen("stays", "cell-1", this);
        stage.world.runFor(SECOND);
        stage.harm((from, to, bytes) ->
                to.startsWith("cell-1-") && from.matches("registry.*|broker.*") && bytes < LONG_BYTES
                        ? Stage.Harm.LOST
                        : 0);

        stage.cluster.ok(new Write.RemoveParticipant(Stage.ROOM, READER));
        stage.cluster.ok(new Write.SendMessage(Stage.ROOM, "secret", new byte[LONG_BYTES]));
        stage.world.runFor(300 * MS);
        stage.harm(Stage.Harm.NONE);
        stage.world.runFor(2 * SECOND);

        assertThat(read).as("of the two listeners together").containsExactly(" 1");
    }

    @Test
    void inAFastRoomTheSuccessorsFirstFrameFencesThem() {
        start(RoomInfo.Handoff.FAST);
        sendAndLose();

        stage.grant("bob");
        stage.await(played -> played.speaker().equals("bob"));
        stage.harm(Stage.Harm.NONE);
        stage.world.runFor(8 * SECOND);

        assertThat(read).containsExactly("ann missed 1");
    }

    @Test
    void whatASpeakerRetainsLastsAsLongAsHerGrant() {
        stage = new Stage(3, 1);
        send(OutgoingMessage.of("title", new byte[8]).retained());
        stage.world.runFor(10 * SECOND);
        stage.listen(READER, "cell-1", this);
        stage.world.runFor(200 * MS);
        assertThat(read).containsExactly("ann 1");

        stage.hush("bob");
        stage.grant("bob");
        stage.listen("latecomer", "cell-1", this);
        stage.world.runFor(12 * SECOND);

        assertThat(read).containsExactly("ann 1");
    }

    @Override
    public void onFrame(Frame frame) {}

    @Override
    public boolean wantsMessages() {
        return true;
    }

    @Override
    public void onMessage(RoomMessage message) {
        read.add(message.sender().participant() + " " + message.number());
        lastReadNs = stage.world.nowNs();
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        read.add(sender.participant() + " missed " + count);
    }

    private Stage start(RoomInfo.Handoff handoff) {
        stage = new Stage(3, 1, handoff);
        stage.listen(READER, "cell-1", this);
        stage.world.runFor(SECOND);
        return stage;
    }

    private void send(OutgoingMessage message) {
        stage.speakers.get("ann").sendMessage(message, _ -> {});
    }

    private void keepSending() {
        send(OutgoingMessage.of("caption", new byte[8]));
        stage.world.after(50 * MS, this::keepSending);
    }

    private void sendAndLose() {
        stage.harm((_, to, bytes) -> to.equals(READER) && bytes > LONG_BYTES ? Stage.Harm.LOST : 0);
        send(OutgoingMessage.of("caption", new byte[LONG_BYTES]));
        stage.world.runFor(300 * MS);
    }
}
