package com.stagecast.relay.system.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;

/** Reads what a server has said to a {@link Rogue}, and fails the test if that is of another kind. */
public final class Answers {
    private Answers() {}

    static Reply lastReply(Rogue rogue) {
        return Reply.read(new Reader(rogue.answers.getLast()));
    }

    static Reply.Joined joined(Rogue rogue) {
        return ((Reply.Welcome) lastReply(rogue)).joined();
    }

    static Reason refusalOfListener(Rogue rogue) {
        return ((Reply.End) lastReply(rogue)).reason();
    }

    public static SpeakMessage.Status statusOf(Rogue rogue) {
        return SpeakMessage.Status.read(firstAnswer(rogue, SpeakMessage.STATUS));
    }

    static Reason refusalOfSpeaker(Rogue rogue) {
        return firstAnswer(rogue, SpeakMessage.REFUSED).choice(Reason.values());
    }

    private static Reader firstAnswer(Rogue rogue, SpeakMessage kind) {
        Reader in = new Reader(rogue.answers.getFirst());
        assertThat(in.choice(SpeakMessage.values())).isEqualTo(kind);
        return in;
    }
}
